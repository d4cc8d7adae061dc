package dev.zaffre.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.bench.check.Answer;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.load.ReadPlan.Ending;
import dev.zaffre.bench.workload.RetailQuery;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SpanEvent;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Times one query of a benchmark, and checks its pages as they arrive. */
final class QueryRun implements ClientRun<QueryRecord> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

    private final Submission submission;
    private final ReadPlan plan;
    private final Deadline arrival;
    private final Deadline deadline;

    private @Nullable Query query;
    private Outcome outcome = Outcome.CLOSED;
    private String errorMessage = "";
    private Digest digest = Digest.EMPTY;
    private long endNanos;
    private double submissionMillis;
    private double firstPageMillis = Double.NaN;
    private double spooledMillis = Double.NaN;
    private double lastRowMillis = Double.NaN;
    private double releaseMillis = Double.NaN;

    QueryRun(Submission submission, ReadPlan plan, Deadline arrival, Deadline deadline) {
        this.submission = submission;
        this.plan = plan;
        this.arrival = arrival;
        this.deadline = deadline;
    }

    @Override
    public Outcome read(ZaffreClient client) throws InterruptedException {
        return read(client, _ -> {});
    }

    Outcome read(ZaffreClient client, FetchPrecondition precondition) throws InterruptedException {
        submissionMillis = arrival.getElapsedMillis();
        try {
            query = client.submit(plan.createRequest(submission));
            if (plan.ending() != Ending.SUBMISSION) {
                precondition.waitUntilSatisfied(query);
                readPages(query);
            }
        } catch (IOException | RuntimeException e) {
            recordFailure(e);
        }
        endNanos = System.nanoTime();
        return outcome;
    }

    @Override
    public void markUnsent() {
        outcome = Outcome.UNSENT;
        errorMessage = Failure.UNSENT + ": " + Failure.UNSENT_QUERY.message();
        endNanos = System.nanoTime();
    }

    /** Collects the server's timings and deletes the query. This is not part of any measured time. */
    @Override
    public QueryRecord close() throws InterruptedException {
        try (Query closedQuery = query) {
            if (closedQuery != null && plan.ending() != Ending.SUBMISSION && !hasFailed()) {
                readFinalStatus(closedQuery);
            }
        } catch (ConnectException _) {
            // The client has its rows. Its coordinator is restarting, and the query expires there.
        } catch (IOException | RuntimeException e) {
            recordFailure(e);
        }
        recordSpans();
        RetailQuery checkedQuery = submission.checkedQuery();
        return new QueryRecord(
                submission.className(),
                submission.queryName(),
                submission.sql(),
                outcome,
                errorMessage,
                arrival.nanos(),
                endNanos,
                firstPageMillis,
                spooledMillis,
                lastRowMillis,
                releaseMillis,
                digest.rowCount(),
                checkedQuery == null ? null : new Answer(checkedQuery, digest, !Double.isNaN(lastRowMillis)));
    }

    private void recordSpans() {
        String id = query == null ? "" : query.getId();
        long startNanos = arrival.nanos();
        SpanEvent.recordSpan(submission.queryName(), id, startNanos, endNanos, outcome::name);
        SpanEvent.recordSpan("client delay", id, startNanos, startNanos + (long) (submissionMillis * 1e6));
        if (!Double.isNaN(firstPageMillis)) {
            SpanEvent.recordSpan("first page", id, startNanos, startNanos + (long) (firstPageMillis * 1e6));
        }
    }

    private void readPages(Query query) throws IOException, InterruptedException {
        PageReader reader = new PageReader(query, plan, submission.getDigestMode(), deadline);
        while (reader.readPage()) {
            digest = reader.getDigest();
            if (Double.isNaN(firstPageMillis)) {
                firstPageMillis = arrival.getElapsedMillis();
            }
            if (reader.isAtEnd()) {
                lastRowMillis = arrival.getElapsedMillis();
                outcome = Outcome.COMPLETED;
                return;
            }
            Deadline nextFetch = Deadline.after(plan.pagePause()).limitTo(deadline);
            if (plan.ending() == Ending.SPOOLED && waitUntilFinished(query, nextFetch)) {
                return;
            }
            nextFetch.sleepUntilPassed();
        }
        if (plan.ending() != Ending.DEADLINE) {
            throw new ZaffreException(ErrorCode.QUERY_TIMEOUT, "The client's timeout passed");
        }
        if (Double.isNaN(firstPageMillis)) {
            // A lower bound. Without it, a starved query would be absent from the first-page times.
            firstPageMillis = arrival.getElapsedMillis();
        }
    }

    /** Returns whether the query stopped running before {@code limit}. */
    private static boolean waitUntilFinished(Query query, Deadline limit) throws IOException, InterruptedException {
        while (query.fetchStatus().isRunning()) {
            if (limit.hasPassed()) {
                return false;
            }
            Deadline.after(POLL_INTERVAL).limitTo(limit).sleepUntilPassed();
        }
        return true;
    }

    private void readFinalStatus(Query query) throws IOException, InterruptedException {
        Deadline releaseDeadline = Deadline.after(RELEASE_TIMEOUT);
        QueryStatus status = query.fetchStatus();
        // A pause that is much longer than the query would let the cores go cold before the next serial query.
        Duration delay = Duration.ofNanos(Math.min(POLL_INTERVAL.toNanos(), (endNanos - arrival.nanos()) / 2));
        while (isAwaitingRelease(status) && !releaseDeadline.hasPassed()) {
            Deadline.after(delay).limitTo(releaseDeadline).sleepUntilPassed();
            delay = delay.multipliedBy(2);
            status = query.fetchStatus();
        }
        if (status.state() == QueryStatus.State.SPOOLED) {
            JsonNode statistics = status.statistics();
            double spooledAfterMillis = statistics.path("spooled_after_ms").asDouble(Double.NaN);
            spooledMillis = submissionMillis + spooledAfterMillis;
            releaseMillis =
                    statistics.path("released_after_ms").asDouble(Double.POSITIVE_INFINITY) - spooledAfterMillis;
        } else if (status.state() == QueryStatus.State.FAILED) {
            outcome = Outcome.FAILED;
            errorMessage = status.error().path("code").asText() + ": "
                    + status.error().path("message").asText();
        }
        if (outcome == Outcome.COMPLETED && status.rowCount() != digest.rowCount()) {
            throw new PageReader.WrongPageException(
                    "The pages have " + digest.rowCount() + " rows, but the status has " + status.rowCount());
        }
    }

    private static boolean isAwaitingRelease(QueryStatus status) {
        return status.state() == QueryStatus.State.SPOOLED
                && !status.statistics().hasNonNull("released_after_ms");
    }

    private boolean hasFailed() {
        return outcome != Outcome.COMPLETED && outcome != Outcome.CLOSED;
    }

    /** Keeps the first failure only. */
    private void recordFailure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            recordFailure(failure.getCause());
        } else if (!hasFailed()) {
            ZaffreException error = ZaffreException.from(failure);
            boolean isRefusal = error.getCode() == ErrorCode.BUSY && query == null;
            outcome = switch (failure) {
                case PageReader.WrongPageException _ -> Outcome.WRONG;
                default -> isRefusal ? Outcome.REFUSED : Outcome.FAILED;
            };
            errorMessage = failure instanceof ZaffreException
                    ? error.getCode() + ": " + error.getMessage()
                    : failure.toString();
        }
    }
}
