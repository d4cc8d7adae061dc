package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests and bytes in flight from a worker to one shard. A request keeps its permit during retries, so a
 * retry never waits for the queue, and returns it on its response, whatever the pace of its queries.
 */
final class ShardQueue {
    /** The share of the limits that bulk requests may use; the rest is always free for interactive ones. */
    private static final double BULK_SHARE = 0.75;

    private record Entry(StoreRequest request, long submitNanos, Set<String> serverIds) {}

    private record Permit(Entry entry, long byteCount) {}

    /** The permits that any request may use. */
    private final int maxRequestCount;
    /** The further permits of {@link #acquireExtraPermit}. */
    private final int reservedRequestCount;

    private final long maxByteCount;

    @GuardedBy("this")
    private final Queue<Entry> interactiveEntries = new ArrayDeque<>();

    @GuardedBy("this")
    private final Queue<Entry> bulkEntries = new ArrayDeque<>();

    @GuardedBy("this")
    private int requestCount;

    @GuardedBy("this")
    private int bulkRequestCount;

    @GuardedBy("this")
    private long byteCount;

    @GuardedBy("this")
    private final Multiset<Set<String>> inFlightServerIds = HashMultiset.create();

    private final AtomicReference<CompletableFuture<Long>> nextResponse =
            new AtomicReference<>(new CompletableFuture<>());
    private volatile long lastResponseNanos = System.nanoTime();

    ShardQueue(int totalRequestCount, long maxByteCount, boolean isClustered) {
        reservedRequestCount = isClustered ? Math.ceilDiv(totalRequestCount, 4) : 0;
        // A limit of 1 cannot be divided, so its reserved permit is additional.
        maxRequestCount = Math.max(1, totalRequestCount - reservedRequestCount);
        this.maxByteCount = maxByteCount;
    }

    void submitRequest(StoreRequest request) {
        Entry entry = new Entry(request, System.nanoTime(), request.findServerIds());
        synchronized (this) {
            (request.isInteractive() ? interactiveEntries : bulkEntries).add(entry);
        }
        startRequests();
    }

    /** Restarts the timeout of the queued requests, which counts only while the shard answers nothing. */
    void recordResponse() {
        lastResponseNanos = System.nanoTime();
        nextResponse.getAndSet(new CompletableFuture<>()).complete(lastResponseNanos);
    }

    /** Returns a future for the {@link System#nanoTime} of the shard's next response. */
    CompletableFuture<Long> getNextResponse() {
        return requireNonNull(nextResponse.get());
    }

    synchronized int getInFlightRequestCount() {
        return requestCount;
    }

    private void startRequests() {
        for (Permit permit = acquirePermit(); permit != null; permit = acquirePermit()) {
            Permit acquired = permit;
            Entry entry = permit.entry();
            long startNanos = entry.submitNanos() + Math.max(0, lastResponseNanos - entry.submitNanos());
            entry.request().execute(startNanos);
            CompletableFuture<?> completion = entry.request().getCompletion();
            if (completion.isDone()) {
                releasePermit(acquired);
            } else {
                var _ = completion.whenComplete((_, _) -> {
                    releasePermit(acquired);
                    startRequests();
                });
            }
        }
    }

    /** Prefers interactive requests, but keeps a quarter of the permits in use for bulk requests that wait. */
    private synchronized @Nullable Permit acquirePermit() {
        boolean isBulkStarved = !bulkEntries.isEmpty() && bulkRequestCount < maxRequestCount / 4;
        boolean isBulk = interactiveEntries.isEmpty() || isBulkStarved;
        Queue<Entry> entries = isBulk ? bulkEntries : interactiveEntries;
        if (entries.isEmpty()) {
            return null;
        }
        long requestBytes = entries.element().request().estimateResponseBytes();
        double share = isBulk && !isBulkStarved ? BULK_SHARE : 1;
        boolean exceedsLimit =
                requestCount >= maxRequestCount * share || byteCount + requestBytes > maxByteCount * share;
        if (requestCount > 0 && exceedsLimit) {
            return entries.element().serverIds().isEmpty() ? null : acquireExtraPermit();
        }
        return createPermit(entries.remove());
    }

    /**
     * Requests for a failed server of a cluster may hold all other permits. A request may therefore take a reserved one if each request
     * in flight needs a server that it does not. Estimated bytes do not count here; the source limits the bytes that it has measured.
     */
    private synchronized @Nullable Permit acquireExtraPermit() {
        if (requestCount - maxRequestCount >= reservedRequestCount) {
            return null;
        }
        Iterator<Entry> entries = Iterators.concat(interactiveEntries.iterator(), bulkEntries.iterator());
        while (entries.hasNext()) {
            Entry entry = entries.next();
            if (inFlightServerIds.elementSet().stream().noneMatch(entry.serverIds()::containsAll)) {
                entries.remove();
                return createPermit(entry);
            }
        }
        return null;
    }

    private synchronized Permit createPermit(Entry entry) {
        long requestBytes = entry.request().estimateResponseBytes();
        requestCount++;
        bulkRequestCount += entry.request().isInteractive() ? 0 : 1;
        byteCount += requestBytes;
        inFlightServerIds.add(entry.serverIds());
        return new Permit(entry, requestBytes);
    }

    private synchronized void releasePermit(Permit permit) {
        requestCount--;
        inFlightServerIds.remove(permit.entry().serverIds());
        bulkRequestCount -= permit.entry().request().isInteractive() ? 0 : 1;
        byteCount -= permit.byteCount();
    }
}
