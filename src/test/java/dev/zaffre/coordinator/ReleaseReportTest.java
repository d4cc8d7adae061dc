package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.RequestHandler;
import dev.zaffre.transport.RequestInterceptor;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's statistics when workers respond late to its release, or never. One of the workers relays for another. */
@Tag("slow")
class ReleaseReportTest {
    private static final int WORKER_COUNT = 3;
    private static final int ROW_COUNT = 12_000;
    private static final String SQL = "SELECT id FROM facts";

    private TestCluster cluster;
    private ZaffreClient client;

    @BeforeEach
    void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) {
        DuckDb.writeParquet(
                dataDirectory.resolve("facts"),
                "SELECT range AS id, range // 1000 AS part FROM range(" + ROW_COUNT + ")",
                "PARTITION_BY (part)");
        cluster = TestCluster.start(
                dataDirectory, stateDirectory, WORKER_COUNT, List.of(), Map.of("exchange.fan_in", "2"));
        client = cluster.createClient();
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void explainAnalyzeCountsEachWorkerOnceIfRelaysDoNotRespond() throws Exception {
        delayResponses(ControlMessages.RELEASE, new CompletableFuture<>());

        assertEveryStepReportsAllRows();
    }

    @Test
    void explainAnalyzeRunsAgainIfAWorkerIsLostAfterItsLastRow() throws Exception {
        AtomicBoolean isLost = new AtomicBoolean();
        wrapHandlers(ControlMessages.RELEASE, handler -> (connection, header, payload) -> {
            if (isLost.getAndSet(true)) {
                return handler.handleRequest(connection, header, payload);
            }
            connection.close("an injected fault");
            return new CompletableFuture<>();
        });

        assertEveryStepReportsAllRows();
        assertThat(isLost).isTrue();
    }

    @Test
    void explainAnalyzeSucceedsIfItsLimitIsReachedBeforeAWorkerStarts() throws Exception {
        dropRelayedRequests(ControlMessages.START);
        dropRelayedRequests(ControlMessages.RELEASE);

        assertThat(QueryRows.fetchAll(client, "EXPLAIN ANALYZE " + SQL + " LIMIT 1"))
                .anyMatch(line -> line.contains(" rows=1 "));
    }

    @Test
    void aQueryReportsAReleaseThatFollowsItsDeletion() throws Exception {
        CompletableFuture<Void> delayEnd = new CompletableFuture<>();
        delayResponses(ControlMessages.RELEASE, delayEnd);
        delayResponses(DispatchTree.DIRECT_RELEASE, delayEnd);
        // The limit ends the query before its tasks, so the workers get a release.
        Query query = client.submit(QueryRequest.of(SQL + " LIMIT 1"));
        QueryRows.waitUntilSpooled(query);
        query.close();
        assertThat(isReleased(query)).isFalse();

        delayEnd.complete(null);

        Polling.waitUntil("the status has released_after_ms", () -> isReleased(query));
    }

    @ParameterizedTest
    @ValueSource(strings = {SQL, "SELECT id % 7, count(*) FROM facts GROUP BY 1", SQL + " ORDER BY id % 7, id LIMIT 5"})
    void aQueryWhoseTasksHaveEndedIsReleasedWithoutAMessage(String sql) throws Exception {
        AtomicBoolean hasRelease = new AtomicBoolean();
        wrapHandlers(ControlMessages.RELEASE, handler -> (connection, header, payload) -> {
            hasRelease.set(true);
            return handler.handleRequest(connection, header, payload);
        });

        try (Query query = client.submit(QueryRequest.of(sql))) {
            // A status request for a running query would ask the workers for statistics, which a release returns.
            QueryRows.appendRemainingPages(query, new ArrayList<>());
            Polling.waitUntil("the status has released_after_ms", () -> isReleased(query));
            assertThat(query.fetchStatus().statistics().get("worker_cpu_ms").asDouble())
                    .isPositive();
        }

        Polling.waitUntil("the retained output is freed", () -> cluster.sumMetric("zaffre_query_memory_bytes") == 0);
        assertThat(hasRelease).isFalse();
    }

    private static boolean isReleased(Query query) {
        return QueryRows.fetchStatus(query).statistics().hasNonNull("released_after_ms");
    }

    private void assertEveryStepReportsAllRows() throws IOException {
        String text = String.join("\n", QueryRows.fetchAll(client, "EXPLAIN ANALYZE " + SQL));
        assertThat(Pattern.compile(" rows=(\\d+)")
                        .matcher(text)
                        .results()
                        .map(match -> Integer.valueOf(match.group(1))))
                .as(text)
                .hasSizeGreaterThanOrEqualTo(3)
                .containsOnly(ROW_COUNT);
    }

    /** Delays each worker's first response for each attempt. */
    private void delayResponses(RequestType<AttemptId, Usage> type, CompletableFuture<Void> delayEnd)
            throws ReflectiveOperationException {
        wrapHandlers(type, handler -> {
            Set<AttemptId> delayedIds = ConcurrentHashMap.newKeySet();
            return (connection, header, payload) -> {
                var response = handler.handleRequest(connection, header, payload);
                return delayedIds.add(header) ? delayEnd.thenCompose(_ -> response) : response;
            };
        });
    }

    private <H, R> void dropRelayedRequests(RequestType<H, R> type) throws ReflectiveOperationException {
        wrapHandlers(
                type,
                handler -> (connection, header, payload) ->
                        connection.getPeer().nodeId().equals(TestCluster.COORDINATOR)
                                ? handler.handleRequest(connection, header, payload)
                                : new CompletableFuture<>());
    }

    private <H, R> void wrapHandlers(RequestType<H, R> type, UnaryOperator<RequestHandler<H, R>> wrapper)
            throws ReflectiveOperationException {
        for (int index = 0; index < WORKER_COUNT; index++) {
            RequestInterceptor.wrapHandler(cluster.getNode("worker-" + index), type, wrapper);
        }
    }
}
