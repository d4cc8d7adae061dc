package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.StoreRequest.Part;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of one cache for one owner. They leave once they fill a request, or a task waits for them and few requests are in flight.
 * A key that has waited is first sought in the cache again, so that a copy empties the queue at its own speed. Thread-safe.
 */
final class OwnerQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(OwnerQueue.class);
    private static final int MAX_IN_FLIGHT_KEY_COUNT = 32 * OwnerProtocol.MAX_KEY_COUNT;

    /** Each worker gets a share of this many keys in flight, which bounds the queues of the owners. */
    private static final int MAX_CLUSTER_KEY_COUNT = 4 << 20;

    /** Its share is at least this, so that a join of as many keys takes one round trip. */
    private static final int MIN_WORKER_KEY_COUNT = 1 << 16;

    private static final int MAX_SMALL_KEY_COUNT = 128;

    /** A cache that is older by less than this has little that the refilling one lacks. */
    private static final long MIN_AGE_DIFFERENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** With {@code isRefill}, this worker owns the keys, and {@code address} is their successor. */
    record Target(NodeAddress address, long fingerprint, KeyPriority priority, boolean isRefill) {}

    private final StoreClient client;
    private final RowCache cache;
    private final Target target;
    private final OwnerLink link;
    private final int maxInFlightKeyCount;
    /** A backlog waits for room for this many keys. Each small response would otherwise cause another small request. */
    private final int minRequestKeyCount;

    @GuardedBy("this")
    private final Deque<Part> queuedParts = new ArrayDeque<>();

    @GuardedBy("this")
    private int queuedKeyCount;

    @GuardedBy("this")
    private int inFlightCount;

    @GuardedBy("this")
    private int inFlightKeyCount;

    @GuardedBy("this")
    private long firstKeyNanos;

    /** Whether a task may be waiting for the queued keys. */
    @GuardedBy("this")
    private boolean isFlushed;

    OwnerQueue(StoreClient client, RowCache cache, Target target, OwnerLink link, PeerTopology topology) {
        this.client = client;
        this.cache = cache;
        this.target = target;
        this.link = link;
        int workerKeyCount = Math.max(MIN_WORKER_KEY_COUNT, MAX_CLUSTER_KEY_COUNT / topology.getWorkerCount());
        maxInFlightKeyCount = Math.min(
                MAX_IN_FLIGHT_KEY_COUNT, workerKeyCount / topology.listOwners().size());
        minRequestKeyCount = Math.min(OwnerProtocol.MAX_KEY_COUNT, maxInFlightKeyCount / 2);
    }

    void addKeys(KeyGroup group, int[] keyIndexes) {
        synchronized (this) {
            for (int start = 0; start < keyIndexes.length; start += OwnerProtocol.MAX_KEY_COUNT) {
                int end = Math.min(keyIndexes.length, start + OwnerProtocol.MAX_KEY_COUNT);
                queuedParts.add(new Part(group, Arrays.copyOfRange(keyIndexes, start, end)));
            }
            firstKeyNanos = queuedKeyCount == 0 ? client.getClock().getNanos() : firstKeyNanos;
            queuedKeyCount += keyIndexes.length;
        }
        sendRequests(/* mayHold= */ true);
    }

    /** Sends a partial request, for which a task is about to wait. */
    void flushRequests() {
        synchronized (this) {
            isFlushed = !queuedParts.isEmpty();
        }
        sendRequests(/* mayHold= */ true);
    }

    /** Sends keys that are overdue, and returns whether later ones remain. Only few BULK keys still wait for a request in flight. */
    boolean flushOverdueRequests() {
        synchronized (this) {
            if (queuedParts.isEmpty()
                    || client.getClock().getNanos() - firstKeyNanos
                            < target.priority().getMaxDelayNanos()) {
                return !queuedParts.isEmpty();
            }
            isFlushed = true;
        }
        sendRequests(/* mayHold= */ target.priority() == KeyPriority.BULK);
        return false;
    }

    private void fallBack(List<Part> parts) {
        cache.getRouter().fallBack(target, parts);
    }

    private void sendRequests(boolean mayHold) {
        while (tryStartRequest(mayHold)) {
            List<Part> parts = takeMissedParts();
            int keyCount =
                    parts.stream().mapToInt(part -> part.keyIndexes().length).sum();
            CompletableFuture<?> completion = sendRequest(parts);
            if (completion.isDone()) {
                finishRequest(keyCount);
            } else {
                var _ = completion.whenComplete((_, _) -> {
                    finishRequest(keyCount);
                    sendRequests(/* mayHold= */ true);
                });
            }
        }
    }

    /** Returns the keys of one request. Those that the cache has gained since they were queued leave room for others. */
    private List<Part> takeMissedParts() {
        List<Part> missedParts = new ArrayList<>();
        int keyCount = 0;
        for (Part part = takePart(0); part != null; part = takePart(keyCount)) {
            int[] missedIndexes = cache.getCopier().hasStarted() && part.group().acceptsCachedRows()
                    ? part.group().storeCachedRows(part.keyIndexes())
                    : part.keyIndexes();
            countCachedKeys(part.keyIndexes().length - missedIndexes.length);
            if (missedIndexes.length > 0) {
                missedParts.add(new Part(part.group(), missedIndexes));
                keyCount += missedIndexes.length;
            }
        }
        return missedParts;
    }

    private synchronized void countCachedKeys(int keyCount) {
        inFlightKeyCount -= keyCount;
    }

    private synchronized boolean tryStartRequest(boolean mayHold) {
        isFlushed &= !queuedParts.isEmpty();
        if (queuedKeyCount < (isFlushed ? 1 : minRequestKeyCount)
                || maxInFlightKeyCount - inFlightKeyCount < Math.min(queuedKeyCount, minRequestKeyCount)) {
            return false;
        }
        int maxSmallCount = target.priority() == KeyPriority.BULK ? 1 : client.maxSmallRequestCount();
        if (mayHold && queuedKeyCount <= MAX_SMALL_KEY_COUNT && inFlightCount >= maxSmallCount) {
            return false;
        }
        inFlightCount++;
        return true;
    }

    /** Returns the next part, unless it does not fit a request that has {@code requestKeyCount} keys. */
    private synchronized @Nullable Part takePart(int requestKeyCount) {
        Part part = queuedParts.peek();
        if (part == null
                || inFlightKeyCount >= maxInFlightKeyCount
                || requestKeyCount + part.keyIndexes().length > OwnerProtocol.MAX_KEY_COUNT) {
            return null;
        }
        queuedKeyCount -= part.keyIndexes().length;
        inFlightKeyCount += part.keyIndexes().length;
        return queuedParts.remove();
    }

    private synchronized void finishRequest(int keyCount) {
        inFlightCount--;
        inFlightKeyCount -= keyCount;
    }

    /** Whatever fails is left to the store, which also reports the errors that are its own. */
    private CompletableFuture<?> sendRequest(List<Part> parts) {
        long sendNanos = client.getClock().getNanos();
        List<Part> sentParts = new ArrayList<>();
        try (MemoryContext memory = client.bufferMemory().createChild()) {
            VectorBuilder keys = new VectorBuilder(cache.getProjection().keyType(), memory);
            for (Part part : parts) {
                if (part.group().appendKeys(part.keyIndexes(), keys)) {
                    sentParts.add(part);
                }
            }
            if (sentParts.isEmpty() || !link.checkAvailability()) {
                fallBack(sentParts);
                return CompletableFuture.completedFuture(true);
            }
            long ageNanos = sendNanos - cache.getFreshness().getCreationNanos();
            return link.fetchRows(
                            new OwnerProtocol.GetRows(
                                    cache.getProjection(),
                                    Frames.encodeBatch(new Batch(keys.getRowCount(), List.of(keys.build())), memory),
                                    target.priority(),
                                    requireNonNull(cache.getServerSetId()),
                                    target.fingerprint(),
                                    target.isRefill() ? ageNanos + MIN_AGE_DIFFERENCE_NANOS : 0,
                                    computeMaxRowAge(sentParts, sendNanos)),
                            requireNonNull(cache.getFeed()).getLatencyNanos())
                    .thenAccept(rows -> storeRows(rows, sentParts, sendNanos))
                    .exceptionally(failure -> {
                        LOGGER.debug("A lookup at {} failed: {}", target, failure.getMessage());
                        fallBack(sentParts);
                        return null;
                    });
        } catch (RuntimeException _) {
            fallBack(parts);
            return CompletableFuture.completedFuture(true);
        }
    }

    /** A row may be as old as the last claim of a key, unless its next change could then precede this worker's stream. */
    private long computeMaxRowAge(List<Part> parts, long nowNanos) {
        return parts.stream()
                .mapToLong(part -> nowNanos - part.group().getCreationNanos())
                .reduce(nowNanos - requireNonNull(cache.getFeed()).getStartNanos(), Math::min);
    }

    private void storeRows(OwnerProtocol.Rows response, List<Part> parts, long sendNanos) {
        try (MemoryContext memory = client.bufferMemory().createChild()) {
            Batch rows =
                    Frames.decodeRows(response.rowFrame(), cache.getProjection().columns(), memory);
            cache.getFreshness().limitExpiry(sendNanos + response.cacheTtlNanos());
            if (target.isRefill()) {
                cache.getRouter().recordRefill(rows.rowCount(), response.hitCount());
            } else {
                cache.getRouter().getOwnerHitRate().recordKeys(rows.rowCount(), response.hitCount());
            }
            LookupResult result = new LookupResult(rows, computeExpiries(response, rows.rowCount(), sendNanos));
            int firstRow = 0;
            for (Part part : parts) {
                var _ = part.group().storeRows(part.keyIndexes(), result, firstRow);
                firstRow += part.keyIndexes().length;
            }
        }
    }

    private static long @Nullable [] computeExpiries(OwnerProtocol.Rows response, int rowCount, long sendNanos) {
        if (response.expiringRows().isEmpty()) {
            return null;
        }
        long[] expiryNanos = new long[rowCount];
        Arrays.fill(expiryNanos, sendNanos + Freshness.MAX_TTL_NANOS);
        response.expiringRows().forEach(row -> expiryNanos[row] = sendNanos + response.expiringTtlNanos());
        return expiryNanos;
    }
}
