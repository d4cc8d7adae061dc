package dev.zaffre.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.zaffre.bench.workload.ChangeStatements.Statement;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.Page;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** The outcome of a statement whose result is one integer, with {@code refusalCount} attempts that had no effect before it. */
record StatementRun(Statement statement, Outcome outcome, String errorMessage, int refusalCount, Deadline end) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int MAX_RECORDED_SQL_LENGTH = 300;

    /** Repeats {@code statement} after BUSY and WRITE_CONFLICT until {@code deadline}, as a writer must. */
    static StatementRun runStatement(ZaffreClient client, Statement statement, Deadline deadline)
            throws InterruptedException {
        for (int refusalCount = 0; ; refusalCount++) {
            try (Query query = client.submit(QueryRequest.withFirstPage(statement.sql(), 1))) {
                long value = fetchValue(query, deadline);
                Long expectedValue = statement.expectedValue();
                return expectedValue == null || expectedValue == value
                        ? new StatementRun(statement, Outcome.COMPLETED, "", refusalCount, Deadline.now())
                        : new StatementRun(
                                statement,
                                Outcome.WRONG,
                                "The result is " + value + ", expected " + expectedValue,
                                refusalCount,
                                Deadline.now());
            } catch (IOException | RuntimeException e) {
                ZaffreException error = ZaffreException.from(e);
                boolean hadNoEffect = error.getCode() == ErrorCode.BUSY || error.getCode() == ErrorCode.WRITE_CONFLICT;
                if (!hadNoEffect || deadline.hasPassed()) {
                    ErrorCode code = hadNoEffect ? ErrorCode.QUERY_TIMEOUT : error.getCode();
                    return new StatementRun(
                            statement, Outcome.FAILED, code + ": " + error.getMessage(), refusalCount, Deadline.now());
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** Returns a record whose times count from {@code arrival}, and whose time to SPOOLED is that from {@code submission}. */
    QueryRecord createRecord(String className, Deadline arrival, Deadline submission, long rowCount) {
        double millis = (end.nanos() - arrival.nanos()) / 1e6;
        return new QueryRecord(
                className,
                className,
                Ascii.truncate(statement.sql(), MAX_RECORDED_SQL_LENGTH, "..."),
                outcome,
                errorMessage,
                arrival.nanos(),
                end.nanos(),
                millis,
                (end.nanos() - submission.nanos()) / 1e6,
                millis,
                Double.NaN,
                rowCount,
                null);
    }

    private static long fetchValue(Query query, Deadline deadline) throws IOException {
        Optional<Page<JsonNode>> page;
        do {
            Duration wait =
                    deadline.limitTo(Deadline.after(FetchRequest.MAXIMUM_WAIT)).getRemaining();
            page = query.tryFetchPage(new FetchRequest(0, 1, 0, wait), new JsonRowsDecoder());
        } while (page.isEmpty() && !deadline.hasPassed());
        return page.orElseThrow(() -> new ZaffreException(ErrorCode.QUERY_TIMEOUT, "The client's timeout passed"))
                .content()
                .path(0)
                .path(0)
                .asLong();
    }
}
