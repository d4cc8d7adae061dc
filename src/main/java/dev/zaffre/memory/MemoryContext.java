package dev.zaffre.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Owns off-heap buffers and accounts them to its ancestors and its pool. Closing it frees its buffers and closes its
 * children, so an owner need not free buffers one by one. Thread-safe.
 */
public final class MemoryContext implements AutoCloseable {
    /** State of this size never has to spill, so that every operator makes progress. */
    private static final long GUARANTEED_BYTES = 1 << 20;

    /** Kept free below the thresholds, because the batches and frames of a spill do not shrink with the pool. */
    private static final long MAX_BUFFER_RESERVE = 4 << 20;

    private final MemoryPool pool;
    private final @Nullable MemoryContext parent;
    /** Absent for memory that belongs to no query, such as a cache's. */
    private final @Nullable QueryMemory query;

    /** Applies if there is neither a parent nor a query. */
    private final long rootLimit;

    private final AtomicLong usedBytes = new AtomicLong();

    @GuardedBy("this")
    private final Map<Long, Long> blockSizesByAddress = new HashMap<>();

    @GuardedBy("this")
    private final Set<MemoryContext> children = new HashSet<>();

    @GuardedBy("this")
    private long externalBytes;

    @GuardedBy("this")
    private long heapBytes;

    @GuardedBy("this")
    private long joinHeapBytes;

    /** The heap of the top-level context and all its descendants. */
    private final AtomicLong rootHeapBytes;

    @GuardedBy("this")
    private long totalAllocatedBytes;

    @GuardedBy("this")
    private boolean closed;

    MemoryContext(MemoryPool pool, @Nullable MemoryContext parent, @Nullable QueryMemory query) {
        this(pool, parent, query, pool.getLimit());
    }

    MemoryContext(MemoryPool pool, @Nullable MemoryContext parent, @Nullable QueryMemory query, long rootLimit) {
        this.rootLimit = rootLimit;
        this.pool = pool;
        this.parent = parent;
        this.query = query;
        rootHeapBytes = parent == null ? new AtomicLong() : parent.rootHeapBytes;
    }

    public synchronized MemoryContext createChild() {
        checkOpen();
        MemoryContext child = new MemoryContext(pool, this, query);
        children.add(child);
        return child;
    }

    /**
     * Returns {@code size} uninitialized bytes, followed by {@link Buffer#PADDING} more. It throws MEMORY_LIMIT_EXCEEDED
     * if the top-level context cannot fit by itself, and BUSY if it is a query's and other queries fill the pool. State that
     * can spill asks {@link #canGrow} first.
     */
    public synchronized Buffer allocate(long size) {
        checkOpen();
        long blockSize = MemoryPool.getBlockSize(size);
        checkLimit(blockSize);
        account(blockSize);
        try {
            long address = pool.allocateBlock(blockSize);
            blockSizesByAddress.put(address, blockSize);
            totalAllocatedBytes += blockSize;
            return new Buffer(address, size);
        } catch (ZaffreException e) {
            account(-blockSize);
            throw e;
        }
    }

    public Buffer allocateCopy(Buffer source) {
        Buffer copy = allocate(source.size());
        source.copyTo(0, copy, 0, source.size());
        return copy;
    }

    public Buffer allocateZeroed(long size) {
        Buffer buffer = allocate(size);
        buffer.fill((byte) 0);
        return buffer;
    }

    /** Returns {@code buffer} if it has {@code minimumSize} bytes, or else a copy that is at least twice as large. */
    public Buffer grow(Buffer buffer, long minimumSize) {
        if (buffer.size() >= minimumSize) {
            return buffer;
        }
        Buffer grown = allocate(Math.max(minimumSize, buffer.size() * 2));
        buffer.copyTo(0, grown, 0, buffer.size());
        free(buffer);
        return grown;
    }

    /** Frees a buffer that this context allocated. Ignores {@link Buffer#EMPTY}, and any buffer once closed. */
    public synchronized void free(Buffer buffer) {
        if (closed || buffer.address() == 0) {
            return;
        }
        Long blockSize = blockSizesByAddress.remove(buffer.address());
        if (blockSize == null) {
            throw new IllegalArgumentException(buffer + " is not a live allocation of this context");
        }
        account(-blockSize);
        pool.freeBlock(buffer.address(), blockSize);
    }

    /** Accounts memory that is allocated elsewhere, such as network buffers. Negative counts release it. */
    public synchronized void addExternalBytes(long byteCount) {
        if (!closed) {
            externalBytes += byteCount;
            account(byteCount);
        }
    }

    /** Returns the blocks of this context and its descendants that have at least {@code minSize} bytes. */
    public List<Buffer> listBlocks(long minSize) {
        List<Buffer> blocks = new ArrayList<>();
        List<MemoryContext> openChildren;
        synchronized (this) {
            blockSizesByAddress.forEach((address, size) -> blocks.add(new Buffer(address, size)));
            openChildren = List.copyOf(children);
        }
        blocks.removeIf(block -> block.size() < minSize);
        openChildren.forEach(child -> blocks.addAll(child.listBlocks(minSize)));
        return blocks;
    }

