package dev.zaffre.spool;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Supplies the memory of segments. Page faults on fresh memory cost many times more than the copy of a frame, so while
 * large results grow, I/O threads touch the next few full-size buffers in parallel. Guarded by the spool's lock.
 */
final class SegmentAllocator {
    static final int MAX_CAPACITY = (4 << 20) - Buffer.PADDING;

    private static final int SPARE_COUNT = 4;
    private static final int OS_PAGE_SIZE = 4096;

    /** {@code buffer} is empty if the appending thread has yet to allocate it from {@code memory}. */
    record Allocation(MemoryContext memory, Buffer buffer) {}

    private final SpoolLock lock;
    private final MemoryPool pool;
    private final Executor ioExecutor;
    private final Queue<Allocation> spares = new ArrayDeque<>();
    private int preparingCount;
    private boolean isInDemand;

    SegmentAllocator(SpoolLock lock, MemoryPool pool, Executor ioExecutor) {
        this.lock = lock;
        this.pool = pool;
        this.ioExecutor = ioExecutor;
    }

    Allocation takeAllocation(int capacity) {
        Allocation spare = null;
        if (capacity == MAX_CAPACITY) {
            isInDemand = true;
            spare = spares.poll();
            for (; preparingCount + spares.size() < SPARE_COUNT; preparingCount++) {
                lock.deferAction(() -> ioExecutor.execute(this::prepareSpare));
            }
        }
        return spare != null ? spare : createEmptyAllocation();
    }

    Allocation createEmptyAllocation() {
        return new Allocation(pool.createContext(), Buffer.EMPTY);
    }

    /** Frees the spare buffers if none was requested since the last call. */
    void freeIdleSpares() {
        if (!isInDemand) {
            freeSpares();
        }
        isInDemand = false;
    }

    void freeSpares() {
        spares.forEach(spare -> lock.deferAction(spare.memory()::close));
        spares.clear();
    }

    private void prepareSpare() {
        try {
            MemoryContext memory = pool.createContext();
            Buffer buffer = memory.allocate(MAX_CAPACITY);
            for (long offset = 0; offset < MAX_CAPACITY; offset += OS_PAGE_SIZE) {
                buffer.setByte(offset, (byte) 0);
            }
            lock.update(() -> spares.add(new Allocation(memory, buffer)));
        } finally {
            lock.update(() -> preparingCount--);
        }
    }
}
