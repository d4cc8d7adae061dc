package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Loses workers at known points of a query's life. A small spool keeps the query running until the client reads on. */
@Tag("slow")
class RecoveryTest {
    private static final String EXPORT = """
            SELECT s.sale_id, s.sale_time, p.sku, p.category, c.segment, s.amount
            FROM sales s JOIN product p ON s.product_id = p.product_id
            LEFT JOIN customer_profile c ON s.customer_id = c.customer_id
            """;
    private static final Map<String, String> SMALL_SPOOL =
            Map.of("spool.memory_limit", "2MB", "spool.disk_limit", "2MB");

    @TempDir
    static Path dataDirectory;

    @TempDir
    Path stateDirectory;

    private TestCluster cluster;
    private ZaffreClient client;

    @BeforeAll
    static void generateData() throws IOException {
        new DatasetGenerator(new DatasetSpec(11, 600_000, 5_000, 20_000), Shard.WHOLE).generate(dataDirectory, 2);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''|merge|category",
                "ORDER BY s.amount DESC, s.sale_id|merge|category",
                "ORDER BY s.amount DESC, s.sale_id|range|category",
                "ORDER BY s.amount DESC, s.sale_id|range|product_name"
            })
    void aPartlyDeliveredExportContinuesOnReplicas(String orderBy, String sortStrategy, String productColumn)
            throws IOException {
        // A long string is joined after the sort of a range.
        String sql = EXPORT.replace("category", productColumn) + orderBy;
        startCluster(Map.of(
                "spool.memory_limit",
                "2MB",
                "spool.disk_limit",
                "2MB",
                "sort.strategy",
                sortStrategy,
                "exchange.fan_in",
                "2"));
        List<String> expected = QueryRows.fetchAll(client, sql);

        List<String> actual = new ArrayList<>();
        try (Query query = client.submit(QueryRequest.of(sql))) {
            for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
                QueryRows.appendPage(query, actual, 7_777);
                cluster.stopNode("worker-" + workerIndex);
                QueryRows.appendPage(query, actual, 7_777);
                cluster.startWorker("worker-" + workerIndex);
            }
            QueryRows.appendRemainingPages(query, actual);
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isPositive();
        }
        if (orderBy.isEmpty()) {
            expected.sort(null);
            actual.sort(null);
        }
        assertThat(actual.equals(expected))
                .as("%d rows, expected %d", actual.size(), expected.size())
                .isTrue();
        waitUntilWorkersAreIdle();
    }

    /** Each attempt may drop the filter for other rows, and a lost worker may have built it. */
    @Test
    void aPartlyDeliveredResultWithARuntimeFilterResumes() throws IOException {
        String sql = """
                SELECT sale_id, md5(CAST(sale_id AS VARCHAR)), p.sku FROM sales
                JOIN (SELECT product_id, max(sku) AS sku FROM product WHERE category <> 'category_3' GROUP BY 1) p USING (product_id)""";
        startCluster(Map.of(
                "spool.memory_limit", "2MB", "spool.disk_limit", "2MB", "planner.force_runtime_filters", "true"));
        List<String> expected = QueryRows.fetchAll(client, sql);
        List<String> actual = new ArrayList<>();

        fetchAcrossWorkerLosses(sql, actual);

        assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql)).anyMatch(line -> line.contains("RuntimeFilter"));
        expected.sort(null);
        actual.sort(null);
        assertThat(actual.equals(expected))
                .as("%d rows, expected %d", actual.size(), expected.size())
                .isTrue();
    }

    @Test
    @Timeout(60)
    void aLimitBelowASortEndsAJoinOfTrillionsOfRows() throws IOException {
        startCluster(Map.of());

        assertThat(QueryRows.fetchAll(client, """
                SELECT * FROM (SELECT s.sale_id, p.sku, q.product_id FROM sales s JOIN product p ON p.product_id <> s.product_id
                JOIN product q ON q.product_id <> s.customer_id LIMIT 150000 OFFSET 7) l ORDER BY sku
                """).stream().distinct()).hasSize(150_000);
    }

    /** The second value, if any, has all rows that the limits of the first can return. */
    static Stream<Arguments> listDeferredStatements() {
        String sales = "SELECT sale_id, md5(CAST(sale_id AS VARCHAR)) AS hash FROM sales";
        String union = "(%s WHERE sale_id %% 2 = 0 %s) UNION ALL (%s WHERE sale_id %% 2 = 1 %s)";
        String productJoin = " JOIN (SELECT max(sku) AS sku FROM product) p ON hash <> sku";
        String window =
                "SELECT *, row_number() OVER (PARTITION BY sale_id % 50 ORDER BY sale_id) FROM (" + sales + ") s";
        String outerJoin = """
                SELECT j, sale_id, md5(CAST(coalesce(i, j) AS VARCHAR)) AS hash
                FROM generate_series(500000, 700000) g(i) LEFT JOIN sales ON sale_id = i
                FULL JOIN generate_series(690000, 850000) h(j) ON j = i""";
        return Stream.of(
                Arguments.of("SELECT * FROM (" + outerJoin + " LIMIT 300000 OFFSET 7) s ORDER BY sale_id", outerJoin),
                Arguments.of(
                        "SELECT * FROM (SELECT * FROM (" + sales
                                + " LIMIT 400000 OFFSET 7) a LIMIT 350000 OFFSET 99999) b ORDER BY hash",
                        sales),
                Arguments.of(window, null),
                Arguments.of(window + " LIMIT 400000", window),
                Arguments.of("SELECT * FROM (" + sales + " ORDER BY random() LIMIT 400000) s WHERE hash <> ''", sales),
                Arguments.of("SELECT hash, count(*) FROM (" + sales + ") s GROUP BY 1", null),
                Arguments.of(
                        "SELECT hash, sku FROM (" + sales + " WHERE sale_id % 7 > 0 LIMIT 400000 OFFSET 77) s"
                                + productJoin,
                        "SELECT hash, sku FROM (" + sales + ") s" + productJoin),
                Arguments.of(union.formatted(sales, "LIMIT 200000 OFFSET 77", sales, "LIMIT 190000"), sales),
                Arguments.of(
                        "SELECT s.*, t.tag FROM (" + sales
                                + ") s JOIN (SELECT DISTINCT product_id AS tag FROM sales) t ON s.sale_id % 10000 = t.tag % 1000",
                        null),
                Arguments.of(
                        "SELECT s.*, t.amount FROM (" + sales
                                + ") s JOIN (SELECT sale_id + 1 AS sale_id, amount FROM sales) t USING (sale_id)",
                        null));
    }

    static Stream<Arguments> listStreamedStatements() {
        String sales = "SELECT sale_id, md5(CAST(sale_id AS VARCHAR)) AS hash FROM sales";
        return Stream.of(
                Arguments.of(sales + " ORDER BY store_id LIMIT 400000 OFFSET 5", sales),
                Arguments.of(
                        "SELECT upper(hash) FROM (" + sales + " LIMIT 400000) s",
                        "SELECT upper(hash) FROM (" + sales + ") s"),
                Arguments.of(
                        IntStream.range(0, 70)
                                .mapToObj(index -> sales + " WHERE sale_id % 140 = " + index)
                                .collect(Collectors.joining(" UNION ALL ")),
                        null));
    }

    @ParameterizedTest
    @MethodSource("listStreamedStatements")
    void aPartlyDeliveredStreamedResultResumes(String sql, String supersetSql) throws IOException {
        startCluster(SMALL_SPOOL);
        List<String> rows = new ArrayList<>();

        fetchAcrossWorkerLosses(sql, rows);

        assertValidRows(sql, supersetSql, rows, /* isComplete= */ true);
    }

    @ParameterizedTest
    @MethodSource("listDeferredStatements")
    void aDeferredResultBeyondTheSpoolIsExactOrFailsExplicitly(String sql, String supersetSql) throws IOException {
        // With more spill space, the coordinator could take the remaining rows and release the workers before the first
        // loss.
        startDeferringCluster(sql, Map.of("execution.spill_limit", "2MB"));
        List<String> rows = new ArrayList<>();
        boolean isComplete = true;

        try {
            fetchAcrossWorkerLosses(sql, rows);
        } catch (ZaffreException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.WORKER_LOST);
            assertThat(e).hasMessageContaining("spool.disk_limit");
            isComplete = false;
        }

        assertValidRows(sql, supersetSql, rows, isComplete);
    }

    /** The loss may come before, during or after the coordinator's spill of the remaining rows. */
    @ParameterizedTest
    @MethodSource("listDeferredStatements")
    void aDeferredResultThatItsCoordinatorSpillsIsExactOrFailsExplicitly(String sql, String supersetSql)
            throws IOException {
        startDeferringCluster(sql, Map.of());
        List<String> rows = new ArrayList<>();
        boolean isComplete = true;

        try (Query query = client.submit(QueryRequest.of(sql))) {
            QueryRows.appendPage(query, rows, 7_777);
            cluster.stopNode("worker-0");
            QueryRows.appendRemainingPages(query, rows);
        } catch (ZaffreException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.WORKER_LOST);
            assertThat(e).hasMessageContaining("spool.disk_limit");
            isComplete = false;
        }

        assertValidRows(sql, supersetSql, rows, isComplete);
    }

    @ParameterizedTest
    @MethodSource("listDeferredStatements")
    void aDeferredResultIsExactAfterLossesBeforeItsFirstFetch(String sql, String supersetSql) throws IOException {
        startDeferringCluster(sql, Map.of());
        List<String> rows = new ArrayList<>();

        try (Query query = client.submit(QueryRequest.of(sql))) {
            Polling.waitUntil("the result has filled the spool's memory", this::hasSpooledToDisk);
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isZero();
            for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
                cluster.stopNode("worker-" + workerIndex);
                cluster.startWorker("worker-" + workerIndex);
            }
            QueryRows.appendRemainingPages(query, rows);
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isPositive();
        }

        assertValidRows(sql, supersetSql, rows, /* isComplete= */ true);
    }

    private boolean hasSpooledToDisk() {
        return cluster.readMetric(TestCluster.COORDINATOR, "zaffre_spool_disk_bytes") > 0;
    }

    private void startDeferringCluster(String sql, Map<String, String> additionalSettings) {
        Map<String, String> settings = new HashMap<>(SMALL_SPOOL);
        settings.putAll(additionalSettings);
        settings.put("planner.partitioned_join_rows", sql.contains("USING") ? "0" : "200000");
        startCluster(settings);
    }

    private void fetchAcrossWorkerLosses(String sql, List<String> rows) throws IOException {
        try (Query query = client.submit(QueryRequest.of(sql))) {
            // One of the three workers holds the image of a subquery.
            for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
                QueryRows.appendPage(query, rows, 7_777);
                cluster.stopNode("worker-" + workerIndex);
                if (workerIndex < 2) {
                    cluster.startWorker("worker-" + workerIndex);
                }
            }
            QueryRows.appendRemainingPages(query, rows);
            assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                    .isPositive();
        }
    }

    /** Checks that {@code rows} are distinct rows of {@code supersetSql}, or if that is null, of {@code sql}. */
    private void assertValidRows(String sql, String supersetSql, List<String> rows, boolean isComplete)
            throws IOException {
        Set<String> validRows = new HashSet<>(QueryRows.fetchAll(client, supersetSql == null ? sql : supersetSql));
        assertThat(rows.stream().filter(validRows::remove).count()).isPositive().isEqualTo(rows.size());
        if (isComplete) {
            assertThat(QueryRows.fetchCount(client, "SELECT count(*) FROM (" + sql + ")"))
                    .isEqualTo(rows.size());
        }
    }

    @Test
    void aWorkerThatIsLostBeforeItsFirstBatchCostsNoRow() throws IOException {
        startCluster(Map.of("lookup_simulator.latency", "1s"));
        String sql = "SELECT s.sale_id, c.segment FROM sales s LEFT JOIN customer_profile c USING (customer_id)";
        try (Query query = client.submit(QueryRequest.of(sql))) {
            Polling.waitUntil("tasks wait for the store", () -> cluster.sumMetric("zaffre_active_tasks") >= 3);
            cluster.stopNode("worker-1");

            List<String> rows = new ArrayList<>();
            QueryRows.appendRemainingPages(query, rows);
            assertThat(rows.stream().distinct().count()).isEqualTo(rows.size()).isEqualTo(600_000);
        }
    }

    @Test
    void aSpooledResultOutlivesEveryWorkerAndTheLookupStore() throws IOException {
        startCluster(Map.of());
        long rowCount = QueryRows.fetchCount(client, "SELECT count(*) FROM (" + EXPORT + ")");
        try (Query query = client.submit(QueryRequest.of(EXPORT))) {
            QueryRows.waitUntilSpooled(query);
            waitUntilWorkersAreIdle();
            List.of("worker-0", "worker-1", "worker-2", "lookup-simulator-0").forEach(cluster::stopNode);

            List<String> rows = new ArrayList<>();
            QueryRows.appendRemainingPages(query, rows);
            assertThat(rows.stream().distinct().count()).isEqualTo(rows.size()).isEqualTo(rowCount);
        }
    }

    @Test
    void losingEveryCopyOfAFileIsAnErrorThatNamesIt() throws IOException {
        startCluster(SMALL_SPOOL);
        try (Query query = client.submit(QueryRequest.of("SELECT * FROM sales"))) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendPage(query, rows, 100);
            cluster.stopNode("worker-0");
            cluster.stopNode("worker-1");

            assertThatThrownBy(() -> QueryRows.appendRemainingPages(query, rows))
                    .isInstanceOfSatisfying(
                            ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_UNAVAILABLE))
                    .hasMessageContaining(".parquet");
        }
    }

    @Test
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aQueuedQueryFailsInAnOutageWithoutWaitingForItsPermit() throws IOException {
        startClusterWithOnePermit();
        try (Query running = client.submit(QueryRequest.of("SELECT random() FROM generate_series(1, 10000000)"));
                Query queued = client.submit(QueryRequest.of("SELECT sum(amount) FROM sales"));
                Query withSubquery = client.submit(
                        QueryRequest.of(
                                "SELECT count(*) FROM sales WHERE sale_id > (SELECT max(-i) FROM generate_series(1, 9) g(i))"))) {
            cluster.stopNode("worker-0");
            cluster.stopNode("worker-1");

            for (Query query : List.of(queued, withSubquery)) {
                assertThatThrownBy(() -> QueryRows.appendRemainingPages(query, new ArrayList<>()))
                        .isInstanceOfSatisfying(
                                ZaffreException.class,
                                e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_UNAVAILABLE));
                assertThat(query.fetchStatus().statistics().path("retry_count").asInt())
                        .isZero();
            }
            assertThat(running.fetchStatus().state()).hasToString("RUNNING");
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aQueuedQueryOutlastsAnOutageOfFilesThatItsSubqueryExcludes() throws Exception {
        try (Query query = queueDuringOutage(
                "SELECT count(*) FROM sales WHERE sale_id IN (SELECT max(-i) FROM generate_series(1, 9) g(i))")) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendRemainingPages(query, rows);
            assertThat(rows).hasSize(1);
        }
    }

    /** Returns the query of {@code sql}, which has been queued until an outage failed a later query. */
    private Query queueDuringOutage(String sql) throws IOException, InterruptedException {
        startClusterWithOnePermit();
        try (Query _ = client.submit(QueryRequest.of("SELECT random() FROM generate_series(1, 10000000)"))) {
            Query query = client.submit(QueryRequest.of(sql));
            cluster.stopNode("worker-0");
            cluster.stopNode("worker-1");
            // Outage checks are 2 s apart, so this delay orders the outage timers of the two queries.
            Thread.sleep(5_000);
            try (Query laterQuery = client.submit(QueryRequest.of("SELECT sum(amount) FROM sales"))) {
                assertThatThrownBy(() -> QueryRows.appendRemainingPages(laterQuery, new ArrayList<>()))
                        .isInstanceOf(ZaffreException.class);
            }
            return query;
        }
    }

    @Test
    void workersAreReleasedByALimitByCancellationAndByTheLossOfTheCoordinator() throws IOException {
        startCluster(SMALL_SPOOL);
        try (Query limited = client.submit(QueryRequest.of(EXPORT + "LIMIT 10"))) {
            QueryRows.waitUntilSpooled(limited);
            waitUntilWorkersAreIdle();
        }
        try (Query cancelled = client.submit(QueryRequest.of(EXPORT))) {
            QueryRows.appendPage(cancelled, new ArrayList<>(), 1);
            assertThat(cluster.sumMetric("zaffre_active_tasks")).isPositive();
        }
        waitUntilWorkersAreIdle();

        QueryRows.appendPage(client.submit(QueryRequest.of(EXPORT)), new ArrayList<>(), 1);
        cluster.stopNode(TestCluster.COORDINATOR);
        waitUntilWorkersAreIdle();
    }

    @Test
    @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void queriesWithIdleClientsYieldTheWorkersAndContinueExactly() throws IOException {
        // Three exports fill the workers. The latency lets the spool admit every query before the first one fills it.
        startCluster(Map.of(
                "spool.memory_limit",
                "2MB",
                "spool.disk_limit",
                "2MB",
                "worker.memory_limit",
                "10MB",
                "lookup_simulator.latency",
                "100ms"));
        String sorted = "SELECT sale_id, sale_time, amount FROM sales ORDER BY amount, sale_id";
        List<Query> exports = new ArrayList<>();
        List<List<String>> results = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < results.size(); index++) {
            exports.add(client.submit(QueryRequest.of(EXPORT)));
        }
        List<String> sortedRows = new ArrayList<>();
        try (Query sort = client.submit(QueryRequest.of(sorted))) {
            for (int index = 0; index < exports.size(); index++) {
                QueryRows.appendPage(exports.get(index), results.get(index), 7_777);
            }
            assertThat(QueryRows.fetchCount(client, "SELECT count(sale_time) FROM sales"))
                    .isEqualTo(600_000);
            QueryRows.appendRemainingPages(sort, sortedRows);
        }
        for (int index = 0; index < exports.size(); index++) {
            QueryRows.appendRemainingPages(exports.get(index), results.get(index));
            exports.get(index).close();
        }
        List<String> expectedRows = QueryRows.fetchAll(client, EXPORT);
        expectedRows.sort(null);
        for (List<String> rows : results) {
            rows.sort(null);
            assertThat(rows.equals(expectedRows)).isTrue();
        }
        assertThat(sortedRows.equals(QueryRows.fetchAll(client, sorted))).isTrue();
        waitUntilWorkersAreIdle();
    }

    @Test
    void anUnknownTableIsRetryableUntilTheLookupStoreHasAnswered() throws IOException {
        int closedPort = NodeEndpoints.findFreePort();
        Files.createDirectories(stateDirectory.resolve("data"));
        cluster = TestCluster.start(
                stateDirectory.resolve("data"),
                stateDirectory,
                1,
                List.of(),
                Map.of("lookup.endpoints", "127.0.0.1:" + closedPort));
        client = cluster.createClient();

        assertThatThrownBy(() -> QueryRows.fetchAll(client, "SELECT * FROM profiles WHERE id = 1"))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LOOKUP_FAILED));
        assertThatThrownBy(() -> QueryRows.fetchAll(client, "SELECT missing_column"))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_SQL));
    }

    private void startClusterWithOnePermit() throws IOException {
        Path groups = Files.writeString(stateDirectory.resolve("groups"), "all * max_running_queries=1");
        Map<String, String> settings = new HashMap<>(SMALL_SPOOL);
        settings.put("access.resource_groups_file", groups.toString());
        startCluster(settings);
    }

    private void startCluster(Map<String, String> settings) {
        cluster =
                TestCluster.start(dataDirectory, stateDirectory, 3, List.of("customer_profile:customer_id"), settings);
        client = cluster.createClient();
    }

    private void waitUntilWorkersAreIdle() {
        Polling.waitUntil(
                "workers hold no task and no query memory",
                () -> cluster.sumMetric("zaffre_active_tasks") + cluster.sumMetric("zaffre_query_memory_bytes") == 0);
    }
}
