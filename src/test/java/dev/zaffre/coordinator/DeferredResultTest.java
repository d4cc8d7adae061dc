package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A window, whose rows another attempt does not repeat in the same order. */
@Timeout(180)
@Tag("slow")
class DeferredResultTest {
    private static final int ROW_COUNT = 200_000;
    /** The filters make the estimate so low that a small spool admits the result, which has about 26 MB. */
    private static final String WINDOW =
            "SELECT id, token, row_number() OVER (PARTITION BY id % 100) FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0";

    /** Its second branch grows after the first has filled the spool. */
    private static final String UNION = """
            SELECT id, token, random() FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0 AND id < 60000
            UNION ALL SELECT id, max(token), sum(random()) FROM visits
            WHERE id * 0 = 0 AND length(token) * 0 = 0 AND id >= 60000 GROUP BY id""";

    @TempDir
    static Path dataDirectory;

    @TempDir
    Path stateDirectory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private ZaffreClient client;

    @BeforeAll
    static void writeTable() {
        DuckDb.writeParquet(
                dataDirectory.resolve("visits"),
                "SELECT i AS id, sha256(i::text) || sha256((-i)::text) AS token, i // 20000 AS part FROM range(%d) r(i)"
                        .formatted(ROW_COUNT),
                "PARTITION_BY (part)");
    }

    @Test
    void aResultThatFitsIsSpooledBeforeItsFirstPage() throws IOException {
        startCluster(Map.of("spool.memory_limit", "8MB"));
        try (Query query = client.submit(QueryRequest.of(WINDOW))) {
            List<String> rows = fetchFirstPage(query);
            // All rows have been appended, but the last segment may still wait for its space.
            long byteCount =
                    query.fetchStatus().statistics().get("result_bytes").asLong();

            List.of("worker-0", "worker-1").forEach(cluster::stopNode);

            QueryRows.waitUntilSpooled(query);
            assertThat(query.fetchStatus().statistics().get("result_bytes").asLong())
                    .isEqualTo(byteCount);
            assertEachRowOnce(query, rows);
        }
    }

    @Test
    void aResultThatFillsTheSpoolSurvivesALossBeforeItsFirstFetch() throws IOException {
        startCluster(Map.of("spool.memory_limit", "8MB", "spool.disk_limit", "0"));
        try (Query query = client.submit(QueryRequest.of(WINDOW))) {
            Polling.waitUntil(
                    "the spool has rows",
                    () -> cluster.readMetric(TestCluster.COORDINATOR, "zaffre_spool_memory_bytes") > 2 << 20);

            for (String workerId : List.of("worker-0", "worker-1")) {
                cluster.stopNode(workerId);
                cluster.startWorker(workerId);
            }

            assertEachRowOnce(query, new ArrayList<>());
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isPositive();
        }
    }

    @Test
    void aPartlyReadResultLeavesItsWorkers() throws IOException {
        startCluster(Map.of("spool.memory_limit", "8MB", "spool.disk_limit", "0"));
        try (Query query = client.submit(QueryRequest.of(WINDOW))) {
            List<String> rows = fetchFirstPage(query);
            Polling.waitUntil(
                    "only the root task is left, with all rows",
                    () -> cluster.sumMetric("zaffre_active_tasks") == 1
                            && cluster.sumMetric("zaffre_spill_bytes")
                                    == cluster.readMetric(TestCluster.COORDINATOR, "zaffre_spill_bytes"));

            List.of("worker-0", "worker-1").forEach(cluster::stopNode);

            assertEachRowOnce(query, rows);
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isZero();
        }
    }

    @Test
    void resultsThatGrowAfterTheyFillTheSpoolDoNotFailEachOther() throws Exception {
        startClusterWithSmallWorkers("48MB");
        List<Callable<Boolean>> readers = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            Query query = client.submit(QueryRequest.of(UNION));
            readers.add(() -> {
                try (query) {
                    assertEachRowOnce(query, fetchFirstPage(query));
                    return true;
                }
            });
        }

