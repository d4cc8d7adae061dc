package dev.zaffre.bench.audit;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.check.Oracle;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.history.Request.Rows;
import dev.zaffre.bench.history.Request.Status;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.QueryStatus.State;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks promises 1 and 2: the rows, the size and the end flag of every page. */
record RowCheck(Oracle oracle) {
    /** Returns the first violation of each promise. */
    Stream<Violation> findViolations(QueryTrace trace) {
        List<Request> pages = trace.streamPages().toList();
        WorkloadQuery query = trace.query();
        if (pages.isEmpty()) {
            return Stream.empty();
        }
        Optional<Violation> wrongPage = findWrongPage(trace, pages);
        if (query == null) {
            return wrongPage.stream();
        }
        long[] expectedHashes = oracle.computeRowHashes(query);
        return Stream.concat(
                wrongPage.or(() -> findWrongEnd(trace, pages, expectedHashes.length)).stream(),
                findWrongRows(trace, pages, expectedHashes, query.kind().isOrdered()).stream());
    }

    /** Finds a page that contradicts its request, an earlier fetch of the same page, or the status. */
    private static Optional<Violation> findWrongPage(QueryTrace trace, List<Request> pages) {
        @Nullable Request previous = null;
        for (Request request : pages) {
            Rows page = (Rows) request.response();
            long minimumRowCount = page.isEnd() ? Math.min(1, request.offset()) : request.limit();
            if (page.rowCount() != page.digest().rowCount()
                    || page.rowCount() < minimumRowCount
                    || page.rowCount() > request.limit()) {
                return Optional.of(Violation.of(Guarantee.EXACT_PAGES, trace, request, "Wrong page size"));
            }
            if (previous != null
                    && previous.offset() == request.offset()
                    && previous.limit() == request.limit()
                    && !previous.response().equals(page)) {
                return Optional.of(
                        Violation.of(Guarantee.EXACT_PAGES, trace, request, "A repeated fetch returned other rows"));
            }
            previous = request;
        }
        return trace.requests().stream()
                .filter(request -> request.response() instanceof Status status && status.state() == State.SPOOLED)
                .findFirst()
                .flatMap(request -> findWrongEnd(trace, pages, ((Status) request.response()).rowCount()));
    }

    private static Optional<Violation> findWrongEnd(QueryTrace trace, List<Request> pages, long resultRowCount) {
        return pages.stream()
                .filter(request -> request.response() instanceof Rows page
                        && page.isEnd() != (request.offset() + page.rowCount() >= resultRowCount))
                .findFirst()
                .map(request -> Violation.of(
                        Guarantee.EXACT_PAGES,
                        trace,
                        request,
                        "Wrong end flag for a result of " + resultRowCount + " rows"));
    }

    /** Compares each page of an ordered result, and the sum of the pages of any complete result. */
    private static Optional<Violation> findWrongRows(
            QueryTrace trace, List<Request> pages, long[] expectedHashes, boolean isOrdered) {
        Digest sum = Digest.EMPTY;
        for (Request request : pages) {
            Rows page = (Rows) request.response();
            if (request.offset() == sum.rowCount()) {
                sum = sum.add(page.digest());
            }
            long end = request.offset() + page.digest().rowCount();
            boolean isWrong = end > expectedHashes.length
                    || (isOrdered && !page.digest().equals(digestRange(expectedHashes, request.offset(), end)))
                    || (page.isEnd()
                            && !sum.equals(Digest.ofRows(expectedHashes, expectedHashes.length, 0, isOrdered)));
            if (isWrong) {
                String reason = "The rows differ from the oracle's " + expectedHashes.length + " rows";
                return Optional.of(Violation.of(Guarantee.EXACT_ROWS, trace, request, reason));
            }
        }
        return Optional.empty();
    }

    private static Digest digestRange(long[] rowHashes, long start, long end) {
        long[] range = Arrays.copyOfRange(rowHashes, (int) start, (int) end);
        return Digest.ofRows(range, range.length, start, /* isOrdered= */ true);
    }
}
