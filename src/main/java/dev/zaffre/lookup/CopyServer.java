package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.Ages;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.CopyProtocol.Copy;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopyProtocol.Position;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.table.PackedRowTable;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Answers the {@link CacheCopier} of another worker with cached rows. It never waits for a missing one. */
record CopyServer(CacheRegistry registry, CacheResources resources) {
    /** A caller that lacks at most this fraction of a large cache has copied it from another worker, and needs no scan. */
    private static final int MISSING_KEY_DIVISOR = 1000;

    private static final int MIN_SKIPPED_ENTRY_COUNT = 1_000_000;

    CompletableFuture<Copy> serveCopy(CopyRows request) {
        long freshNanos = Ages.toLocalNanos(request.ageNanos());
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> awaitBarrier(request, freshNanos), resources.copyExecutor());
    }

    private CompletableFuture<Copy> awaitBarrier(CopyRows request, long freshNanos) {
        RowCache cache = registry.acquireCache(request.projection(), freshNanos, /* mayTrack= */ true);
        ChangeFeed feed = cache.getFeed();
        if (!request.isOwnedOnly()) {
            cache.getCopier().startPolling();
        }
        CompletableFuture<?> barrier =
                feed == null ? CompletableFuture.completedFuture(true) : feed.requestBarrier(freshNanos, null);
        return barrier.thenApplyAsync(_ -> readCopy(request, cache, freshNanos), resources.copyExecutor())
                .whenComplete((_, _) -> cache.release());
    }

    private Copy readCopy(CopyRows request, RowCache cache, long freshNanos) {
        PackedCache packedCache = cache.getPackedCache();
        if (!cache.getFreshness().isFreshAt(freshNanos)
                || !request.serverSetId().equals(cache.getServerSetId())) {
            throw new ZaffreException(ErrorCode.BUSY, "The worker has no current cache of " + request.projection());
        }
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            VectorBuilder keys = new VectorBuilder(request.projection().keyType(), memory);
            byte[] requestedKeyFrame = request.requestedKeyFrame();
            if (requestedKeyFrame != null) {
                Batch requested = Frames.decodeBatch(requestedKeyFrame, List.of(keys.getType()), memory);
                keys.appendRange(requested.getColumn(0), 0, requested.rowCount());
            }
            int requestedCount = keys.getRowCount();
            Position position = listKeys(request, packedCache, keys);
            boolean hasMore = !position.scan().equals(ScanPosition.END)
                    || packedCache.getKeyLog().openLog() - position.logCount() >= CopyProtocol.MAX_REQUESTED_KEY_COUNT;
            Vector keyVector = keys.build();
            CachedRows cached = CachedRows.readRows(
                    cache, keyVector, keys.getRowCount(), request.projection().columns(), memory);
            for (int index : cached.missIndexes()) {
                if (index < requestedCount) {
                    cache.getCopier().requestKey(keyVector.getLong(index));
                }
            }
            boolean isBehind = !request.isOwnedOnly() && cache.getCopier().isBehind();
            int hitCount = cached.hitIndexes().length;
            if (hitCount == 0) {
                return new Copy(position, hasMore, new byte[0], null, packedCache.getPageCount(), isBehind);
            }
            return new Copy(
                    position,
                    hasMore,
                    Frames.encodeBatch(cached.selectKeys(keyVector, memory), memory),
                    new OwnerProtocol.Rows(
                            Frames.encodeBatch(cached.rows(), memory),
                            hitCount,
                            cache.getFreshness().getExpiryNanos() - System.nanoTime(),
                            List.of(),
                            0),
                    packedCache.getPageCount(),
                    isBehind);
        }
    }

    /** Fills {@code keys}, and returns the position after them. The log goes first if it is long, so that it does not overflow during a scan. */
    private Position listKeys(CopyRows request, PackedCache cache, VectorBuilder keys) {
        PeerTopology topology = resources.owners().getTopology();
        LongConsumer consumer = key -> {
            if (!request.isOwnedOnly()
                    || topology.getOwnerIndex(PartitionedKeys.hashKey(key)) == topology.getOwnIndex()) {
                keys.appendLong(key);
            }
        };
        KeyLog log = cache.getKeyLog();
        long logCount = log.openLog();
        Position position = request.position();
        if (position == null || position.logId() != log.getId() || !log.hasKeys(position.logCount())) {
            position = new Position(
                    log.getId(), logCount, needsScan(request, cache) ? ScanPosition.START : ScanPosition.END);
        }
        ScanPosition scan = position.scan();
        long logIndex = position.logCount();
        if (scan.equals(ScanPosition.END) || logCount - logIndex >= CopyProtocol.MAX_KEY_COUNT) {
            // An owner passes over most keys, so one step may not fill the response.
            while (logIndex < logCount && keys.getRowCount() < CopyProtocol.MAX_KEY_COUNT / 2) {
                long end = Math.min(logCount, logIndex + CopyProtocol.MAX_KEY_COUNT - keys.getRowCount());
                log.readKeys(logIndex, end, consumer);
                logIndex = end;
            }
        } else {
            while (!scan.equals(ScanPosition.END)
                    && keys.getRowCount() + PackedRowTable.MAX_LISTED_KEY_COUNT <= CopyProtocol.MAX_KEY_COUNT) {
                scan = cache.listKeys(scan, consumer);
            }
        }
        // The collector may be an ancestor of an owner, and the two would wait for each other.
        if (!request.isOwnedOnly()) {
            log.recordReader(logIndex);
        }
        return new Position(log.getId(), logIndex, scan);
    }

    private static boolean needsScan(CopyRows request, PackedCache cache) {
        long entryCount = cache.countEntries();
        return request.isOwnedOnly()
                || request.entryCount()
                        < Math.max(MIN_SKIPPED_ENTRY_COUNT, entryCount - entryCount / MISSING_KEY_DIVISOR);
    }
}