        assertThat(QueryRows.runConcurrently(readers)).hasSize(5);
    }

    @Test
    void aResultAboveTheSpoolAndTheSpillLimitIsDelivered() throws IOException {
        startCluster(Map.of("spool.memory_limit", "8MB", "spool.disk_limit", "0", "execution.spill_limit", "2MB"));
        try (Query query = client.submit(QueryRequest.of(WINDOW))) {
            assertEachRowOnce(query, fetchFirstPage(query));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GROUP BY id, token", "ORDER BY id + random()"})
    void sortsAndAggregationsAboveTheSpillLimitCanBeReadInTurn(String clause) throws IOException {
        assertResultsAreOpenTogether(
                "SELECT id, token, random() FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0 " + clause);
    }

    @Test
    void windowsAboveTheSpillLimitCanBeReadInTurn() throws IOException {
        assertResultsAreOpenTogether(WINDOW);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, token, max(id) OVER (ORDER BY id ROWS 9 PRECEDING) FROM %s v",
                "SELECT id, repeat(md5((v.id + w.id)::text), 4) FROM %1$s v FULL JOIN %1$s w USING (id)"
            })
    void singlePartitionsAboveTheSpillLimitCanBeReadInTurn(String select) throws IOException {
        assertResultsAreOpenTogether(select.formatted(
                "(SELECT id + 1 AS id, token FROM visits WHERE id * 0 = 0 AND length(token) * 0 = 0)"));
    }

    @Test
    @ExpectedToFail(
            value = "The earlier results have the only copy of their rows, which fill the nodes",
            withExceptions = AssertionError.class)
    void resultsThatTogetherExceedTheNodesCanBeReadInTurn() throws IOException {
        startClusterWithSmallWorkers("40MB");
        assertThat(fetchFirstPages(WINDOW, 20)).hasSize(20);
    }

    /** There is one result more than workers, so two of them share one. */
    private void assertResultsAreOpenTogether(String sql) throws IOException {
        startCluster(Map.of(
                "spool.memory_limit",
                "8MB",
                "spool.disk_limit",
                "0",
                "execution.spill_limit",
                "64KB",
                "planner.partitioned_join_rows",
                "1"));
        for (Map.Entry<Query, List<String>> entry : fetchFirstPages(sql, 3).entrySet()) {
            assertEachRowOnce(entry.getKey(), entry.getValue());
        }
    }

    private Map<Query, List<String>> fetchFirstPages(String sql, int queryCount) throws IOException {
        Map<Query, List<String>> rowsByQuery = new LinkedHashMap<>();
        for (int index = 0; index < queryCount; index++) {
            Query query = client.submit(QueryRequest.of(sql));
            CompletableFuture<List<String>> page = startFirstFetch(query);
            assertThat(waitForPageOrRejections(query, page, 2)).isTrue();
            rowsByQuery.put(query, page.join());
        }
        return rowsByQuery;
    }

    @Test
    void idleOverflowedResultsDelayLargeQueriesButNoDashboardAndAreNotDropped() throws Exception {
        startClusterWithSmallWorkers("40MB");
        List<Callable<Boolean>> readers = new ArrayList<>();
        boolean hasPage;
        do {
            Query query = client.submit(QueryRequest.of(WINDOW));
            CompletableFuture<List<String>> page = startFirstFetch(query);
            readers.add(() -> {
                try (query) {
                    assertEachRowOnce(query, page.join());
                    return true;
                }
            });
            hasPage = waitForPageOrRejections(query, page, 5);
        } while (hasPage);

        assertThat(QueryRows.fetchAll(client, "SELECT id % 2, count(*) FROM visits GROUP BY 1 ORDER BY 1"))
                .containsExactly("[0,100000]", "[1,100000]");

        assertThat(QueryRows.runConcurrently(readers)).hasSizeGreaterThan(1);
    }

    private void startClusterWithSmallWorkers(String spillLimit) {
        startCluster(Map.of(
                "spool.memory_limit",
                "16MB",
                "spool.disk_limit",
                "0",
                "worker.memory_limit",
                "32MB",
                "execution.spill_limit",
                spillLimit));
    }

    private void startCluster(Map<String, String> settings) {
        cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), settings);
        client = cluster.createClient();
    }

    private static CompletableFuture<List<String>> startFirstFetch(Query query) {
        return CompletableFuture.supplyAsync(() -> fetchFirstPage(query), BlockingTasks::start);
    }

    /** Returns whether {@code page} has arrived before the query exceeded {@code maxRetryCount}. */
    private static boolean waitForPageOrRejections(Query query, CompletableFuture<?> page, int maxRetryCount) {
        Polling.waitUntil(
                "the query has a page, or the workers keep rejecting it",
                () -> page.isDone()
                        || QueryRows.fetchStatus(query)
                                        .statistics()
                                        .get("retry_count")
                                        .asInt()
                                > maxRetryCount);
        return page.isDone();
    }

    private static List<String> fetchFirstPage(Query query) {
        List<String> rows = new ArrayList<>();
        try {
            assertThat(QueryRows.appendPage(query, rows, 10)).isFalse();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    private static void assertEachRowOnce(Query query, List<String> rows) throws IOException {
        QueryRows.appendRemainingPages(query, rows);
        assertThat(rows.size()).isEqualTo(ROW_COUNT);
        assertThat(rows.stream()
                        .map(row -> row.substring(0, row.indexOf(',')))
                        .distinct()
                        .count())
                .isEqualTo(ROW_COUNT);
    }
}
