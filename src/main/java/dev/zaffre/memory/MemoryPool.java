package dev.zaffre.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A budget of off-heap memory. Freed blocks are retained for reuse, because a page fault costs more than the work that
 * most operators do on a page; retained and used bytes together stay within the limit.
 */
public final class MemoryPool {
    /** For short work outside any query, such as reading the metadata of a file. */
    public static final MemoryPool UNLIMITED = new MemoryPool("the machine", Long.MAX_VALUE);

    private static final int SIZE_CLASSES_PER_DOUBLING_LOG2 = 3;

    private final String limitName;
    private final long limit;
    private final AtomicLong usedBytes = new AtomicLong();

    @GuardedBy("this")
    private final TreeMap<Long, ArrayDeque<Long>> retainedAddressesBySize = new TreeMap<>();

    @GuardedBy("this")
    private long retainedBytes;

    /** Creates a pool; {@code limitName} is the setting that error messages name. */
    public MemoryPool(String limitName, long limit) {
        this.limitName = limitName;
        this.limit = limit;
    }

    /** Returns a top-level context, such as a query's. Allocation fails when that one context exceeds the limit. */
    public MemoryContext createContext() {
        return new MemoryContext(this, null);
    }

    public long getLimit() {
        return limit;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns every retained block to the system. */
    public synchronized void trim() {
        trimTo(0);
    }

    String getLimitName() {
        return limitName;
    }

    void addUsedBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    /** Returns the size of the block that holds {@code size} bytes and the padding, which alone adds no size class. */
    static long getBlockSize(long size) {
        return Math.min(roundUpToClass(size + Buffer.PADDING), roundUpToClass(size) + Buffer.PADDING);
    }

    private static long roundUpToClass(long size) {
        long step = Math.max(64, Long.highestOneBit(size) >> SIZE_CLASSES_PER_DOUBLING_LOG2);
        return (size + step - 1) & -step;
    }

    long allocateBlock(long blockSize) {
        synchronized (this) {
            if (retainedAddressesBySize.containsKey(blockSize)) {
                return takeRetained(blockSize);
            }
            trimTo(limit - usedBytes.get());
        }
        return SystemAllocator.allocate(blockSize);
    }

    void freeBlock(long address, long blockSize) {
        synchronized (this) {
            if (retainedBytes + blockSize <= Math.min(limit / 2, limit - usedBytes.get())) {
                retainedBytes += blockSize;
                retainedAddressesBySize
                        .computeIfAbsent(blockSize, _ -> new ArrayDeque<>())
                        .push(address);
                return;
            }
        }
        SystemAllocator.free(address, blockSize);
    }

    @GuardedBy("this")
    private void trimTo(long maxRetainedBytes) {
        while (retainedBytes > Math.max(0, maxRetainedBytes)) {
            long blockSize = retainedAddressesBySize.lastKey();
            SystemAllocator.free(takeRetained(blockSize), blockSize);
        }
    }

    @GuardedBy("this")
    private long takeRetained(long blockSize) {
        ArrayDeque<Long> addresses = retainedAddressesBySize.getOrDefault(blockSize, new ArrayDeque<>(0));
        long address = addresses.pop();
        if (addresses.isEmpty()) {
            retainedAddressesBySize.remove(blockSize);
        }
        retainedBytes -= blockSize;
        return address;
    }
}
