package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.table.PartitionedKeys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends each missing key of one cache to its owner, or to the store if this worker is the owner, the owner is unavailable or not worth
 * a message, or the cache is not tracked. An owner with a new cache first asks the workers that would own its keys otherwise.
 * Partial requests leave when a task starts to wait, or after a delay, so no task depends on another's progress. Thread-safe.
 */
final class KeyRouter {
    /** A refill ends once the peers have had less than a tenth of this many keys. */
    private static final int REFILL_WINDOW_KEY_COUNT = 20_000;

    private static final int MIN_REFILL_HIT_DIVISOR = 10;

    /** The owners rarely have what a copy lacks. A small join reads this many keys without waiting for the slowest of them. */
    private static final int MAX_DIRECT_KEY_COUNT = 256;

    /** So does any batch that misses at most this fraction of its rows, in a small and in a large cluster. */
    private static final int MAX_DIRECT_ROW_DIVISOR = 64;

    private static final int LARGE_CLUSTER_ROW_DIVISOR = 8;

    /** Even without a copy, fewer keys of a small join do not justify a message to each owner, and a barrier there. */
    private static final int MIN_KEYS_PER_OWNER = 4;

    private final StoreClient client;
    private final OwnerLinks owners;
    private final RowCache cache;
    private final RequestPacker packer;
    private final Map<OwnerQueue.Target, OwnerQueue> queuesByTarget = new ConcurrentHashMap<>();
    private final OwnerHitRate ownerHitRate;
    private final AtomicBoolean isTimerScheduled = new AtomicBoolean();
    private volatile boolean isRefilling = true;

    /** Completes when the feed has started, and the groups that waited for it have been routed in their order. */
    private volatile CompletableFuture<?> backlog;

    @GuardedBy("this")
    private int refillKeyCount;

    @GuardedBy("this")
    private int refillHitCount;

    KeyRouter(CacheResources resources, RowCache cache) {
        client = resources.client();
        owners = resources.owners();
        ownerHitRate = new OwnerHitRate(resources.budget().getMaxRowCount());
        this.cache = cache;
        packer = new RequestPacker(client, cache);
        ChangeFeed feed = cache.getFeed();
        backlog = feed == null ? CompletableFuture.completedFuture(true) : feed.whenStarted();
    }

    /** Requests the keys of {@code group}, which a batch of {@code rowCount} rows has missed. */
    void addGroup(KeyGroup group, int rowCount) {
        if (group.isPacked() && group.getRoute() == ProbeOptions.Route.OWNERS) {
            int keyCount = group.getRows().getRowCount();
            boolean isDirect = backlog.isDone() && keyCount <= getMaxDirectKeyCount(group.getPriority(), rowCount);
            cache.getCopier().recordMisses(keyCount);
            if (isDirect) {
                packer.addKeys(group, RequestPacker.listIndexes(keyCount));
                scheduleTimer();
                return;
            }
        }
        if (backlog.isDone()) {
            routeKeys(group);
            scheduleTimer();
            return;
        }
        synchronized (this) {
            backlog = backlog.thenRun(() -> routeDelayedGroup(group));
        }
    }

    /** Sends all partial requests. */
    void flushRequests() {
        flushRequests(KeyPriority.BULK);
    }

    /** Sends the partial requests that a task of {@code priority} can wait for; see {@link KeyClaims#joinGroup}. */
    void flushRequests(KeyPriority priority) {
        queuesByTarget.forEach((target, queue) -> {
            if (target.priority().compareTo(priority) <= 0) {
                queue.flushRequests();
            }
        });
        packer.flushRequests(priority);
    }

    OwnerHitRate getOwnerHitRate() {
        return ownerHitRate;
    }

    /** Requests keys from the store, after {@code target} has failed to deliver them. */
    void fallBack(OwnerQueue.Target target, List<StoreRequest.Part> parts) {
        if (target.isRefill()) {
            isRefilling = false;
        }
        for (StoreRequest.Part part : parts) {
            if (part.group().tryRetain()) {
                try {
                    owners.countFallbackKeys(target.isRefill() ? 0 : part.keyIndexes().length);
                    packer.addKeys(part.group(), part.keyIndexes());
                } finally {
                    part.group().release();
                }
            }
        }
        packer.flushRequests(target.priority());
        scheduleTimer();
    }

    synchronized void recordRefill(int keyCount, int hitCount) {
        refillKeyCount += keyCount;
        refillHitCount += hitCount;
        if (refillKeyCount >= REFILL_WINDOW_KEY_COUNT) {
            isRefilling = isRefilling && refillHitCount >= refillKeyCount / MIN_REFILL_HIT_DIVISOR;
            refillKeyCount = 0;
            refillHitCount = 0;
        }
    }

