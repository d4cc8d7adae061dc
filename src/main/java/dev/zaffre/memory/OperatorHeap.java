package dev.zaffre.memory;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.util.concurrent.atomic.AtomicLong;

/** The share of this process's Java heap that the operators of all queries may retain. Thread-safe. */
final class OperatorHeap {
    static final long LIMIT = Runtime.getRuntime().maxMemory() / 3;

    /** The rest of the limit is left to queries of at most {@link #MAX_SMALL_QUERY_BYTES}. */
    private static final long LARGE_QUERY_LIMIT = LIMIT / 8 * 7;

    /** A query that is not restartable may exceed the limit up to this size. */
    private static final long UNRESTARTABLE_LIMIT = LIMIT / 8 * 9;

    private static final long MAX_SMALL_QUERY_BYTES = LIMIT / 256;

    private static final AtomicLong USED_BYTES = new AtomicLong();

    private OperatorHeap() {}

    /** Reserves {@code addedBytes} for a query that then has {@code queryBytes}. */
    static void reserveBytes(long addedBytes, long queryBytes, boolean isRestartable) {
        if (queryBytes > LARGE_QUERY_LIMIT) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "The expressions and joins of the query need more than %s of a node's Java heap"
                            .formatted(Units.formatSize(LARGE_QUERY_LIMIT)));
        }
        long restartableLimit = queryBytes <= MAX_SMALL_QUERY_BYTES ? LIMIT : LARGE_QUERY_LIMIT;
        if (USED_BYTES.addAndGet(addedBytes) > (isRestartable ? restartableLimit : UNRESTARTABLE_LIMIT)) {
            releaseBytes(addedBytes);
            throw new ZaffreException(
                    ErrorCode.BUSY, "The expressions and joins of other queries fill their share of the Java heap");
        }
    }

    static void releaseBytes(long byteCount) {
        USED_BYTES.addAndGet(-byteCount);
    }
}
