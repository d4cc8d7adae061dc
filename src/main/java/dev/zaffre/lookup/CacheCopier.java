package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.CopyProtocol.Copy;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopyProtocol.Entries;
import dev.zaffre.lookup.CopyProtocol.Position;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TransportException;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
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
 * them from the owners, and the others copy them along a tree: first by a scan, and then as their parent gains more. The keys that
 * no owner has seen travel up that tree, and the collector reads them. A copy that fails or omits a key costs only a later miss.
 * Methods that are not private are thread-safe, and the others run on {@link CacheResources#copyExecutor}.
 */
final class CacheCopier {
    /** Requesting a key costs about ten times as much as copying it. */
    static final int MIN_MISS_COUNT = 32_768;

    private static final Logger LOGGER = LoggerFactory.getLogger(CacheCopier.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    /** While a parent gains many keys, each level of the tree delays them by at most this. */
    private static final long BACKLOG_POLL_INTERVAL_MILLIS = 25;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    /** Without a miss or a follower for this long, new rows are not worth copying. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int MIN_BACKLOG_KEY_COUNT = 16_384;

    private static final int MAX_PRELOAD_FAILURE_COUNT = 8;
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private enum Role {
        ANCESTOR,
        /** This worker collects the keys that the source owns. */
        OWNER,
        /** Any worker, which is scanned once. It gets no requested keys, because it may be a descendant. */
        PRELOAD
    }

    private record SourceId(NodeAddress address, Role role) {}

    private static final class Source {
        final SourceId id;
        final EntryDecoder decoder;

        @Nullable
        Position position;

        boolean isInFlight;
        boolean hasTimer;

        /** Whether the last call got no response. */
        boolean isLost;

        int failureCount;
        long responseNanos;

        /** The rows of the last response, or at least {@link #MIN_BACKLOG_KEY_COUNT} if more are on their way. */
        int backlogCount;

        Source(SourceId id, RowCache cache) {
            this.id = id;
            decoder = new EntryDecoder(cache);
        }

        boolean isScanning() {
            return position != null && !position.scan().equals(ScanPosition.END);
        }

        void recordCopy(Copy copy) {
            position = copy.position();
            backlogCount = copy.hasMore() || copy.isBehind() ? MIN_BACKLOG_KEY_COUNT : copy.getRowCount();
        }

        void recordOutcome(@Nullable Throwable failure) {
            isInFlight = false;
            failureCount += failure == null ? 0 : 1;
            isLost = failure != null && ZaffreException.from(failure) instanceof TransportException;
            responseNanos = System.nanoTime();
            backlogCount = 0;
        }
    }

    /** A row that was current at {@code nanos} reflects the changes up to {@code changeSequence}. */
    private record Checkpoint(long nanos, long changeSequence) {}

    private final CacheResources resources;
    private final RowCache cache;
    private final RequestedKeys requestedKeys;
    private final AtomicLong missCount = new AtomicLong();
    private final AtomicBoolean isPolling = new AtomicBoolean();
    private Map<SourceId, Source> sourcesById = Map.of();
    private @Nullable SourceId preloadId;

    /** That of the poll before the last. A source rarely needs another barrier to cover it. */
    private @Nullable Checkpoint checkpoint;

    private @Nullable Checkpoint nextCheckpoint;
    private volatile long lastDemandNanos;
    private volatile boolean hasStarted;
    private volatile boolean isFilling;
    private volatile boolean isBehind;

    CacheCopier(CacheResources resources, RowCache cache) {
        this.resources = resources;
        this.cache = cache;
        requestedKeys = new RequestedKeys(resources, cache);
    }

    /** Counts the keys that a query of this worker has missed. */
    void recordMisses(int keyCount) {
        if (missCount.addAndGet(keyCount) >= MIN_MISS_COUNT || hasStarted) {
            startPolling();
        }
    }

    /** Asks the cluster to cache the row of {@code key}, and to send it here. */
    void requestKey(long key) {
        requestedKeys.addKey(key);
    }

    boolean hasStarted() {
        return hasStarted;
    }

    /** Returns whether the rows that the owners gain will arrive here. */
    boolean isFilling() {
        return isFilling;
    }

    /** Returns whether many rows of the owners have not arrived yet. */
    boolean isBehind() {
        return isBehind;
    }

    /** Scans the cache of the worker at {@code address}, before it follows its own parent. Runs on the executor. */
    void startPreload(NodeAddress address) {
        preloadId = new SourceId(address, Role.PRELOAD);
        startPolling();
    }

    void startPolling() {
        lastDemandNanos = System.nanoTime();
        if (cache.getFeed() != null && isPolling.compareAndSet(false, true)) {
            hasStarted = true;
            isFilling = true;
            resources.copyExecutor().execute(this::pollSources);
        }
    }

    private void pollSources() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastDemandNanos > MAX_IDLE_NANOS
                || !cache.getFreshness().isTrackedAt(nowNanos)
                || !cache.getPackedCache().isOpen()) {
            nextCheckpoint = null;
            isFilling = false;
            isBehind = false;
            isPolling.set(false);
            return;
        }
        var _ = resources.copyExecutor().schedule(this::pollSources, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (!requireNonNull(cache.getFeed()).whenStarted().isDone()) {
            return;
        }
        advanceCheckpoint();
        boolean isCollector = updateSources();
        sourcesById.values().forEach(this::requestRows);
        if (isCollector) {
            requestedKeys.fetchRows();
        }
        updateBacklog();
    }

    private void updateBacklog() {
        isFilling = requireNonNull(cache.getFeed()).isAvailable()
                && cache.getPackedCache().hasRoom();
        isBehind = isFilling
                && sourcesById.values().stream()
                                .mapToInt(source -> source.backlogCount)
                                .sum()
                        >= MIN_BACKLOG_KEY_COUNT;
    }

    private void advanceCheckpoint() {
        // The changes up to this one precede the time that is read after it.
        long changeSequence = cache.getChangeSequence();
        Checkpoint current = new Checkpoint(System.nanoTime(), changeSequence);
        checkpoint = nextCheckpoint != null ? nextCheckpoint : current;
        nextCheckpoint = current;
    }

    /**
     * Chooses the source of a preload, or else the ancestors up to the first that is not lost. If there is none, it adds the owners and
     * returns true.
     */
    private boolean updateSources() {
        PeerTopology topology = resources.owners().getTopology();
        Map<SourceId, Source> previousSources = sourcesById;
        sourcesById = new HashMap<>();
        if (preloadId != null) {
            Source source = addSource(preloadId, previousSources);
            if (source.failureCount < MAX_PRELOAD_FAILURE_COUNT
                    && !source.isLost
                    && (source.position == null || source.isScanning())) {
                return false;
            }
            sourcesById.remove(preloadId);
            preloadId = null;
        }
        for (NodeAddress address : topology.listCopyAncestors()) {
            if (!addSource(new SourceId(address, Role.ANCESTOR), previousSources).isLost) {
                return false;
            }
        }
        topology.listOtherOwners().forEach(address -> addSource(new SourceId(address, Role.OWNER), previousSources));
        return true;
    }

    private Source addSource(SourceId id, Map<SourceId, Source> previousSources) {
        return sourcesById.computeIfAbsent(
                id, _ -> previousSources.containsKey(id) ? previousSources.get(id) : new Source(id, cache));
    }

    private void requestRows(Source source) {
        if (source.isInFlight
                || !isPolling.get()
                || !source.equals(sourcesById.get(source.id))
                || (source.isLost && System.nanoTime() - source.responseNanos < RETRY_INTERVAL_NANOS)
                || !requireNonNull(cache.getFeed()).isAvailable()
                || !(source.isScanning() || cache.getPackedCache().hasRoom())
                || !cache.tryRetain()) {
            return;
        }
        source.isInFlight = true;
        Checkpoint sentCheckpoint = requireNonNull(checkpoint);
        long sendNanos = System.nanoTime();
        var _ = CompletableFuture.completedFuture(source)
                .thenCompose(_ -> sendRequest(source, sendNanos - sentCheckpoint.nanos()))
                .handleAsync(
                        (response, failure) -> {
                            source.recordOutcome(failure);
                            if (failure != null) {
                                throw ZaffreException.from(failure);
                            }
                            acceptCopy(source, response, sendNanos, sentCheckpoint.changeSequence());
                            return response;
                        },
                        resources.copyExecutor())
                .whenComplete((_, failure) -> {
                    cache.release();
                    if (failure != null) {
                        LOGGER.debug("A copy of lookup rows from {} failed: {}", source.id, failure.getMessage());
                    }
                });
    }

    private CompletableFuture<Response<Copy>> sendRequest(Source source, long ageNanos) {
        CopyRows request = new CopyRows(
                cache.getProjection(),
                requireNonNull(cache.getServerSetId()),
                source.id.role() == Role.OWNER,
                source.position,
                cache.getPackedCache().countEntries(),
                ageNanos,
                source.id.role() == Role.ANCESTOR && !source.isLost ? requestedKeys.takeFrame() : null,
                source.decoder.getKnownCodes());
        return resources
                .owners()
                .connect(source.id.address())
                .call(CopyProtocol.COPY_ROWS, request, Unpooled.EMPTY_BUFFER, Priority.BULK, CALL_TIMEOUT);
    }

    private void acceptCopy(Source source, Response<Copy> response, long sendNanos, long changeSequence) {
        Copy copy = response.header();
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            source.recordCopy(copy);
            // The source prepares its next response while this one is stored.
            continueCopy(source, copy);
            if (copy.getRowCount() == 0) {
                return;
            }
            Entries entries = copy.entries();
            CopiedRows copied = entries != null
                    ? source.decoder.decodeEntries(entries, response.payload(), memory)
                    : CopiedRows.decodeRows(cache, copy.keyFrame(), requireNonNull(copy.rows()), memory);
            // A scan delivers one range of keys after another, and the first ranges would take all pages of the budget.
            cache.getPackedCache().growTable(copy.pageCount());
            cache.getFreshness().limitExpiry(sendNanos + copied.ttlNanos());
            cache.recordRowSizes(copy.getRowCount(), 0);
            resources.copyProber().addRows(cache, copied.keys(), copied.rows(), changeSequence, this::requestKey);
            resources.owners().countCopiedKeys(copy.getRowCount());
        } finally {
            response.payload().release();
        }
    }

    private void continueCopy(Source source, Copy copy) {
        boolean isAncestor = source.id.role() == Role.ANCESTOR;
        if (copy.hasMore() || (isAncestor && requestedKeys.hasFullRequest())) {
            requestRows(source);
        } else if (isAncestor && source.backlogCount >= MIN_BACKLOG_KEY_COUNT && !source.hasTimer) {
            source.hasTimer = true;
            Runnable poll = () -> {
                source.hasTimer = false;
                requestRows(source);
            };
            var _ = resources.copyExecutor().schedule(poll, BACKLOG_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
