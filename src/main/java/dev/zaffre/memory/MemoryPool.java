package dev.zaffre.memory;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A budget of off-heap memory. Freed blocks are retained for reuse, because a page fault costs more than the work that
 * most operators do on a page; retained and used bytes together stay within the limit. A block that is not
 * reused within the retention time returns to the system.
 */
public final class MemoryPool {
    private static final Duration RETENTION_TIME = Duration.ofSeconds(30);

    /** For short work outside any query, such as reading the metadata of a file. */
    public static final MemoryPool UNLIMITED = new MemoryPool("the machine", Long.MAX_VALUE);

    private static final int SIZE_CLASSES_PER_DOUBLING_LOG2 = 3;

    private record RetainedBlock(long address, long size, long expiryNanos) {}

    private final String limitName;
    private final long limit;
    private final Duration retentionTime;
    private final AtomicLong usedBytes = new AtomicLong();

    /** The most recently freed block of each size is first. */
    @GuardedBy("this")
    private final TreeMap<Long, ArrayDeque<RetainedBlock>> retainedBlocksBySize = new TreeMap<>();

    @GuardedBy("this")
    private long retainedBytes;

    @GuardedBy("this")
    private boolean isExpiryScheduled;

    /** Creates a pool; {@code limitName} is the setting that error messages name. */
    public MemoryPool(String limitName, long limit) {
        this(limitName, limit, RETENTION_TIME);
    }

    MemoryPool(String limitName, long limit, Duration retentionTime) {
        this.retentionTime = retentionTime;
        this.limitName = limitName;
        this.limit = limit;
    }

    /** Returns a top-level context outside any query. Allocation fails when that one context exceeds the limit. */
    public MemoryContext createContext() {
        return new MemoryContext(this, null, null);
    }

    /** Like {@link #createContext}, for an owner that restores the limit by eviction instead of failing an allocation. */
    public MemoryContext createUnlimitedContext() {
        return new MemoryContext(this, null, null, Long.MAX_VALUE);
    }

    public long getLimit() {
        return limit;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns whether buffers that only add speed should shrink. */
    public boolean isScarce() {
        return usedBytes.get() > limit * PressureThreshold.SHRINK_BUFFERS.aboveShare;
    }

    /** Returns every retained block to the system. */
    public void trim() {
        trimTo(0);
    }

    public synchronized long getRetainedBytes() {
        return retainedBytes;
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
            if (retainedBlocksBySize.containsKey(blockSize)) {
                return takeRetained(blockSize);
            }
        }
        trimTo(limit - usedBytes.get());
        return SystemAllocator.allocate(blockSize);
    }

    void freeBlock(long address, long blockSize) {
        synchronized (this) {
            if (retainedBytes + blockSize <= limit - usedBytes.get()) {
                retainedBytes += blockSize;
                retainedBlocksBySize
                        .computeIfAbsent(blockSize, _ -> new ArrayDeque<>())
                        .push(new RetainedBlock(address, blockSize, System.nanoTime() + retentionTime.toNanos()));
                scheduleExpiry();
                return;
            }
        }
        SystemAllocator.free(address, blockSize);
    }

    private void trimTo(long maxRetainedBytes) {
        while (getRetainedBytes() > Math.max(0, maxRetainedBytes)) {
            RetainedBlock block = removeOldestBlock(_ -> true);
            if (block != null) {
                SystemAllocator.free(block.address(), block.size());
            }
        }
    }

    @GuardedBy("this")
    private long takeRetained(long blockSize) {
        return removeRetained(blockSize, ArrayDeque::removeFirst).address();
    }

    @GuardedBy("this")
    private RetainedBlock removeRetained(
            long blockSize, Function<ArrayDeque<RetainedBlock>, RetainedBlock> removeBlock) {
        ArrayDeque<RetainedBlock> blocks = requireNonNull(retainedBlocksBySize.get(blockSize));
        if (blocks.size() == 1) {
            retainedBlocksBySize.remove(blockSize);
        }
        retainedBytes -= blockSize;
        return removeBlock.apply(blocks);
    }

    /** The timer needs no owner, because it ends with the last retained block. */
    @GuardedBy("this")
    private void scheduleExpiry() {
        if (!isExpiryScheduled && retainedBytes > 0) {
            isExpiryScheduled = true;
            CompletableFuture.delayedExecutor(retentionTime.toNanos() / 4, TimeUnit.NANOSECONDS)
                    .execute(this::freeExpiredBlocks);
        }
    }

    private void freeExpiredBlocks() {
        long now = System.nanoTime();
        Predicate<RetainedBlock> isExpired = block -> now - block.expiryNanos() >= 0;
        for (RetainedBlock block = removeOldestBlock(isExpired); block != null; block = removeOldestBlock(isExpired)) {
            SystemAllocator.releasePages(block.address(), block.size());
            SystemAllocator.free(block.address(), block.size());
        }
        synchronized (this) {
            isExpiryScheduled = false;
            scheduleExpiry();
        }
    }

    /** The caller frees the block without the lock, because unmapping a large one would stall every allocation. */
    private synchronized @Nullable RetainedBlock removeOldestBlock(Predicate<RetainedBlock> condition) {
        RetainedBlock oldest = null;
        for (ArrayDeque<RetainedBlock> blocks : retainedBlocksBySize.values()) {
            RetainedBlock block = blocks.getLast();
            oldest = oldest == null || block.expiryNanos() - oldest.expiryNanos() < 0 ? block : oldest;
        }
        return oldest != null && condition.test(oldest) ? removeRetained(oldest.size(), ArrayDeque::removeLast) : null;
    }
}