    /** Returns the pages of {@code ranges} of those blocks to the system. They keep their addresses, and count no longer. */
    public void discardContent(List<Buffer> ranges) {
        for (Buffer range : ranges) {
            SystemAllocator.releasePages(range.address(), range.size());
            addExternalBytes(-range.size());
        }
    }

    /**
     * Counts the bytes of {@link #discardContent} again, before they are written to. Returns false while other queries hold that memory,
     * or would have none left for their batches. It throws if this context's query cannot fit by itself.
     */
    public synchronized boolean tryReserveDiscardedBytes(long byteCount) {
        QueryMemory owner = Objects.requireNonNull(query);
        long limit = Math.min(pool.getLimit(), owner.workload.memoryLimit());
        long spareBytes = limit - owner.getContext().getUsedBytes() - byteCount;
        try {
            checkLimit(byteCount + Math.clamp(spareBytes / 2, 0, limit / 16));
        } catch (ZaffreException e) {
            if (spareBytes < 0) {
                throw e;
            }
            return false;
        }
        addExternalBytes(byteCount);
        return true;
    }

    /** Accounts Java heap that is retained until this context closes. It throws like {@link #allocate}. */
    public synchronized void reserveHeap(long byteCount) {
        checkOpen();
        OperatorHeap.reserveBytes(byteCount, rootHeapBytes.get() + byteCount, query == null || query.isRestartable());
        rootHeapBytes.addAndGet(byteCount);
        heapBytes += byteCount;
    }

    /** As {@link #reserveHeap}, for the arrays of a join. Returns their length, which is below {@code maxRowCount} if the heap is scarce. */
    public synchronized int reserveHeapRows(int maxRowCount, int bytesPerRow) {
        reserveHeap((long) JoinHeap.MIN_ROW_COUNT * bytesPerRow);
        int rowCount = JoinHeap.reserveRows(maxRowCount, bytesPerRow);
        joinHeapBytes += (long) rowCount * bytesPerRow;
        return rowCount;
    }

    /** Returns whether the state in this context may grow by {@code byteCount}, or must spill or flush first. */
    public boolean canGrow(long byteCount) {
        if (usedBytes.get() + byteCount <= GUARANTEED_BYTES) {
            return true;
        }
        if (query != null && query.isEvicted()) {
            return false;
        }
        if (query != null && query.getContext().getUsedBytes() + byteCount <= query.claimedSize) {
            return true;
        }
        double fraction = query == null
                ? PressureThreshold.SPILL.aboveShare
                : query.getArbiter().getFraction(PressureThreshold.SPILL, query, byteCount);
        long bufferReserve = Math.min(pool.getLimit() / 4, MAX_BUFFER_RESERVE);
        long claimedBytes = query == null ? 0 : query.getArbiter().countClaimsOfOthers(query);
        return pool.getUsedBytes() + claimedBytes + byteCount + bufferReserve <= pool.getLimit() * fraction
                && (query == null || !query.exceedsUserLimit(fraction, byteCount + bufferReserve));
    }

    /** Returns the bytes of this context and its descendants. */
    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the bytes that this context itself has allocated so far, including those that it has freed. */
    public synchronized long getTotalAllocatedBytes() {
        return totalAllocatedBytes;
    }

    public MemoryPool getPool() {
        return pool;
    }

    @Override
    public void close() {
        List<MemoryContext> openChildren;
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
            openChildren = List.copyOf(children);
            account(-externalBytes);
            OperatorHeap.releaseBytes(heapBytes);
            JoinHeap.releaseBytes(joinHeapBytes);
            rootHeapBytes.addAndGet(-heapBytes);
            blockSizesByAddress.forEach((address, blockSize) -> {
                account(-blockSize);
                pool.freeBlock(address, blockSize);
            });
            blockSizesByAddress.clear();
        }
        openChildren.forEach(MemoryContext::close);
        if (parent != null) {
            parent.removeChild(this);
        }
    }

    private synchronized void removeChild(MemoryContext child) {
        children.remove(child);
    }

    private void account(long byteCount) {
        for (MemoryContext context = this; context != null; context = context.parent) {
            context.usedBytes.addAndGet(byteCount);
        }
        pool.addUsedBytes(byteCount);
    }

    private void checkLimit(long byteCount) {
        if (query != null) {
            query.getArbiter().checkCeiling(query, byteCount);
        } else if (parent != null) {
            parent.checkLimit(byteCount);
        } else if (usedBytes.get() + byteCount > rootLimit) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "Cannot allocate %s in addition to %s: %s allows %s"
                            .formatted(
                                    Units.formatSize(byteCount),
                                    Units.formatSize(usedBytes.get()),
                                    pool.getLimitName(),
                                    Units.formatSize(rootLimit)));
        }
    }

    @GuardedBy("this")
    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("The memory context is closed");
        }
    }
}
