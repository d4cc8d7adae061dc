package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.CopyProtocol.Copy;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopyProtocol.Position;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Answers the {@link CacheCopier} of another worker. It only chooses the keys. Their rows are those that the caller would get
 * by asking for each, and so are as fresh.
 */
record CopyServer(CacheRegistry registry, CacheResources resources, OwnerServer rowServer) {
    private static final int MAX_LOGGED_KEY_COUNT = 32_768;

    /** A caller that lacks at most this fraction of a large cache has copied it from another worker, and needs no scan. */
    private static final int MISSING_KEY_DIVISOR = 1000;

    private static final int MIN_SKIPPED_ENTRY_COUNT = 1_000_000;

    CompletableFuture<Copy> serveCopy(CopyRows request) {
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::readCopy, resources.copyExecutor());
    }

    private CompletableFuture<Copy> readCopy(CopyRows request) {
        RowCache cache = registry.acquireCache(request.projection(), System.nanoTime(), /* mayTrack= */ true);
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            // The log of a cache that is being filled by a scan would overflow.
            if (cache.getFeed() == null
                    || !(request.isOwnedOnly() || cache.getCopier().recordFollower())) {
                throw new ZaffreException(
                        ErrorCode.BUSY, "The worker has no complete cache of " + request.projection());
            }
            VectorBuilder keys = new VectorBuilder(request.projection().keyType(), memory);
            PeerTopology topology = resources.owners().getTopology();
            Position position = listKeys(request, cache.getPackedCache(), key -> {
                if (!request.isOwnedOnly()
                        || topology.getOwnerIndex(PartitionedKeys.hashKey(key)) == topology.getOwnIndex()) {
                    keys.appendLong(key);
                }
            });
            boolean hasMore = !position.scan().equals(ScanPosition.END)
                    || cache.getPackedCache().getKeyLog().openLog() - position.logCount() >= MAX_LOGGED_KEY_COUNT;
            if (keys.getRowCount() == 0) {
                return CompletableFuture.completedFuture(new Copy(position, hasMore, new byte[0], null));
            }
            byte[] keyFrame = Frames.encodeBatch(new Batch(keys.getRowCount(), List.of(keys.build())), memory);
            // A copy must not queue behind the bulk requests that it makes unnecessary.
            return rowServer
                    .serveRows(
                            new OwnerProtocol.GetRows(
                                    request.projection(),
                                    keyFrame,
                                    KeyPriority.BULK,
                                    request.serverSetId(),
                                    topology.getFingerprint(),
                                    0),
                            resources.copyExecutor())
                    .thenApply(rows -> new Copy(position, hasMore, keyFrame, rows));
        } finally {
            cache.release();
        }
    }

    /** Returns the position after the listed keys. The log goes first if it is long, so that it does not overflow during a scan. */
    private static Position listKeys(CopyRows request, PackedCache cache, LongConsumer keys) {
        KeyLog log = cache.getKeyLog();
        long logCount = log.openLog();
        Position position = request.position();
        if (position == null || position.logId() != log.getId()) {
            long entryCount = cache.countEntries();
            boolean isComplete = !request.isOwnedOnly()
                    && request.entryCount()
                            >= Math.max(MIN_SKIPPED_ENTRY_COUNT, entryCount - entryCount / MISSING_KEY_DIVISOR);
            position = new Position(log.getId(), logCount, isComplete ? ScanPosition.END : ScanPosition.START);
        }
        long end = Math.min(logCount, position.logCount() + MAX_LOGGED_KEY_COUNT);
        if (position.scan().equals(ScanPosition.END) || end < logCount) {
            return log.readKeys(position.logCount(), end, keys)
                    ? new Position(log.getId(), end, position.scan())
                    : new Position(log.getId(), logCount, ScanPosition.START);
        }
        return new Position(log.getId(), position.logCount(), cache.listKeys(position.scan(), keys));
    }
}
