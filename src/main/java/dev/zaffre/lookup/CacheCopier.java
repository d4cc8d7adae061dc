package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.CopyProtocol.Copy;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopyProtocol.Position;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Priority;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a packed cache that misses many keys with all rows that the cluster has read, while it has room. One worker collects
 * them from the owners, and the others copy them along a tree: first by a scan, and then as their parent gains more. A copy
 * that fails or omits a key costs only a later miss. Methods that are not private are thread-safe, and the others run on
 * {@link CacheResources#copyExecutor}.
 */
final class CacheCopier {
    /** Requesting a key costs about ten times as much as copying it. */
    static final int MIN_MISS_COUNT = 32_768;

    private static final Logger LOGGER = LoggerFactory.getLogger(CacheCopier.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    /** Without a miss or a follower for this long, new rows are not worth copying. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final class Source {
        @Nullable
        Position position;

        boolean isInFlight;

        /** A source that has failed does not hold up the followers. */
        boolean isScanned;
    }

    private final CacheResources resources;
    private final RowCache cache;
    private final AtomicLong missCount = new AtomicLong();
    private final AtomicBoolean isPolling = new AtomicBoolean();
    private final Map<NodeAddress, Source> sourcesByAddress = new HashMap<>();
    private volatile long lastDemandNanos;
    private volatile boolean isComplete;

    CacheCopier(CacheResources resources, RowCache cache) {
        this.resources = resources;
        this.cache = cache;
    }

    /** Counts the keys that a query of this worker has missed. */
    void recordMisses(int keyCount) {
        if (missCount.addAndGet(keyCount) >= MIN_MISS_COUNT) {
            startPolling();
        }
    }

    /** Records that another worker copies this cache, and returns whether its own scans have ended. */
    boolean recordFollower() {
        startPolling();
        return isComplete;
    }

    /** Returns whether the cache has all rows of the cluster that fit. */
    boolean isComplete() {
        return isComplete;
    }

    private void startPolling() {
        lastDemandNanos = System.nanoTime();
        if (cache.getFeed() != null && isPolling.compareAndSet(false, true)) {
            resources.copyExecutor().execute(this::pollSources);
        }
    }

    private void pollSources() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastDemandNanos > MAX_IDLE_NANOS
                || !cache.getFreshness().isTrackedAt(nowNanos)
                || !cache.getPackedCache().isOpen()) {
            isPolling.set(false);
            return;
        }
        var _ = resources.copyExecutor().schedule(this::pollSources, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        List<NodeAddress> addresses = resources.owners().getTopology().listCopySources();
        sourcesByAddress.keySet().retainAll(addresses);
        addresses.forEach(
                address -> requestRows(address, sourcesByAddress.computeIfAbsent(address, _ -> new Source())));
        isComplete = !cache.getPackedCache().hasRoom()
                || sourcesByAddress.values().stream().allMatch(source -> source.isScanned);
    }

    private void requestRows(NodeAddress address, Source source) {
        ChangeFeed feed = requireNonNull(cache.getFeed());
        PackedCache packedCache = cache.getPackedCache();
        if (source.isInFlight
                || !feed.whenStarted().isDone()
                || !feed.isAvailable()
                || !packedCache.hasRoom()
                || !cache.tryRetain()) {
            return;
        }
        source.isInFlight = true;
        long sendNanos = System.nanoTime();
        long changeSequence = cache.getChangeSequence();
        boolean isCollector = resources.owners().getTopology().isCopyCollector();
        CopyRows request = new CopyRows(
                cache.getProjection(), feed.getServerSetId(), isCollector, source.position, packedCache.countEntries());
        var _ = CompletableFuture.completedFuture(address)
                .thenCompose(_ -> resources
                        .owners()
                        .connect(address)
                        .call(CopyProtocol.COPY_ROWS, request, Priority.BULK, CALL_TIMEOUT))
                .thenApplyAsync(copy -> storeRows(copy, sendNanos, changeSequence), resources.copyExecutor())
                .whenComplete((_, _) -> cache.release())
                .whenCompleteAsync(
                        (copy, failure) -> {
                            source.isInFlight = false;
                            if (failure != null) {
                                LOGGER.debug("A copy of lookup rows from {} failed: {}", address, failure.getMessage());
                                source.isScanned |= isCollector;
                                return;
                            }
                            source.position = copy.position();
                            source.isScanned = copy.position().scan().equals(ScanPosition.END);
                            if (copy.hasMore() && source.equals(sourcesByAddress.get(address))) {
                                requestRows(address, source);
                            }
                        },
                        resources.copyExecutor());
    }

    private Copy storeRows(Copy copy, long sendNanos, long changeSequence) {
        OwnerProtocol.Rows response = copy.rows();
        if (response == null) {
            return copy;
        }
        Projection projection = cache.getProjection();
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            Batch keys = Frames.decodeBatch(copy.keyFrame(), List.of(projection.keyType()), memory);
            RowBlock rows = new RowBlock(cache.getFormat(), memory);
            rows.reset(cache.getFormat(), keys.rowCount());
            CacheUpdater.encodeRows(
                    projection,
                    projection.columns(),
                    Frames.decodeRows(response.rowFrame(), projection.columns(), memory),
                    rows);
            response.expiringRows().forEach(row -> rows.setHeader(row, RowHeader.EMPTY));
            cache.getFreshness().limitExpiry(sendNanos + response.cacheTtlNanos());
            cache.recordRowSizes(keys.rowCount(), rows.getHeap().getByteCount());
            resources.owners().countCopiedKeys(keys.rowCount());
            resources.copyProber().addRows(cache, keys.getColumn(0), rows, changeSequence);
        }
        return copy;
    }
}
