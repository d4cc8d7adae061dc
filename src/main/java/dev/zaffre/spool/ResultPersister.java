package dev.zaffre.spool;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.MetadataCodec;
import java.io.IOException;
import java.io.SyncFailedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes spooled results durable on threads of its own, so that neither producers nor fetches wait for a sync. It spills a
 * result's segments, syncs them, and only then writes the index that names them. Thread-safe.
 */
final class ResultPersister implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultPersister.class);

    /** Concurrent syncs share the commits of the file system's journal. */
    private static final int THREAD_COUNT = 16;

    private final SpoolLock lock;
    private final SegmentManager manager;
    private final SegmentStore store;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("spool-sync-", 0).daemon().factory(),
            (task, _) -> task.run());

    ResultPersister(SpoolLock lock, SegmentManager manager, SegmentStore store) {
        this.lock = lock;
        this.manager = manager;
        this.store = store;
        executor.allowCoreThreadTimeOut(true);
    }

    /** See {@link SpooledResult#persistResult}. */
    CompletableFuture<?> persistResult(String name, ResultState state, List<Type> types, String description) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        writeResult(name, state, types, description);
                    } catch (IOException e) {
                        ErrorCode code =
                                e instanceof SyncFailedException ? ErrorCode.DATA_CORRUPT : ErrorCode.DISK_FULL;
                        throw new ZaffreException(code, "Cannot persist the result: " + e, e);
                    }
                },
                executor);
    }

    /** Deletes the index {@code name} when the result fails, is deleted or expires. */
    void deleteIndexOnAbort(String name, ResultState state) {
        var _ = state.failureFuture.thenRunAsync(
                () -> {
                    try {
                        if (!lock.read(state::isDetached)) {
                            store.deleteIndex(name);
                        }
                    } catch (IOException e) {
                        LOGGER.warn("Cannot delete the index of a persisted result: {}", e.toString());
                    }
                },
                executor);
    }

    @Override
    public void close() {
        executor.close();
    }

    private void writeResult(String name, ResultState state, List<Type> types, String description) throws IOException {
        List<Segment> segments = lock.read(state.log::listSegments);
        for (Segment segment : segments) {
            requireResponsiveDisk();
            lock.updateAndGet(() -> state.log.requestSpill(segment)).join();
        }
        for (Segment segment : segments) {
            requireResponsiveDisk();
            syncSegment(segment);
        }
        ResultIndex index = lock.read(() -> state.createIndex(types, description));
        requireResponsiveDisk();
        store.writeIndex(name, MetadataCodec.encode(index));
        deleteIndexOnAbort(name, state);
    }

    private void syncSegment(Segment segment) throws IOException {
        Segment.State pinnedState = lock.updateAndGet(() -> {
            segment.pinCount += segment.state == Segment.State.ON_DISK ? 1 : 0;
            return segment.state;
        });
        if (pinnedState == Segment.State.DISCARDED) {
            return;
        }
        if (pinnedState != Segment.State.ON_DISK) {
            throw new IOException("the disk accepts no writes");
        }
        try {
            store.syncSegment(segment.id);
        } finally {
            lock.update(() -> manager.unpinSegment(segment));
        }
    }

    private void requireResponsiveDisk() throws IOException {
        if (store.isStalled()) {
            throw new IOException("the disk has stalled");
        }
    }
}
