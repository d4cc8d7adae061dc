package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.Ages;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.CopyProtocol.Copy;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopyProtocol.Entries;
import dev.zaffre.lookup.CopyProtocol.Position;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.table.PackedRowTable;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the {@link CacheCopier} of another worker with cached rows. It never waits for a missing one. */
final class CopyServer {
    /** A caller that lacks at most this fraction of a large cache needs no scan, which would cost more than its misses. */
    private static final int MISSING_KEY_DIVISOR = 32;

    static final int MIN_SKIPPED_ENTRY_COUNT = 1_000_000;
    /** The {@link Position#logCount} of a caller that does not follow the log yet. */
    private static final long NO_LOG_COUNT = -1;

    /** The parts of a {@link Copy} other than its rows. */
    private record Progress(Position position, boolean hasMore, int pageCount, boolean isBehind) {
        Copy createCopy(@Nullable Entries entries) {
            return new Copy(position, hasMore, new byte[0], null, pageCount, isBehind, entries);
        }

        Response<Copy> createEmptyResponse() {
            return Response.of(createCopy(null));
        }
    }

    private final CacheRegistry registry;
    private final CacheResources resources;
    /** Confined to {@link CacheResources#copyExecutor}. */
    private final EntryEncoder encoder = new EntryEncoder();

    CopyServer(CacheRegistry registry, CacheResources resources) {
        this.registry = registry;
        this.resources = resources;
    }

    CompletableFuture<Response<Copy>> serveCopy(Connection caller, CopyRows request) {
        long freshNanos =
                Ages.toLocalNanos(request.ageNanos(), resources.copyExecutor().getNanos());
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> awaitBarrier(caller, request, freshNanos), resources.copyExecutor());
    }

    private CompletableFuture<Response<Copy>> awaitBarrier(Connection caller, CopyRows request, long freshNanos) {
        RowCache cache = registry.acquireCache(request.projection(), freshNanos, /* mayTrack= */ true);
        ChangeFeed feed = cache.getFeed();
        if (!request.isFromParent()) {
            cache.getCopier().startPolling();
        }
        CompletableFuture<?> barrier =
                feed == null ? CompletableFuture.completedFuture(true) : feed.requestBarrier(freshNanos, null);
        return barrier.thenApplyAsync(_ -> readCopy(caller, request, cache, freshNanos), resources.copyExecutor())
                .whenComplete((_, _) -> cache.release());
    }

    private Response<Copy> readCopy(Connection caller, CopyRows request, RowCache cache, long freshNanos) {
        if (!cache.getFreshness().isFreshAt(freshNanos)
                || !request.serverSetId().equals(cache.getServerSetId())) {
            throw new ZaffreException(ErrorCode.BUSY, "The worker has no current cache of " + request.projection());
        }
        if (!request.isFromParent()) {
            cache.getCopier().acceptOffer(caller, request);
        }
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            VectorBuilder keys = new VectorBuilder(request.projection().keyType(), memory);
            byte[] requestedKeyFrame = request.requestedKeyFrame();
            if (requestedKeyFrame != null) {
                Batch requested = Frames.decodeBatch(requestedKeyFrame, List.of(keys.getType()), memory);
                keys.appendRange(requested.getColumn(0), 0, requested.rowCount());
            }
            Progress progress = listKeys(request, cache, keys);
            Vector keyVector = keys.build();
            Vector hitKeys = encoder.readEntries(cache.getPackedCache(), keyVector, keys.getRowCount(), memory);
            if (encoder.getHitCount() == 0) {
                return progress.createEmptyResponse();
            }
            Response<Entries> entries =
                    encoder.encodeEntries(cache, hitKeys, request.projection(), request.knownCodes(), memory);
            return new Response<>(progress.createCopy(entries.header()), entries.payload());
        }
    }

    /** Appends the next keys of the caller to {@code keys}. */
    private static Progress listKeys(CopyRows request, RowCache cache, VectorBuilder keys) {
        PackedCache packedCache = cache.getPackedCache();
        KeyLog log = packedCache.getKeyLog();
        if (request.isFromParent()) {
            // The parent grows only by the rows that it gets, so it is told of one page.
            return new Progress(
                    new Position(log.getId(), NO_LOG_COUNT, ScanPosition.END),
                    cache.getCopier().takeUpwardKeys(keys),
                    1,
                    false);
        }
        boolean isBehind = cache.getCopier().isBehind();
        Position position = request.position();
        if (position == null || position.logId() != log.getId() || !log.hasKeys(position.logCount())) {
            long entryCount = packedCache.countEntries();
            long tolerance = entryCount / MISSING_KEY_DIVISOR;
            boolean needsScan = request.entryCount() < Math.max(MIN_SKIPPED_ENTRY_COUNT, entryCount - tolerance);
            // After a restart of this worker, its log would repeat all keys to followers that have them.
            if (!needsScan && request.entryCount() > entryCount + (isBehind ? 0 : tolerance)) {
                return new Progress(
                        new Position(log.getId(), NO_LOG_COUNT, ScanPosition.END),
                        false,
                        packedCache.getPageCount(),
                        false);
            }
            position = new Position(log.getId(), log.openLog(), needsScan ? ScanPosition.START : ScanPosition.END);
        }
        Position end = readKeys(packedCache, position, keys);
        boolean hasMore = !end.scan().equals(ScanPosition.END)
                || log.openLog() - end.logCount() >= CopyProtocol.MAX_REQUESTED_KEY_COUNT;
        return new Progress(end, hasMore, packedCache.getPageCount(), isBehind);
    }

    /** Fills {@code keys}, and returns the position after them. The log goes first if it is long, so that it does not overflow during a scan. */
    private static Position readKeys(PackedCache cache, Position position, VectorBuilder keys) {
        KeyLog log = cache.getKeyLog();
        long logCount = log.openLog();
        ScanPosition scan = position.scan();
        long logIndex = position.logCount();
        if (scan.equals(ScanPosition.END) || logCount - logIndex >= CopyProtocol.MAX_KEY_COUNT) {
            long end = Math.min(logCount, logIndex + CopyProtocol.MAX_KEY_COUNT - keys.getRowCount());
            log.readKeys(logIndex, end, keys::appendLong);
            logIndex = end;
        } else {
            while (!scan.equals(ScanPosition.END)
                    && keys.getRowCount() + PackedRowTable.MAX_LISTED_KEY_COUNT <= CopyProtocol.MAX_KEY_COUNT) {
                scan = cache.listKeys(scan, keys::appendLong);
            }
        }
        return new Position(log.getId(), logIndex, scan);
    }
}
