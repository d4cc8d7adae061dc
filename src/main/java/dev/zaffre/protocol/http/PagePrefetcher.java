package dev.zaffre.protocol.http;

import dev.zaffre.coordinator.admission.FairExecutor;
import dev.zaffre.coordinator.admission.FairQuota;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.spool.Page;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the next page of a client that fetches large pages of one size, while it reads the earlier ones.
 * A prefetched page is sent only for a request that the spool has validated, and rows never change once some have been
 * delivered. Thread-safe.
 */
final class PagePrefetcher {
    /** A client that takes longer for a page gains too little for the memory. */
    private static final Executor EXPIRY = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

    private static final long MIN_PART_VALUE_COUNT = 1 << 16;
    private static final int MAX_PART_COUNT = 8;
    private static final Page NO_PAGE = new Page(0, 0, false, false);

    private record PageStart(Query query, long offset) {}

    /** A request that a query's client is expected to send, or has just sent. */
    private static final class Prediction {
        final Page page;
        final String format;

        /** Completes when the page before has been handed to the socket. A request before that is a parallel one. */
        final CompletableFuture<?> previousSend;

        /** False after a failed prefetch, whose cause would probably waste the next too. */
        final boolean allowsPrefetch;

        @Nullable
        PrefetchedPage prefetched;

        Prediction(Page page, String format, CompletableFuture<?> previousSend, boolean allowsPrefetch) {
            this.page = page;
            this.format = format;
            this.previousSend = previousSend;
            this.allowsPrefetch = allowsPrefetch;
        }

        boolean matches(Request request) {
            return page.rowCount() == request.page().rowCount()
                    && !request.page().endOfResults()
                    && format.equals(request.format());
        }

        void discard() {
            if (prefetched != null) {
                prefetched.close();
            }
        }
    }

    /**
     * A fetch whose page is complete.
     *
     * @param format equal for requests whose {@code encoders} write the same bytes
     * @param sender sends the page from a source, and returns a future for the end of that
     */
    record Request(
            Query query,
            Page page,
            String format,
            Function<Page, PageEncoder> encoders,
            Function<ChunkSource, CompletableFuture<?>> sender) {
        ChunkSource createBody() {
            return new PageBody(query, page, encoders.apply(page));
        }
    }

    private final Map<PageStart, Prediction> predictions = new ConcurrentHashMap<>();
    private final AtomicInteger activeSendCount = new AtomicInteger();
    private final int cpuCount;
    private final FairExecutor executor;
    private final FairQuota quota;
    private final int maxPartCount;

    PagePrefetcher(FairExecutor executor, int cpuCount, FairQuota quota) {
        this.executor = executor;
        this.quota = quota;
        this.cpuCount = cpuCount;
        maxPartCount = Math.min(MAX_PART_COUNT, cpuCount);
    }

    void sendPage(Request request) {
        // Parallel requests arrive in any order. This entry matches none, and keeps the page from being predicted
        // again.
        Prediction received = new Prediction(NO_PAGE, "", CompletableFuture.completedFuture(null), false);
        PageStart start = new PageStart(request.query(), request.page().offset());
        Prediction prediction = predictions.put(start, received);
        scheduleExpiry(start, received);
        if (prediction == null || !prediction.matches(request)) {
            if (prediction != null) {
                prediction.discard();
            }
            sendAndPredict(request, request.createBody(), /* isWorthwhile= */ false, /* allowsPrefetch= */ true);
            return;
        }
        // Parallel fetches already use one thread each, so they gain only from further idle ones.
        boolean isWorthwhile = prediction.previousSend.isDone() || 2 * (activeSendCount.get() + 1) <= cpuCount;
        PrefetchedPage prefetched = prediction.prefetched;
        if (prefetched == null) {
            sendAndPredict(request, request.createBody(), isWorthwhile, prediction.allowsPrefetch);
            return;
        }
        var _ = prefetched.whenEncoded().whenComplete((_, failure) -> {
            if (failure != null) {
                prefetched.close();
            }
            sendAndPredict(request, failure == null ? prefetched : request.createBody(), isWorthwhile, failure == null);
        });
    }

    private void sendAndPredict(Request request, ChunkSource body, boolean isWorthwhile, boolean allowsPrefetch) {
        Query query = request.query();
        CompletableFuture<Boolean> send = new CompletableFuture<>();
        PageStart nextStart = new PageStart(query, request.page().getNextOffset());
        if (!request.page().endOfResults() && !predictions.containsKey(nextStart)) {
            Page nextPage =
                    new Page(request.page().getNextOffset(), request.page().rowCount(), false, false);
            Prediction next = new Prediction(nextPage, request.format(), send, allowsPrefetch);
            // The rest of the quota is for the pages that clients are waiting for.
            boolean hasMemory = quota.getReservedAmount() < quota.getCapacity() / 4;
            if (isWorthwhile && allowsPrefetch && hasMemory && query.getRowCount() > nextPage.getNextOffset()) {
                next.prefetched = prefetchPage(query, nextPage, request.encoders());
            }
            if (predictions.putIfAbsent(nextStart, next) == null) {
                scheduleExpiry(nextStart, next);
            } else {
                next.discard();
            }
        }
        var _ = request.sender().apply(body).whenComplete((_, _) -> send.complete(true));
        activeSendCount.incrementAndGet();
        var _ = send.thenRun(activeSendCount::decrementAndGet);
    }

    private PrefetchedPage prefetchPage(Query query, Page page, Function<Page, PageEncoder> encoders) {
        long valueCount = page.rowCount() * query.getColumns().size();
        return new PrefetchedPage(
                query,
                page,
                () -> encoders.apply(page),
                Math.clamp(Math.min(page.rowCount(), valueCount / MIN_PART_VALUE_COUNT), 1, maxPartCount),
                executor.bindOwner(query.getResourceOwner(), 1),
                quota.openReservation(query.getResourceOwner(), /* isInteractive= */ false));
    }

    private void scheduleExpiry(PageStart start, Prediction prediction) {
        EXPIRY.execute(() -> {
            if (predictions.remove(start, prediction)) {
                prediction.discard();
            }
        });
    }
}
