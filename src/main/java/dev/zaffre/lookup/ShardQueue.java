package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.LookupSource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests and bytes in flight from a worker to one shard. A request keeps its permit during retries, so a
 * retry never waits for the queue, and returns it on its response, whatever the pace of its queries. Bulk
 * requests also stay within an {@link AdaptiveLimit}, so that they wait here, where interactive ones can pass them.
 */
final class ShardQueue {
    /** The share of the limits that bulk requests may use; the rest is always free for interactive ones. */
    private static final double BULK_SHARE = 0.75;

    /** The limit for a store that answers in turn, unless its round trip needs more. */
    private static final int MIN_PIPELINE_DEPTH = 32;

    private static final int MEDIUM_TURNS_PER_BULK_TURN = 7;

    private record Entry(StoreRequest request, long submitNanos, Set<String> serverIds) {}

    private record Call<T>(
            boolean isInteractive,
            LongSupplier startNanos,
            AtomicBoolean isThrottled,
            Function<Duration, CompletableFuture<T>> attempt) {}

    private record Permit(Entry entry, long byteCount) {}

    private final EventClock clock;
    /** The permits that any request may use are between these, as {@link #depth} decides. */
    private final int minRequestCount;

    private final int maxRequestCount;

    @GuardedBy("this")
    private final PipelineDepth depth;
    /** The further permits of {@link #acquireExtraPermit}. */
    private final int reservedRequestCount;

    private final long maxByteCount;

    @GuardedBy("this")
    private final Queue<Entry> interactiveEntries = new ArrayDeque<>();

    @GuardedBy("this")
    private final Queue<Entry> mediumEntries = new ArrayDeque<>();

    @GuardedBy("this")
    private final Queue<Entry> bulkEntries = new ArrayDeque<>();

    /** The medium requests that have started since the last bulk one. Both share the limits of bulk requests. */
    @GuardedBy("this")
    private long mediumTurnCount;

    @GuardedBy("this")
    private int requestCount;

    @GuardedBy("this")
    private int bulkRequestCount;

    @GuardedBy("this")
    private long byteCount;

    @GuardedBy("this")
    private final Multiset<Set<String>> inFlightServerIds = HashMultiset.create();

    @GuardedBy("this")
    private long bulkByteCount;

    @GuardedBy("this")
    private final AdaptiveLimit bulkLimit;

    private final RetryingCall.Policy retryPolicy;
    private final ThrottledAttempts throttledAttempts;
    private final AtomicReference<CompletableFuture<Long>> nextResponse =
            new AtomicReference<>(new CompletableFuture<>());
    private volatile long lastResponseNanos;

    ShardQueue(int totalRequestCount, long maxByteCount, LookupSource source, RetryingCall.Policy retryPolicy) {
        clock = retryPolicy.clock();
        lastResponseNanos = clock.getNanos();
        int minTotalCount =
                source.answersInTurn() ? Math.min(totalRequestCount, MIN_PIPELINE_DEPTH) : totalRequestCount;
        reservedRequestCount = source.isClustered() ? Math.ceilDiv(minTotalCount, 4) : 0;
        // A limit of 1 cannot be divided, so its reserved permit is additional.
        minRequestCount = Math.max(1, minTotalCount - reservedRequestCount);
        maxRequestCount = Math.max(1, totalRequestCount - reservedRequestCount);
        depth = new PipelineDepth(minRequestCount, maxRequestCount);
        this.maxByteCount = maxByteCount;
        this.retryPolicy = retryPolicy;
        bulkLimit = new AdaptiveLimit(minRequestCount, clock.getNanos());
        throttledAttempts = new ThrottledAttempts(clock, retryPolicy.random());
    }

    void submitRequest(StoreRequest request) {
        Entry entry = new Entry(request, clock.getNanos(), request.findServerIds());
        synchronized (this) {
            Queue<Entry> entries = switch (request.getPriority()) {
                case INTERACTIVE -> interactiveEntries;
                case MEDIUM -> mediumEntries;
                case BULK -> bulkEntries;
            };
            entries.add(entry);
        }
        startRequests();
    }

    /** Restarts the timeout of the queued requests, which counts only while the shard answers nothing. */
    void recordResponse(long sendNanos) {
        synchronized (this) {
            long nowNanos = clock.getNanos();
            bulkLimit.recordResponse(sendNanos, nowNanos, bulkRequestCount);
            depth.recordResponse(sendNanos, nowNanos);
        }
        lastResponseNanos = clock.getNanos();
        nextResponse.getAndSet(new CompletableFuture<>()).complete(lastResponseNanos);
        throttledAttempts.grantTurn();
    }

    /**
     * Runs a {@link RetryingCall} under the permit of a request. Its timeout restarts once, at the shard's next response, so
     * that it outlasts the backlog of an outage. Once it has been throttled, the timeout restarts at every response.
     */
    <T> CompletableFuture<T> startCall(
            boolean isInteractive,
            OutageTimer outageTimer,
            long startNanos,
            Function<Duration, CompletableFuture<T>> attempt) {
        CompletableFuture<Long> response = requireNonNull(nextResponse.get());
        Call<T> call = new Call<>(isInteractive, () -> response.getNow(startNanos), new AtomicBoolean(), attempt);
        return RetryingCall.start(
                retryPolicy, outageTimer, () -> getStartNanos(call), timeout -> runAttempt(call, timeout));
    }

