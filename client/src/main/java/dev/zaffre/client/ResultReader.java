package dev.zaffre.client;

import static java.util.Objects.requireNonNull;

import com.google.common.io.CountingInputStream;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Reads a whole result in order. After the first page, it fetches and decodes several pages at once, so its memory
 * depends on the page size only. One thread reads, and any thread may close it.
 */
public final class ResultReader<T> implements AutoCloseable {
    private static final Executor EXECUTOR = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("zaffre-fetch-", 0)
            .daemon()
            .inheritInheritableThreadLocals(false)
            .factory());

    private static final int PARALLELISM = 4;
    private static final int MAX_SUBMISSION_COUNT = 3;
    private static final long FIRST_PAGE_ROW_COUNT = 1000;
    private static final long TARGET_PAGE_BYTES = 1 << 20;
    /** Bounds a page whose rows are much wider than the earlier ones. */
    private static final long MAX_PAGE_ROW_COUNT = 100_000;

    private record Measured<T>(T content, long byteCount) {}

    private record PendingFetch<T>(FetchRequest request, Future<Page<Measured<T>>> page) {}

    private final ZaffreClient client;
    private final QueryRequest request;
    private final PageDecoder<Measured<T>> decoder;
    /** Fetches past the end of the result fail, but their outcome is never read. */
    private final Deque<PendingFetch<T>> pendingFetches = new ArrayDeque<>();

    private volatile Query query;
    private volatile boolean isClosed;
    private volatile long readRowCount;
    private int submissionCount = 1;
    private long pageRowCount;
    private boolean adaptsPageSize;
    private int parallelism = PARALLELISM;
    private volatile boolean isAtEnd;

    ResultReader(ZaffreClient client, QueryRequest request, PageDecoder<T> decoder, OptionalLong pageRowCount)
            throws IOException {
        this.client = client;
        this.request = new QueryRequest(
                request.sql(), request.parameters(), true, null, request.settings(), request.durable());
        this.decoder = new MeasuringDecoder<>(decoder);
        this.pageRowCount = pageRowCount.orElse(FIRST_PAGE_ROW_COUNT);
        adaptsPageSize = pageRowCount.isEmpty();
        query = client.submit(this.request);
    }

    /** Returns the query, for its columns and status. It can be replaced until the first page has been read. */
    public Query getQuery() {
        return query;
    }

    public long getReadRowCount() {
        return readRowCount;
    }

    /** Every result has a first page, also an empty one. */
    public boolean hasNextPage() {
        return !isAtEnd;
    }

    /** Waits for the next page. A query that is lost before its first page is submitted again, unless it may write. */
    public Page<T> readPage() throws IOException {
        if (isAtEnd) {
            throw new IllegalStateException("The last page has been read");
        }
        while (true) {
            // Only the coordinator knows whether the cancellation of a write has preceded its commit.
            if (isClosed && request.canRepeat()) {
                query.close();
                throw new ZaffreException(ErrorCode.CANCELLED, "The query was cancelled by its client");
            }
            startFetches();
            try {
                return acceptPage(pendingFetches.element().page().get());
            } catch (ExecutionException e) {
                pendingFetches.clear();
                recoverOrThrow(requireNonNull(e.getCause()));
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for a page");
            }
        }
    }

    /** Cancels the query and frees its spool. A waiting {@link #readPage} throws CANCELLED, or COMMIT_UNKNOWN for a write. */
    @Override
    public void close() throws IOException {
        isClosed = true;
        query.close();
    }

    private void startFetches() {
        while (pendingFetches.size() < (readRowCount == 0 ? 1 : parallelism)) {
            PendingFetch<T> last = pendingFetches.peekLast();
            long offset = last == null
                    ? readRowCount
                    : last.request().offset() + last.request().limit();
            FetchRequest fetch = new FetchRequest(offset, pageRowCount, readRowCount, FetchRequest.MAXIMUM_WAIT);
            Query fetchedQuery = query;
            FutureTask<Page<Measured<T>>> page = new FutureTask<>(() -> fetchedQuery.fetchPage(fetch, decoder));
            pendingFetches.add(new PendingFetch<>(fetch, page));
            EXECUTOR.execute(page);
        }
    }

    private Page<T> acceptPage(Page<Measured<T>> page) {
        readRowCount = pendingFetches.remove().request().offset() + page.rowCount();
        isAtEnd = page.isEndOfResults();
        if (adaptsPageSize) {
            long byteCount = Math.max(1, page.content().byteCount());
            pageRowCount = Math.clamp(TARGET_PAGE_BYTES * page.rowCount() / byteCount, 1, MAX_PAGE_ROW_COUNT);
        }
        return new Page<>(page.rowCount(), isAtEnd, page.content().content());
    }

    private void recoverOrThrow(Throwable failure) throws IOException {
        if (hasCode(failure, ErrorCode.PAGE_TOO_LARGE) && (parallelism > 1 || pageRowCount > 1)) {
            // The spool is small or full, and parallel fetches make it retain several pages.
            parallelism = 1;
            adaptsPageSize = false;
            pageRowCount = Math.max(1, pageRowCount / 4);
        } else if (request.canRepeat()
                && readRowCount == 0
                && !isClosed
                && submissionCount < MAX_SUBMISSION_COUNT
                && isLoss(failure)) {
            submissionCount++;
            abandonQuery(query);
            query = client.submit(request);
        } else if (failure instanceof IOException cause) {
            throw cause;
        } else {
            throw ZaffreException.from(failure);
        }
    }

    /** Returns whether the query's coordinator is unreachable or has restarted, or its workers were lost. */
    private static boolean isLoss(Throwable failure) {
        return failure instanceof IOException
                || hasCode(failure, ErrorCode.QUERY_NOT_FOUND)
                || hasCode(failure, ErrorCode.WORKER_LOST);
    }

    private static boolean hasCode(Throwable failure, ErrorCode code) {
        return failure instanceof ZaffreException error && error.getCode() == code;
    }

    /** Deletes a query in the background, since its coordinator may not answer. Otherwise the query expires. */
    private static void abandonQuery(Query lostQuery) {
        EXECUTOR.execute(new FutureTask<>(() -> {
            lostQuery.close();
            return lostQuery;
        }));
    }

    private record MeasuringDecoder<T>(PageDecoder<T> decoder) implements PageDecoder<Measured<T>> {
        @Override
        public PageFormat getFormat() {
            return decoder.getFormat();
        }

        @Override
        public Measured<T> decode(InputStream body) throws IOException {
            CountingInputStream countedBody = new CountingInputStream(body);
            T content = decoder.decode(countedBody);
            return new Measured<>(content, countedBody.getCount());
        }
    }
}
