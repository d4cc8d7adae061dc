package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.CopyProtocol.CopyRows;
import dev.zaffre.lookup.CopySource.Checkpoint;
import dev.zaffre.lookup.CopySource.Role;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Fills a packed cache that misses many keys with all rows that the cluster has read, while it has room. The workers form a tree. The
 * rows that one reads travel up to the root, and each worker copies all rows of its parent. A copy that fails or omits a key costs only
 * a later miss. The methods from {@link #startPreload(NodeAddress)} on run on {@link CacheResources#copyExecutor}, and the others are thread-safe.
 */
final class CacheCopier {
    /** Requesting a key costs over ten times as much as copying it. */
    static final int MIN_MISS_COUNT = 32_768;

    private static final long POLL_INTERVAL_MILLIS = 250;

    /** While many keys travel, each level of the tree delays them by at most this. */
    private static final long BACKLOG_POLL_INTERVAL_MILLIS = 50;

    /** Applies once there has been no backlog for {@link #SETTLING_NANOS}. The checkpoints are then too old to need barriers. */
    private static final long SETTLED_POLL_INTERVAL_MILLIS = 1_000;

    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Without a miss or a follower for this long, new rows are not worth copying. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Fewer rows wait for the next poll of the regular interval. */
    private static final int MIN_EARLY_OFFER_COUNT = 4096;

    /** Above this, the children keep their rows while the parent takes this worker's. */
    private static final int MAX_UPWARD_BACKLOG_COUNT = PackedCache.MAX_UPWARD_KEY_COUNT / 2;

    private final CacheResources resources;
    private final RowCache cache;
    private final AtomicLong missCount = new AtomicLong();
    private final AtomicBoolean isPolling = new AtomicBoolean();
    private final Map<Connection, CopySource> childrenByConnection = new LinkedHashMap<>();
    private Map<NodeAddress, CopySource> ancestorsByAddress = Map.of();
    private @Nullable CopySource preloadSource;

    /** That of the poll before the last. A source rarely needs another barrier to cover it. */
    private @Nullable Checkpoint checkpoint;

    private @Nullable Checkpoint nextCheckpoint;
    private boolean hasPreloaded;
    private boolean hasParent;
    private boolean hasEarlyPoll;
    private boolean isBehind;
    private long lastBacklogNanos;
    private long lastTakeNanos;
    private volatile long lastDemandNanos;
    private volatile boolean hasStarted;

    CacheCopier(CacheResources resources, RowCache cache) {
        this.resources = resources;
        this.cache = cache;
    }

    /** Counts the keys that a query of this worker has missed. */
    void recordMisses(int keyCount) {
        if (missCount.addAndGet(keyCount) >= MIN_MISS_COUNT || hasStarted) {
            startPolling();
        }
    }

    boolean hasStarted() {
        return hasStarted;
    }

    void startPolling() {
        lastDemandNanos = cache.getClock().getNanos();
        if (cache.getFeed() != null && isPolling.compareAndSet(false, true)) {
            hasStarted = true;
            resources.copyExecutor().execute(() -> {
                lastBacklogNanos = cache.getClock().getNanos();
                lastTakeNanos = lastBacklogNanos;
                pollSources();
            });
        }
    }

    /** Scans the cache of the worker at {@code address}, before it follows its own parent. */
    void startPreload(NodeAddress address) {
        startPreload(createSource(Role.PRELOAD, address));
        startPolling();
    }

    /** Returns whether many rows of the cluster have not arrived yet. */
    boolean isBehind() {
        return isBehind;
    }

    boolean hasParent() {
        return hasParent;
    }

    /** Takes the rows that {@code request} of a child offers. A root that lacks most rows of that child scans it instead. */
    void acceptOffer(Connection child, CopyRows request) {
        if (checkpoint == null || !request.projection().equals(cache.getProjection())) {
            return;
        }
        long minScannedCount = Math.max(
                CopyServer.MIN_SKIPPED_ENTRY_COUNT, 2 * cache.getPackedCache().countEntries());
        if (!hasParent && request.entryCount() > minScannedCount) {
            startPreload(new CopySource(resources, cache, Role.PRELOAD, () -> child));
        }
        if (request.offersRows()) {
            CopySource source = childrenByConnection.computeIfAbsent(
                    child, _ -> new CopySource(resources, cache, Role.CHILD, () -> child));
            source.recordOffer();
            requestRows(source);
        }
    }

    /** Moves the next keys for the parent to {@code keys}, and returns whether many remain. */
    boolean takeUpwardKeys(VectorBuilder keys) {
        lastTakeNanos = cache.getClock().getNanos();
        getUpwardKeys().takeKeys(keys, CopyProtocol.MAX_KEY_COUNT);
        childrenByConnection.values().forEach(this::requestRows);
        return getUpwardKeys().getSize() >= MIN_EARLY_OFFER_COUNT;
    }

    /** A cache has one preload, which bounds the scans if it cannot store their rows. */
    private void startPreload(CopySource source) {
        if (!hasPreloaded) {
            hasPreloaded = true;
            preloadSource = source;
        }
    }

    private void pollSources() {
        long nowNanos = cache.getClock().getNanos();
        if (nowNanos - lastDemandNanos > MAX_IDLE_NANOS
                || !cache.getFreshness().isTrackedAt(nowNanos)
                || !cache.getPackedCache().isOpen()) {
            checkpoint = null;
            nextCheckpoint = null;
            isBehind = false;
            isPolling.set(false);
            return;
        }
        long delayMillis =
                nowNanos - lastBacklogNanos > SETTLING_NANOS ? SETTLED_POLL_INTERVAL_MILLIS : POLL_INTERVAL_MILLIS;
        var _ = resources.copyExecutor().schedule(Duration.ofMillis(delayMillis), this::pollSources);
        if (!requireNonNull(cache.getFeed()).whenStarted().isDone()) {
            return;
        }
        advanceCheckpoint();
        updateSources();
        listSources().forEach(source -> requestRows(source, 1));
        updateBacklog();
    }

    private void advanceCheckpoint() {
        // The changes up to this one precede the time that is read after it.
        long changeSequence = cache.getChangeSequence();
        Checkpoint current = new Checkpoint(cache.getClock().getNanos(), changeSequence);
        checkpoint = nextCheckpoint != null ? nextCheckpoint : current;
        nextCheckpoint = current;
    }

    /** Chooses the ancestors up to the first that is not lost. During a preload there is none, which would scan the same rows. */
    private void updateSources() {
        childrenByConnection.keySet().removeIf(child -> !child.isOpen());
        if (preloadSource != null && preloadSource.hasEndedScan()) {
            preloadSource = null;
        }
        Map<NodeAddress, CopySource> previousAncestors = ancestorsByAddress;
        ancestorsByAddress = new LinkedHashMap<>();
        hasParent = false;
        for (NodeAddress address : resources.owners().getTopology().listCopyAncestors()) {
            if (!hasParent && preloadSource == null) {
                CopySource previous = previousAncestors.get(address);
                CopySource source = previous != null ? previous : createSource(Role.ANCESTOR, address);
                ancestorsByAddress.put(address, source);
                hasParent = !source.isLost();
            }
        }
    }

    private CopySource createSource(Role role, NodeAddress address) {
        return new CopySource(resources, cache, role, () -> resources.owners().connect(address));
    }

    private List<CopySource> listSources() {
        List<CopySource> sources = new ArrayList<>(ancestorsByAddress.values());
        sources.addAll(childrenByConnection.values());
        if (preloadSource != null) {
            sources.add(preloadSource);
        }
        return sources;
    }

    /** Only the root counts its children, so that no two workers keep each other behind. */
    private void updateBacklog() {
        int backlogCount = listSources().stream()
                .filter(source -> source.getRole() != Role.CHILD || (!hasParent && source.hasMore()))
                .mapToInt(CopySource::getBacklogCount)
                .sum();
        isBehind = backlogCount >= CopySource.MIN_BACKLOG_KEY_COUNT
                && cache.getPackedCache().hasRoom();
        if (isBehind || (hasParent && getUpwardKeys().getSize() >= MIN_EARLY_OFFER_COUNT && isParentTaking())) {
            lastBacklogNanos = cache.getClock().getNanos();
            scheduleEarlyPoll();
        }
    }

    private void scheduleEarlyPoll() {
        if (hasParent && !hasEarlyPoll) {
            hasEarlyPoll = true;
            Runnable poll = () -> {
                hasEarlyPoll = false;
                ancestorsByAddress.values().forEach(this::requestRows);
            };
            var _ = resources.copyExecutor().schedule(Duration.ofMillis(BACKLOG_POLL_INTERVAL_MILLIS), poll);
        }
    }

    /** A parent takes no rows if it has no room. */
    private boolean isParentTaking() {
        return cache.getClock().getNanos() - lastTakeNanos < SETTLING_NANOS;
    }

    private void requestRows(CopySource source) {
        requestRows(source, MIN_EARLY_OFFER_COUNT);
    }

    private void requestRows(CopySource source, int minOfferCount) {
        int upwardCount = getUpwardKeys().getSize();
        boolean isWaiting = source.getRole() == Role.CHILD
                && (!source.hasMore() || (hasParent && upwardCount > MAX_UPWARD_BACKLOG_COUNT && isParentTaking()));
        if (checkpoint != null
                && !isWaiting
                && requireNonNull(cache.getFeed()).isAvailable()
                && (source.isScanning() || cache.getPackedCache().hasRoom())) {
            source.requestRows(
                    checkpoint, source.getRole() == Role.ANCESTOR && upwardCount >= minOfferCount, this::continueCopy);
        }
    }

    private void continueCopy(CopySource source) {
        if (source.hasMore() && listSources().contains(source)) {
            requestRows(source);
        }
        updateBacklog();
    }

    private KeyQueue getUpwardKeys() {
        return cache.getPackedCache().getUpwardKeys();
    }
}
