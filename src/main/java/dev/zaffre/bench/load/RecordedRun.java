package dev.zaffre.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.history.Request.Accepted;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.history.Request.NotReady;
import dev.zaffre.bench.history.Request.Operation;
import dev.zaffre.bench.history.Request.Response;
import dev.zaffre.bench.history.Request.Rows;
import dev.zaffre.bench.history.Request.Status;
import dev.zaffre.bench.load.QuerySession.Admission;
import dev.zaffre.bench.load.ReadPlan.Ending;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.QueryStatus.State;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records the requests of one query, and judges none of them. So that a checker can, it goes beyond its plan: it polls
 * the status until SPOOLED, repeats some fetches, waits up to {@code timeout} for a page even after the deadline, and
 * then reads the rest of an export without pauses. A Flight SQL stream can neither repeat a page nor change its size.
 */
final class RecordedRun implements ClientRun<QueryTrace> {
    private static final int PAGES_PER_REPEATED_FETCH = 8;
    private static final Duration RELEASE_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int RELEASE_POLL_LIMIT = 6;

    private final QuerySession session;
    private final Submission submission;
    private final Deadline arrival;
    private final Deadline deadline;
    private final Duration timeout;
    private final List<Request> requests = new ArrayList<>();

    private ReadPlan plan;
    private long limit;
    private @Nullable Admission admission;

    private interface Call {
        Response send() throws IOException;
    }

    RecordedRun(
            QuerySession session,
            Submission submission,
            ReadPlan plan,
            Deadline arrival,
            Deadline deadline,
            Duration timeout) {
        this.session = session;
        this.submission = submission;
        this.plan = plan;
        this.arrival = arrival;
        this.deadline = deadline;
        this.timeout = timeout;
        limit = plan.pageSize();
    }

    @Override
    public Outcome read(ZaffreClient client) throws InterruptedException {
        Response response = submitQuery();
        if (admission == null) {
            return hasError(response, ErrorCode.BUSY) ? Outcome.REFUSED : Outcome.FAILED;
        }
        return plan.ending() == Ending.SUBMISSION ? Outcome.CLOSED : readPages();
    }

    @Override
    public void markUnsent() {
        sendRequest(Operation.SUBMIT, 0, 0, () -> Failure.UNSENT_QUERY);
    }

    /** Like {@link #read}, for a result of one page whose values the caller needs. */
    void readValues(Consumer<List<List<String>>> rowConsumer) {
        if (submitQuery() instanceof Accepted) {
            awaitPage(
                    0,
                    () -> session.fetchValues(limit)
                            .<Response>map(rows -> {
                                rowConsumer.accept(rows);
                                return new Rows(rows.size(), true, new Digest(rows.size(), 0));
                            })
                            .orElseGet(NotReady::new));
        }
    }

    @Override
    public QueryTrace close() throws InterruptedException {
        if (admission != null) {
            for (int poll = 0; poll < RELEASE_POLL_LIMIT && isAwaitingRelease(fetchStatus()); poll++) {
                Thread.sleep(RELEASE_POLL_INTERVAL);
            }
            sendRequest(Operation.DELETE, 0, 0, () -> {
                session.deleteQuery();
                return new Accepted();
            });
        }
        return new QueryTrace(
                submission.className(),
                session.getProtocol(),
                (WorkloadQuery) submission.checkedQuery(),
                HistoryClock.toMillis(arrival.nanos()),
                admission == null ? null : admission.coordinatorUrl(),
                admission == null ? null : admission.queryId(),
                requests);
    }

    private Response submitQuery() {
        return sendRequest(Operation.SUBMIT, 0, 0, () -> {
            admission = session.submitQuery(plan);
            return new Accepted();
        });
    }

    private Outcome readPages() throws InterruptedException {
        boolean isSpooled = false;
        long offset = 0;
        for (int pageCount = 1; awaitPage(offset) instanceof Rows page; pageCount++) {
            if (page.isEnd() || page.rowCount() == 0) {
                return Outcome.COMPLETED;
            }
            isSpooled = isSpooled || (fetchStatus() instanceof Status status && status.state() == State.SPOOLED);
            Deadline.after(plan.pagePause()).limitTo(deadline).sleepUntilPassed();
            if (!isStream() && pageCount % PAGES_PER_REPEATED_FETCH == 1 && !(awaitPage(offset) instanceof Rows)) {
                break;
            }
            offset += page.rowCount();
            if (deadline.hasPassed() && !plan.equals(ReadPlan.FAST_EXPORT)) {
                WorkloadQuery checkedQuery = (WorkloadQuery) submission.checkedQuery();
                if (checkedQuery == null || !checkedQuery.kind().isExport()) {
                    return Outcome.CLOSED;
                }
                plan = ReadPlan.FAST_EXPORT;
                limit = isStream() ? limit : plan.pageSize();
            }
        }
        return Outcome.FAILED;
    }

    private Response awaitPage(long offset) {
        return awaitPage(offset, () -> session.fetchPage(plan, offset, limit));
    }

    /** Fetches until the page or an error arrives or the timeout passes. It halves a limit that is too large. */
    private Response awaitPage(long offset, Call fetch) {
        Deadline pageDeadline = Deadline.after(timeout);
        while (true) {
            Response response = sendRequest(Operation.FETCH, offset, limit, fetch);
            if (hasError(response, ErrorCode.PAGE_TOO_LARGE) && limit > 1 && !isStream()) {
                limit /= 2;
            } else if (!(response instanceof NotReady) || pageDeadline.hasPassed()) {
                return response;
            }
        }
    }

    private Response fetchStatus() {
        return sendRequest(Operation.STATUS, 0, 0, () -> {
            QueryStatus status = session.fetchStatus();
            if (status.state() == State.FAILED) {
                return new Failure(
                        status.error().path("code").asText(),
                        status.error().path("message").asText());
            }
            JsonNode statistics = status.statistics();
            return new Status(
                    status.state(),
                    status.rowCount(),
                    statistics.path("retry_count").asInt(),
                    readMillis(statistics.path("spooled_after_ms")),
                    readMillis(statistics.path("released_after_ms")));
        });
    }

    private Response sendRequest(Operation operation, long offset, long rowLimit, Call call) {
        long startMs = HistoryClock.getMillis();
        Response response;
        try {
            response = call.send();
        } catch (IOException | RuntimeException e) {
            response = Failure.of(e);
        }
        requests.add(new Request(operation, offset, rowLimit, Interval.since(startMs), response));
        return response;
    }

    private boolean isStream() {
        return session.getProtocol() == Protocol.FLIGHT;
    }

    private static boolean isAwaitingRelease(Response response) {
        return response instanceof Status status && status.state() == State.SPOOLED && status.releasedAfterMs() == null;
    }

    private static boolean hasError(Response response, ErrorCode code) {
        return response instanceof Failure failure && failure.code().equals(code.name());
    }

    private static @Nullable Long readMillis(JsonNode value) {
        return value.isNumber() ? (long) Math.ceil(value.asDouble()) : null;
    }
}