    private void scheduleTimer() {
        if (isTimerScheduled.compareAndSet(false, true)) {
            var _ = client.getClock()
                    .schedule(Duration.ofNanos(KeyPriority.INTERACTIVE.getMaxDelayNanos()), this::handleTimer);
        }
    }

    private void handleTimer() {
        isTimerScheduled.set(false);
        boolean hasUnsentKeys = packer.flushOverdueRequests();
        for (OwnerQueue queue : queuesByTarget.values()) {
            hasUnsentKeys |= queue.flushOverdueRequests();
        }
        if (hasUnsentKeys) {
            scheduleTimer();
        }
    }

    private int getMaxDirectKeyCount(KeyPriority priority, int rowCount) {
        PeerTopology topology = owners.getTopology();
        // The last few rows of a query are no bulk work, even if its scan was.
        boolean isSmallJoin = priority.isInteractive() || rowCount <= MAX_DIRECT_KEY_COUNT;
        if (!cache.getCopier().hasStarted()) {
            return isSmallJoin && !topology.isSmall()
                    ? MIN_KEYS_PER_OWNER * topology.listOwners().size()
                    : 0;
        }
        if (topology.isSmall()) {
            return isSmallJoin ? MAX_DIRECT_KEY_COUNT : rowCount / MAX_DIRECT_ROW_DIVISOR;
        }
        // Among many owners, one is always slow, and each gets few keys.
        return isSmallJoin ? rowCount : Math.max(MAX_DIRECT_KEY_COUNT, rowCount / LARGE_CLUSTER_ROW_DIVISOR);
    }

    private void routeDelayedGroup(KeyGroup group) {
        if (group.tryRetain()) {
            try {
                routeKeys(group);
                // Its task has been waiting since before.
                flushRequests();
                scheduleTimer();
            } catch (RuntimeException e) {
                group.fail(e);
            } finally {
                group.release();
            }
        }
    }

    private void routeKeys(KeyGroup group) {
        PeerTopology topology = owners.getTopology();
        List<NodeAddress> addresses = topology.listOwners();
        int keyCount = group.getRows().getRowCount();
        ChangeFeed feed = cache.getFeed();
        if (feed == null
                || !feed.isAvailable()
                || group.getRoute() == ProbeOptions.Route.STORE
                || addresses.size() < (topology.getOwnIndex() == 0 ? 2 : 1)
                || cache.estimateRowBytes() > OwnerProtocol.MAX_ROW_BYTES
                // In a large cluster, the hits at an owner depend on the other workers' use of it.
                || (topology.isSmall() && ownerHitRate.tryBypass(keyCount))) {
            packer.addKeys(group, RequestPacker.listIndexes(keyCount));
            return;
        }
        // The destinations are the owners, then their refills, then the store.
        int storeIndex = 2 * addresses.size();
        int[] destinations = chooseDestinations(group, topology, storeIndex);
        int[][] indexesByDestination = RequestPacker.groupIndexes(
                RequestPacker.listIndexes(keyCount), index -> destinations[index], storeIndex + 1);
        for (int destination = 0; destination <= storeIndex; destination++) {
            int[] keyIndexes = indexesByDestination[destination];
            if (keyIndexes.length == 0) {
                continue;
            }
            NodeAddress address = addresses.get(destination % addresses.size());
            OwnerLink link = owners.getLink(address);
            if (destination == storeIndex || (group.getPriority().isInteractive() && !link.checkAvailability())) {
                packer.addKeys(group, keyIndexes);
            } else {
                OwnerQueue.Target target = new OwnerQueue.Target(
                        address, topology.getFingerprint(), group.getPriority(), destination >= addresses.size());
                queuesByTarget
                        .computeIfAbsent(target, _ -> new OwnerQueue(client, cache, target, link, topology))
                        .addKeys(group, keyIndexes);
            }
        }
    }

    private int[] chooseDestinations(KeyGroup group, PeerTopology topology, int storeIndex) {
        long[] hashes = new long[group.getRows().getRowCount()];
        PartitionedKeys.hashKeys(group.getKeys(), hashes.length, hashes);
        int ownerCount = topology.listOwners().size();
        boolean usesRefill = isRefilling && ownerCount > 1;
        boolean usesOwners = group.getRoute() == ProbeOptions.Route.OWNERS;
        int[] destinations = new int[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            int ownerIndex = topology.getOwnerIndex(hashes[index]);
            if (ownerIndex != topology.getOwnIndex()) {
                destinations[index] = usesOwners ? ownerIndex : storeIndex;
            } else {
                destinations[index] = usesRefill ? ownerCount + topology.getSuccessorIndex(hashes[index]) : storeIndex;
            }
        }
        return destinations;
    }
}
