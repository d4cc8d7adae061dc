package dev.zaffre.spool;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.spool.ResultState.Fetch;
import dev.zaffre.spool.Segment.Block;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One query's result in the spool. It holds its space until {@link #abortResult}. Thread-safe. */
public final class SpooledResult implements ResultWriter {
    private static final long READ_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A pinned block; {@code memory} is empty if the segment is on disk. */
    private record PinnedBlock(Segment segment, Block block, Buffer memory, long truncationRow) {}

    /** The rows of a block's frames are numbered from {@code firstRow}. Those from {@code truncationRow} on are not part of the result. */
    record BlockRows(long firstRow, long truncationRow) {}

    private final Spool spool;
    private final SpoolLock lock;
    private final ResultState state;
    private final List<Type> types;

    SpooledResult(Spool spool, ResultState state, List<Type> types) {
        this.spool = spool;
        this.lock = spool.lock;
        this.state = state;
        this.types = List.copyOf(types);
    }

    @Override
    public void append(Buffer frame) {
        int frameSize = BatchDecoder.getFrameSize(frame);
        int rowCount = BatchDecoder.getRowCount(frame);
        Segment segment =
                lock.updateAndGet(() -> rowCount > 0 && state.acceptsRows() ? state.log.beginAppend(frameSize) : null);
        if (segment == null) {
            return;
        }
        try {
            segment.copyFrame(frame, frameSize);
        } catch (RuntimeException e) {
            abortResult(ZaffreException.from(e));
        }
        lock.update(() -> {
            state.log.endAppend(segment, frame);
            state.propagateChanges();
            if (state.log.hasPendingSegments()) {
                spool.scheduler.addBlockedResult(state);
            }
        });
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return lock.<@Nullable CompletableFuture<?>>read(state::getBlocker);
    }

    @Override
    public long getAppendedRowCount() {
        return lock.read(state.log::getAppendedRowCount);
    }

    @Override
    public ResultProgress getProgress() {
        return lock.read(state::getProgress);
    }

    @Override
    public boolean isAwaited() {
        return lock.read(() -> state.findNearestFetch() != null);
    }

    @Override
    public void finish() {
        lock.update(state::finishRows);
    }

    @Override
    public void fail(ZaffreException failure) {
        lock.update(() -> {
            if (state.acceptsRows()) {
                abortState(failure);
            }
        });
    }

    @Override
    public boolean tryTruncate(long rowCount) {
        return lock.updateAndGet(() -> state.tryTruncate(rowCount));
    }

    @Override
    public void withholdRows(long firstRow) {
        lock.update(() -> state.withholdRows(firstRow));
    }

    @Override
    public boolean isOverflowing() {
        return lock.read(state::isOverflowing);
    }

    /** Frees the result in any state. Waiting and later fetches fail with {@code cause}, unless it failed before. */
    public void abortResult(ZaffreException cause) {
        lock.update(() -> abortState(cause));
    }

    /**
     * Makes this spooled result survive the process and a loss of power, under {@code name}, which is a valid file name. Calls
     * must not overlap. The future fails with DISK_FULL if another call may succeed.
     */
    public CompletableFuture<?> persistResult(String name, String description) {
        return spool.persister.persistResult(name, state, types, description);
    }

    /** Like {@link #abortResult}, for a persisted result whose files the next process is to find. */
    public void detachResult(ZaffreException cause) {
        lock.update(() -> {
            state.detachFiles();
            abortState(cause);
        });
    }

    /** Aborts the result unless it is spooled. */
    public void abortUnlessSpooled(ZaffreException cause) {
        lock.update(() -> {
            if (!state.getStatus().spooled()) {
                abortState(cause);
            }
        });
    }

    /**
     * Returns a future for the moment at which all rows of the page are in the spool and its end flag is known. The
     * caller withdraws the request by completing or cancelling the future, for example with a timeout.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
    public CompletableFuture<Page> awaitPage(PageRequest request) {
        Fetch fetch = new Fetch(request, new CompletableFuture<>());
        lock.update(() -> state.addFetch(fetch));
        if (!fetch.page().isDone()) {
            fetch.page().whenComplete((_, _) -> lock.update(() -> state.removeFetch(fetch)));
        }
        return fetch.page();
    }

    /** Returns a cursor over {@code page}, which the caller closes. */
    public PageCursor openCursor(Page page) {
        return new PageCursor(this, types, page, spool.pool.createContext());
    }

    /** Returns a context in the spool's pool for output buffers, which may outlive the result. The caller closes it. */
    public MemoryContext createOutputMemory() {
        return spool.pool.createContext();
    }

    public ResultStatus getStatus() {
        return lock.read(state::getStatus);
    }

    /** Returns a future that completes when every row is in the spool, and never if the result fails before. */
    public CompletableFuture<?> whenSpooled() {
        return state.spooledFuture;
    }

    /** Returns a future for the cause with which the result fails or is aborted. */
    public CompletableFuture<ZaffreException> whenFailed() {
        return state.failureFuture;
    }

    /**
     * Copies the block that holds {@code row} to a buffer from {@code allocator}, and verifies it.
     * The segment is pinned only meanwhile, so that a slow reader holds no spool space.
     */
    BlockRows copyBlock(long row, IntFunction<Buffer> allocator) {
        PinnedBlock pinned = lock.updateAndGet(() -> pinBlock(row));
        Block block = pinned.block();
        try {
            Buffer target = allocator.apply(block.size());
            if (pinned.memory().size() > 0) {
                pinned.memory().copyTo(block.offset(), target, 0, block.size());
            } else {
                readSegment(pinned.segment().id, block.offset(), target);
            }
            block.verifyFrames(target);
            return new BlockRows(block.firstRow(), pinned.truncationRow());
        } finally {
            lock.update(() -> spool.manager.unpinSegment(pinned.segment()));
        }
    }

    /** Only a missing or truncated file is damage. Any other error, such as a lack of file descriptors, may be transient. */
    private void readSegment(long segmentId, long offset, Buffer target) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                spool.store.readSegment(segmentId, offset, target);
                return;
            } catch (NoSuchFileException | EOFException e) {
                throw new ZaffreException(ErrorCode.DATA_CORRUPT, e.toString(), e);
            } catch (IOException e) {
                if (System.nanoTime() - startNanos > spool.pageTimeout.toNanos()
                        || whenFailed().isDone()) {
                    throw new ZaffreException(
                            ErrorCode.DATA_UNAVAILABLE,
                            "Cannot read the spool's disk within " + SpoolSettings.PAGE_TIMEOUT.key() + ": " + e
                                    + ". The result is kept; repeat the fetch",
                            e);
                }
                LockSupport.parkNanos(READ_RETRY_NANOS);
            }
        }
    }

    private PinnedBlock pinBlock(long row) {
        state.checkReadable(row);
        Segment segment = state.log.findSegment(row);
        segment.pinCount++;
        Buffer memory = segment.state == Segment.State.ON_DISK ? Buffer.EMPTY : segment.buffer;
        return new PinnedBlock(segment, segment.findBlock(row), memory, segment.truncationRow);
    }

    private void abortState(ZaffreException cause) {
        state.abortResult(cause);
        spool.scheduler.removeResult(state);
    }
}
