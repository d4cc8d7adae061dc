package dev.zaffre.worker;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.NodeSettings;

/**
 * The memory that queries can hold while all caches are full. On a small machine the limits of both add up to more than the JVM and the
 * system leave, so the column cache lends queries the rest; journal/bugs/load-beside-queries-ended-workers.md.
 */
record QueryAllowance(long byteCount) {
    /** For the JVM's code and stacks, network and lookup buffers, and the system. A smaller node leaves a quarter of its memory. */
    private static final long MAX_SYSTEM_BYTES = 1L << 30;

    static QueryAllowance create(Configuration configuration, long maxHeapBytes) {
        long memoryBytes = configuration.get(NodeSettings.MEMORY);
        long reservedBytes = maxHeapBytes + Math.min(MAX_SYSTEM_BYTES, memoryBytes / 4);
        return new QueryAllowance(
                Math.max(0, memoryBytes - reservedBytes - configuration.get(WorkerSettings.CACHE_LIMIT)));
    }

    long computeBorrowedBytes(long queryBytes) {
        return Math.max(0, queryBytes - byteCount);
    }
}
