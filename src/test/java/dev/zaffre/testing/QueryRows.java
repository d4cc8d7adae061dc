package dev.zaffre.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.Page;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Reads results through the HTTP API, each row as its JSON text. */
public final class QueryRows {
    private static final int PAGE_SIZE = 5_000;

    private QueryRows() {}

    public static List<String> fetchAll(ZaffreClient client, String sql) throws IOException {
        try (Query query = client.submit(QueryRequest.of(sql))) {
            List<String> rows = new ArrayList<>();
            appendRemainingPages(query, rows);
            return rows;
        }
    }

    /** Returns the only value of a result, an integer. */
    public static long fetchCount(ZaffreClient client, String sql) throws IOException {
        String row = fetchAll(client, sql).getFirst();
        return Long.parseLong(row, 1, row.length() - 1, 10);
    }

    public static QueryStatus fetchStatus(Query query) {
        try {
            return query.fetchStatus();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void waitUntilSpooled(Query query) {
        Polling.waitUntil("the query is spooled", () -> fetchStatus(query).state() == QueryStatus.State.SPOOLED);
    }

    public static void assertFailure(ErrorCode expectedCode, ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(expectedCode));
    }

    /** Runs each client on its own thread, and returns their results. */
    public static <T> List<T> runConcurrently(List<Callable<T>> clients)
            throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<T> future : executor.invokeAll(clients, 5, TimeUnit.MINUTES)) {
                results.add(future.get());
            }
        }
        return results;
    }

    /** Appends the page that follows {@code rows}, and returns its end flag. */
    public static boolean appendPage(Query query, List<String> rows, int limit) throws IOException {
        Page<JsonNode> page = query.fetchPage(FetchRequest.of(rows.size(), limit), new JsonRowsDecoder());
        page.content().forEach(row -> rows.add(row.toString()));
        return page.isEndOfResults();
    }

    public static void appendRemainingPages(Query query, List<String> rows) throws IOException {
        boolean isEnd = false;
        while (!isEnd) {
            isEnd = appendPage(query, rows, PAGE_SIZE);
        }
    }
}
