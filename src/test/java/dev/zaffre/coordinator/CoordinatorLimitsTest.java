package dev.zaffre.coordinator;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No statement takes an unbounded part of a coordinator's heap or threads. */
class CoordinatorLimitsTest {
    private static TestCluster cluster;
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) {
        DuckDb.writeParquet(
                dataDirectory.resolve("notes/a.parquet"),
                "SELECT range AS id, 'note ' || range AS note FROM range(1000)");
        cluster = TestCluster.start(
                dataDirectory,
                stateDirectory,
                1,
                List.of(),
                Map.of(
                        "sort.strategy",
                        "range",
                        "exchange.rows_per_task",
                        "100",
                        "query.heap_limit",
                        "64MB",
                        "coordinator.running_small_queries",
                        "1",
                        "coordinator.running_large_queries",
                        "1"));
        client = cluster.createClient();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void foldedConstantsAreChargedDuringPlanning() throws IOException {
        assertPlanningExceedsLimit(QueryRequest.of("SELECT " + repeatText("repeat('x', 1000000 + %d)", 20, ", ")));

        assertThat(QueryRows.fetchCount(client, "SELECT length(repeat('x', 1000000))"))
                .isEqualTo(1_000_000);
        waitUntil(
                "the heap is released",
                () -> cluster.readMetric(TestCluster.COORDINATOR, "zaffre_query_heap_bytes") == 0);
    }

    @Test
    void copiesOfWithQueryAreChargedDuringPlanning() {
        assertPlanningExceedsLimit(QueryRequest.of("WITH chosen AS (SELECT id FROM notes WHERE id IN (%s)) %s"
                .formatted(repeatText("%d", 10_000, ","), repeatText("SELECT %d FROM chosen", 100, " UNION ALL "))));
    }

    @Test
    void explainedParametersAreChargedDuringPlanning() {
        assertPlanningExceedsLimit(createParameterRequest("EXPLAIN SELECT", 20));
    }

    @Test
    void timeFormatsAreChargedDuringPlanning() {
        assertPlanningExceedsLimit(
                QueryRequest.of("SELECT to_char(DATE '2026-01-01' + id::int, repeat('-', 200000)) FROM notes"));
        assertPlanningExceedsLimit(QueryRequest.of("SELECT to_date(note, repeat('-', 200000)) FROM notes"));
    }

    @Test
    void planWhoseEncodingExceedsHeapIsRefused() {
        QueryRows.assertFailure(
                ErrorCode.MEMORY_LIMIT_EXCEEDED, () -> client.submit(createParameterRequest("SELECT", 2_000)));
    }

    @Test
    void cachedPlanIsMeasuredAgain() {
        String sql = "SELECT strpos(repeat('x', 5000000), note) FROM notes";
        for (int index = 0; index < 4; index++) {
            QueryRows.assertFailure(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    () -> client.submit(QueryRequest.of(sql)).close());
        }
    }

    @Test
    @Timeout(50) // Below the timeout of planning, which would also stop it.
    void disconnectionStopsConstantFolding() throws IOException {
        String body = "{\"sql\": \"SELECT length(regexp_replace(repeat('a', 200000), '.*z|.', 'x', 'g'))\"}";
        URI url = URI.create(cluster.getUrl());
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            String request = "POST /v1/queries HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length()
                    + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(UTF_8));
            waitUntil("the folding starts", () -> countThreadsIn("ConstantFolder") > 0);
        }

        waitUntil("the folding stops", () -> countThreadsIn("ConstantFolder") == 0);
    }

    @Test
    void waitingSubqueriesHaveNoThread() throws IOException {
        String sql = "SELECT "
                + repeatText(
                        "(SELECT max(regexp_replace(repeat(note, 1000 + %d), '.*z|.', 'x', 'g')) FROM notes)",
                        50, ", ");
        try (Closer queries = Closer.create()) {
            for (int index = 0; index < 10; index++) {
                Query query = client.submit(QueryRequest.of(sql));
                queries.register(query::close);
                waitUntil("the query runs", () -> isRunning(query));
            }
            waitUntil("a subquery is being computed", () -> countThreadsIn("RegexReplaceKernel") > 0);

            // Threads that start subqueries contend briefly for locks. One that waits for a subquery is in both
            // samples.
            for (int sample = 0; sample < 10; sample++) {
                Set<Thread> threads = new HashSet<>(listThreadsWaitingIn("dev.zaffre.coordinator.stage."));
                LockSupport.parkNanos(100_000_000);
                threads.retainAll(listThreadsWaitingIn("dev.zaffre.coordinator.stage."));
                assertThat(threads).hasSizeLessThan(10);
            }
        }

        assertThat(QueryRows.fetchCount(
                        client, "SELECT (SELECT count(*) FROM notes WHERE id < (SELECT max(id) FROM notes))"))
                .isEqualTo(999);
    }

    @Test
    void rangeSortOrdersKeysLongerThanTheirSamples() throws IOException {
        String sql = "SELECT id FROM notes ORDER BY id / 100 || repeat('é', 300) || (1000 + id), -id";

        assertThat(QueryRows.fetchAll(client, sql))
                .isEqualTo(IntStream.range(0, 1000).mapToObj("[%d]"::formatted).toList());
    }

    private static QueryRequest createParameterRequest(String prefix, int referenceCount) {
        return QueryRequest.of(
                prefix + repeatText(" strpos($1, note) + %d", referenceCount, ",") + " FROM notes",
                "x".repeat(2_000_000));
    }

    private static void assertPlanningExceedsLimit(QueryRequest request) {
        assertThatThrownBy(() -> client.submit(request))
                .hasFieldOrPropertyWithValue("code", ErrorCode.MEMORY_LIMIT_EXCEEDED)
                .hasMessageContaining(
                        "Planning the statement needs more than 32.0MB, which is half of query.heap_limit");
    }

    private static String repeatText(String format, int count, String separator) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    private static boolean isRunning(Query query) {
        try {
            return query.fetchStatus().state().toString().equals("RUNNING");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Thread> listThreadsWaitingIn(String packagePrefix) {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getState() != Thread.State.RUNNABLE
                        && Stream.of(thread.getValue())
                                .anyMatch(frame -> frame.getClassName().startsWith(packagePrefix)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Counts the threads whose stack has frames of all of {@code classNames}. */
    private static long countThreadsIn(String... classNames) {
        return Thread.getAllStackTraces().values().stream()
                .filter(frames -> Stream.of(classNames)
                        .allMatch(name -> Stream.of(frames)
                                .anyMatch(frame -> frame.getClassName().endsWith("." + name))))
                .count();
    }
}
