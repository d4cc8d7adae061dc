package dev.zaffre.spool;

import dev.zaffre.memory.Buffer;
import dev.zaffre.spool.ResultIndex.SegmentEntry;
import dev.zaffre.spool.Segment.State;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, spills and frees segments, and accounts their memory and disk space. Guarded by the spool's lock. */
final class SegmentManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentManager.class);
    private static final int MAX_CONCURRENT_WRITES = 2;
    private static final long WRITE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final SpoolLock lock;
    private final SpoolBudget budget;
    private final SegmentAllocator allocator;
    private final SegmentStore store;
    private final Executor ioExecutor;

    private long nextSegmentId;
    private int writeCount;
    private int deleteCount;
    private long spillingBytes;
    private boolean hasLastWriteFailed;
    private long lastWriteNanos;

    SegmentManager(
            SpoolLock lock,
            SpoolBudget budget,
            SegmentAllocator allocator,
            SegmentStore store,
            Executor ioExecutor,
            long nextSegmentId) {
        this.nextSegmentId = nextSegmentId;
        this.lock = lock;
        this.budget = budget;
        this.allocator = allocator;
        this.store = store;
        this.ioExecutor = ioExecutor;
    }

    Segment createSegment(long firstRow, int capacity) {
        return new Segment(nextSegmentId++, firstRow, capacity, allocator.takeAllocation(capacity));
    }

    Segment restoreSegment(SegmentEntry entry) {
        Segment segment = new Segment(entry, allocator.createEmptyAllocation());
        lock.deferAction(segment.memory::close);
        budget.addDiskBytes(segment.diskBytes);
        return segment;
    }

    /** Leaves the segment's file to the next process, whatever happens to the segment. */
    void detachFile(Segment segment) {
        budget.addDiskBytes(-segment.diskBytes);
        segment.diskBytes = 0;
    }

    void admitSegment(Segment segment) {
        segment.state = State.IN_MEMORY;
        segment.memoryBytes = segment.capacity;
        budget.addMemoryBytes(segment.capacity);
    }

    void discardSegment(Segment segment) {
        segment.state = State.DISCARDED;
        freeUnusedSpace(segment);
    }

    void unpinSegment(Segment segment) {
        segment.pinCount--;
        freeUnusedSpace(segment);
    }

    /** Returns whether memory needs a disk that has stalled or refuses writes, as it does when another program has filled it. */
    boolean isDiskFull() {
        return (hasLastWriteFailed || store.isStalled()) && budget.getExcessMemory() > 0;
    }

    /** Returns whether a write or a deletion is about to free space. */
    boolean isFreeingSpace() {
        return hasPendingIo() && !store.isStalled();
    }

    /** Returns whether a write or a deletion will free space once the disk responds. */
    boolean hasPendingIo() {
        return deleteCount > 0 || (writeCount > 0 && !hasLastWriteFailed);
    }

    boolean shouldSpill(boolean isMemoryAwaited) {
        boolean isWritable = hasLastWriteFailed
                ? writeCount == 0 && System.nanoTime() - lastWriteNanos > WRITE_RETRY_NANOS
                : writeCount < MAX_CONCURRENT_WRITES;
        return isWritable && (isMemoryAwaited || budget.getExcessMemory() > spillingBytes);
    }

    /** Starts the write. {@code stateSetter} gets the next state under the lock, unless the segment was discarded. */
    void spillSegment(Segment segment, Consumer<State> stateSetter) {
        segment.state = State.SPILLING;
        segment.pinCount++;
        segment.diskBytes = segment.size;
        budget.addDiskBytes(segment.size);
        spillingBytes += segment.capacity;
        writeCount++;
        Buffer bytes = segment.buffer.slice(0, segment.size);
        segment.spillEnd = new CompletableFuture<>();
        lock.deferAction(() -> ioExecutor.execute(() -> writeFile(segment, bytes, stateSetter)));
    }

    private void writeFile(Segment segment, Buffer bytes, Consumer<State> stateSetter) {
        try {
            store.writeSegment(segment.id, bytes);
            lock.update(() -> completeSpill(segment, State.ON_DISK, stateSetter));
        } catch (IOException e) {
            if (!lock.read(() -> hasLastWriteFailed)) {
                LOGGER.warn("Cannot write to the spool's disk, so results wait for their clients: {}", e.toString());
            }
            lock.update(() -> completeSpill(segment, State.IN_MEMORY, stateSetter));
        }
    }

    private void completeSpill(Segment segment, State nextState, Consumer<State> stateSetter) {
        writeCount--;
        spillingBytes -= segment.capacity;
        lastWriteNanos = System.nanoTime();
        hasLastWriteFailed = nextState != State.ON_DISK;
        if (hasLastWriteFailed) {
            budget.addDiskBytes(-segment.diskBytes);
            segment.diskBytes = 0;
        }
        if (segment.state != State.DISCARDED) {
            stateSetter.accept(nextState);
        }
        CompletableFuture<?> spillEnd = segment.spillEnd;
        lock.deferAction(() -> spillEnd.complete(null));
        unpinSegment(segment);
    }

    private void freeUnusedSpace(Segment segment) {
        boolean isDiscarded = segment.state == State.DISCARDED;
        if (segment.pinCount > 0 || !(isDiscarded || segment.state == State.ON_DISK)) {
            return;
        }
        if (segment.buffer.size() > 0) {
            segment.buffer = Buffer.EMPTY;
            budget.addMemoryBytes(-segment.memoryBytes);
            lock.deferAction(segment.memory::close);
        }
        if (isDiscarded && segment.diskBytes > 0) {
            deleteCount++;
            lock.deferAction(() -> ioExecutor.execute(() -> deleteFile(segment)));
        }
    }

    private void deleteFile(Segment segment) {
        try {
            store.deleteSegment(segment.id);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete spool segment {}: {}", segment.id, e.toString());
        }
        lock.update(() -> {
            deleteCount--;
            budget.addDiskBytes(-segment.diskBytes);
        });
    }
}