    synchronized int getInFlightRequestCount() {
        return requestCount;
    }

    synchronized int getBulkLimit() {
        return (int) ((long) bulkLimit.getLimit() * depth.getDepth() / minRequestCount);
    }

    private <T> CompletableFuture<T> runAttempt(Call<T> call, Duration timeout) {
        long sendNanos = clock.getNanos();
        CompletableFuture<T> result = new CompletableFuture<>();
        sendAttempt(call, timeout, sendNanos, result);
        return result;
    }

    /** Completes {@code result} with the first outcome other than throttling, or with that once the shard makes no progress. */
    private <T> void sendAttempt(Call<T> call, Duration timeout, long sendNanos, CompletableFuture<T> result) {
        var _ = CompletableFuture.completedFuture(timeout)
                .thenCompose(call.attempt())
                .whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else if (ZaffreException.from(failure).getCode() == ErrorCode.BUSY) {
                        synchronized (this) {
                            bulkLimit.recordThrottling(sendNanos, clock.getNanos());
                        }
                        repeatAttempt(call, failure, result);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private <T> void repeatAttempt(Call<T> call, Throwable throttling, CompletableFuture<T> result) {
        call.isThrottled().set(true);
        LongSupplier deadlineNanos =
                () -> getStartNanos(call) + retryPolicy.timeout().toNanos();
        var _ = CompletableFuture.completedFuture(call.isInteractive())
                .thenCompose(isInteractive -> throttledAttempts.awaitTurn(isInteractive, deadlineNanos))
                .whenComplete((hasTurn, _) -> {
                    long nowNanos = clock.getNanos();
                    long remainingNanos = deadlineNanos.getAsLong() - nowNanos;
                    if (Boolean.TRUE.equals(hasTurn) && remainingNanos > 0) {
                        retryPolicy.retries().increment();
                        sendAttempt(call, Duration.ofNanos(remainingNanos), nowNanos, result);
                    } else {
                        result.completeExceptionally(throttling);
                    }
                });
    }

    private long getStartNanos(Call<?> call) {
        long startNanos = call.startNanos().getAsLong();
        return call.isThrottled().get() ? startNanos + Math.max(0, lastResponseNanos - startNanos) : startNanos;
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
        boolean isBulkLimited = isBulkLimited();
        Queue<Entry> nextBulkEntries =
                bulkEntries.isEmpty() || (mediumTurnCount < MEDIUM_TURNS_PER_BULK_TURN && !mediumEntries.isEmpty())
                        ? mediumEntries
                        : bulkEntries;
        boolean isBulkStarved = !nextBulkEntries.isEmpty() && !isBulkLimited && bulkRequestCount < depth.getDepth() / 4;
        boolean isBulk = interactiveEntries.isEmpty() || isBulkStarved;
        Queue<Entry> entries = isBulk ? nextBulkEntries : interactiveEntries;
        if (entries.isEmpty()) {
            return null;
        }
        long requestBytes = entries.element().request().estimateResponseBytes();
        double share = isBulk && !isBulkStarved ? BULK_SHARE : 1;
        boolean exceedsLimit =
                requestCount >= depth.getDepth() * share || byteCount + requestBytes > maxByteCount * share;
        if (requestCount > 0 && (exceedsLimit || (isBulk && isBulkLimited))) {
            return entries.element().serverIds().isEmpty() ? null : acquireExtraPermit();
        }
        return createPermit(entries.remove());
    }

    @GuardedBy("this")
    private boolean isBulkLimited() {
        return bulkRequestCount > 0
                && (bulkRequestCount >= getBulkLimit()
                        || bulkByteCount >= maxByteCount * bulkLimit.getFraction()
                        || !throttledAttempts.isEmpty());
    }

    /**
     * Requests for a failed server of a cluster may hold all other permits. A request may therefore take a reserved one if each request
     * in flight needs a server that it does not. Estimated bytes do not count here; the source limits the bytes that it has measured.
     */
    private synchronized @Nullable Permit acquireExtraPermit() {
        if (requestCount - maxRequestCount >= reservedRequestCount) {
            return null;
        }
        Iterator<Entry> entries =
                Iterators.concat(interactiveEntries.iterator(), mediumEntries.iterator(), bulkEntries.iterator());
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
        mediumTurnCount = switch (entry.request().getPriority()) {
            case INTERACTIVE -> mediumTurnCount;
            case MEDIUM -> mediumTurnCount + 1;
            case BULK -> 0;
        };
        bulkRequestCount += entry.request().isInteractive() ? 0 : 1;
        byteCount += requestBytes;
        bulkByteCount += entry.request().isInteractive() ? 0 : requestBytes;
        inFlightServerIds.add(entry.serverIds());
        return new Permit(entry, requestBytes);
    }

    private synchronized void releasePermit(Permit permit) {
        requestCount--;
        inFlightServerIds.remove(permit.entry().serverIds());
        bulkRequestCount -= permit.entry().request().isInteractive() ? 0 : 1;
        byteCount -= permit.byteCount();
        bulkByteCount -= permit.entry().request().isInteractive() ? 0 : permit.byteCount();
    }
}
