package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.RequestInterceptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs exchanges by the hash key of a table, whose tail and whose other inputs have no buckets, against DuckDB. */
@Tag("slow")
final class BucketExecutionTest {
    private static final int WORKER_COUNT = 5;
    private static final String ITEMS = "SELECT range AS code, md5(range::text) AS name FROM range(150000)";
    private static final String GROUPS =
            "SELECT code, count(*), sum(id) FROM hashed GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20";
    private static final String UNIQUE_GROUPS =
            "SELECT count(*), sum(n * n), sum(total % 97) FROM (SELECT count(*) AS n, sum(id) AS total FROM %s GROUP BY code) g";
    private static final String OTHER_ROWS = "(SELECT id, code AS label FROM facts WHERE id >= 100)";
    private static final List<String> STATEMENTS = List.of(
            GROUPS,
            "SELECT count(DISTINCT code) FROM hashed",
            UNIQUE_GROUPS.replace("%s", "hashed"),
            UNIQUE_GROUPS.replace(
                    "%s", "(SELECT id, code FROM hashed UNION ALL SELECT id, code + 1 FROM facts WHERE id < 9000) t"),
            "SELECT h.code, p.score, sum(h.id) FROM hashed h JOIN profile p ON p.id = h.code WHERE p.score > 9 GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 30",
            "SELECT sum(id * position) FROM (SELECT id, rank() OVER (PARTITION BY code ORDER BY id) AS position FROM hashed) t");

    @TempDir
    static Path dataDirectory;

    @TempDir
    Path stateDirectory;

    @BeforeAll
    static void writeTables() {
        DuckDb.writeParquet(
                dataDirectory.resolve("facts"),
                "SELECT range AS id, nullif(range * 7919 % 30011, 5) AS code, range // 20000 AS part FROM range(120000) ORDER BY 1",
                "PARTITION_BY (part)");
        DuckDb.writeParquet(dataDirectory.resolve("item/0.parquet"), ITEMS);
        DuckDb.writeParquet(dataDirectory.resolve("repeated/0.parquet"), ITEMS + " UNION ALL SELECT 7, 'again'");
        DuckDb.writeParquet(
                dataDirectory.resolve("profile/0.parquet"), "SELECT range AS id, range * 3 AS score FROM range(999)");
    }

    @ParameterizedTest
    @CsvSource({"32, 64, off", "32, 64, always", "2, 4, always"})
    void aBucketAndTheTailMeetInOneGroup(String fanIn, String maxPartitionCount, String hedging) throws IOException {
        Map<String, String> settings = Map.of(
                "query.hedging", hedging,
                "exchange.fan_in", fanIn,
                "exchange.max_partitions", maxPartitionCount,
                "exchange.rows_per_task", "1000",
                "coordinator.max_listed_splits", fanIn);
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, WORKER_COUNT, List.of("profile:id"), settings);
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(
                    client,
                    "CREATE TABLE hashed WITH (partition_by = 'part', distribute_by = 'hash(code)') AS SELECT * FROM facts WHERE id >= 100");
            verifyStatements(client, 100);

            QueryRows.fetchAll(client, "INSERT INTO hashed SELECT * FROM facts WHERE id < 100");
            verifyStatements(client, 0);

            CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNode("worker-1"));
            verifyStatements(client, 0);
            stop.join();
            verifyStatements(client, 0);
        }
    }

    /** The second load cannot store the buckets of an absent worker beside their earlier files, and repairs then move them. */
    @Test
    void aBucketWhoseFilesHaveDifferentHoldersIsOneGroup() throws IOException {
        Map<String, String> settings = Map.of("query.hedging", "always", "exchange.rows_per_task", "1000");
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, WORKER_COUNT, List.of("profile:id"), settings);
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(
                    client,
                    "CREATE TABLE hashed WITH (distribute_by = 'hash(code)', file_rows = '20000') AS SELECT * FROM facts WHERE id < 60000");
            cluster.stopNode("worker-1");
            QueryRows.fetchAll(client, "INSERT INTO hashed SELECT * FROM facts WHERE id >= 60000");
            cluster.startWorker("worker-1");
            verifyStatements(client, 0);

            cluster.stopNode("worker-2");
            verifyStatements(client, 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"off", "always"})
    void theScansOfFewBucketsRotateAmongTheirHolders(String hedging) throws Exception {
        Map<String, String> settings =
                Map.of("query.hedging", hedging, "exchange.fan_in", "2", "exchange.rows_per_task", "1000");
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, WORKER_COUNT, List.of("profile:id"), settings);
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(
                    client,
                    "CREATE TABLE hashed WITH (distribute_by = 'hash(code)', bucket_count = '2') AS SELECT * FROM facts");
            Set<Integer> startedWorkers = ConcurrentHashMap.newKeySet();
            for (int index = 0; index < WORKER_COUNT; index++) {
                int workerIndex = index;
                RequestInterceptor.wrapHandler(
                        cluster.getNode("worker-" + index), ControlMessages.START, handler -> (parent, start, spec) -> {
                            startedWorkers.add(workerIndex);
                            return handler.handleRequest(parent, start, spec);
                        });
            }

            for (int run = 0; run < 10; run++) {
                assertThat(QueryRows.fetchAll(
                                client, "SELECT count(*), max(id + code) > 0 FROM hashed WHERE id % 2 = 0"))
                        .containsExactly("[60000,true]");
            }
            assertThat(startedWorkers).hasSizeGreaterThanOrEqualTo(4);
            verifyStatements(client, 0);
        }
    }

    @Test
    void onlyTheTopRowsLeaveAWorkerAlsoAfterALoss() throws IOException {
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, WORKER_COUNT, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(
                    client, "CREATE TABLE hashed WITH (distribute_by = 'hash(code)') AS SELECT * FROM facts");
            long maxByteCount =
                    measureSentBytes(cluster, client, "SELECT code, max(id) FROM facts GROUP BY 1 ORDER BY 2 LIMIT 1")
                            / 4;

            assertThat(measureSentBytes(cluster, client, GROUPS)).isLessThan(maxByteCount);
            cluster.stopNode("worker-2");
            assertThat(measureSentBytes(cluster, client, GROUPS)).isLessThan(maxByteCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"off", "always"})
    void aJoinOfInputsWithTheSameBucketsSendsNoRows(String hedging) throws IOException {
        Map<String, String> settings = Map.of(
                "query.hedging", hedging,
                "exchange.fan_in", "2",
                "exchange.max_partitions", "2",
                "broadcast.max_size", "64KB",
                "planner.partitioned_join_rows", "0");
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, WORKER_COUNT, List.of(), settings);
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(
                    client, "CREATE TABLE hashed WITH (distribute_by = 'hash(code)') AS SELECT * FROM facts");
            QueryRows.fetchAll(
                    client,
                    "CREATE TABLE other WITH (distribute_by = 'hash(label)') AS SELECT id, code AS label FROM facts WHERE id >= 100");
            List<String> joins = List.of(
                    "SELECT count(*), sum(a.id - b.id) FROM hashed a JOIN other b ON b.label = a.code",
                    "SELECT count(*), sum(a.id - b.id) FROM hashed a LEFT JOIN (SELECT label, max(id) AS id FROM other GROUP BY 1) b ON b.label = a.code");
            for (String sql : joins) {
                assertThat(String.join("", QueryRows.fetchAll(client, "EXPLAIN " + sql)))
                        .contains("PartitionedJoin");
                if (hedging.equals("off")) {
                    assertThat(measureSentBytes(cluster, client, sql))
                            .as(sql)
                            .isLessThan(measureSentBytes(cluster, client, sql.replace("other", OTHER_ROWS)) / 3);
                }
            }
            verifyJoins(client, joins, OTHER_ROWS);

            QueryRows.fetchAll(client, "INSERT INTO other SELECT id, code FROM facts WHERE id < 100");
            String allRows = OTHER_ROWS.replace("100", "0");
            verifyJoins(client, joins, allRows);
            cluster.stopNode("worker-1");
            verifyJoins(client, joins, allRows);
        }
    }

    @Test
    void aFilterOnEveryHashColumnReadsOnlyItsBucketsAndTheTail() throws IOException {
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            String rows = "SELECT id, code, 'n' || code % 50 AS name FROM facts";
            QueryRows.fetchAll(
                    client,
                    "CREATE TABLE hashed WITH (distribute_by = 'hash(name, code)', bucket_count = '16') AS " + rows
                            + " WHERE id >= 100");
            QueryRows.fetchAll(client, "INSERT INTO hashed " + rows + " WHERE id < 100");
            Map<String, Integer> maxSplitCounts = Map.of(
                    "code = 7919 AND name = 'n19'", 2,
                    "code IN (7919, 15838, NULL) AND name IN ('n19', 'n38')", 7,
                    "code = 7919", 17,
                    "code IS NULL AND name IS NULL", 17,
                    "(code = 7919 AND name = 'n19') OR id = 500", 17);
            for (Map.Entry<String, Integer> filter : maxSplitCounts.entrySet()) {
                String sql = "SELECT count(*), sum(id) FROM %s WHERE " + filter.getKey();
                assertThat(QueryRows.fetchAll(client, sql.formatted("hashed")))
                        .isEqualTo(QueryRows.fetchAll(client, sql.formatted("(" + rows + ") t")));
                String total = QueryRows.fetchAll(client, "EXPLAIN ANALYZE " + sql.formatted("hashed"))
                        .getLast();
                assertThat(Integer.parseInt(total.replaceAll(".*splits=(\\d+).*", "$1")))
                        .as(sql)
                        .isBetween(1, filter.getValue());
            }
        }
    }

    @Test
    void theKeysOfAViewThatGrowsByPartitionAreExpectedToRecur() throws IOException {
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            String day = "SELECT %d AS day, id %% 5000 AS code FROM facts WHERE id < 20000";
            QueryRows.fetchAll(
                    client,
                    "CREATE TABLE daily WITH (partition_by = 'day', file_rows = '1000') AS " + day.formatted(0));
            QueryRows.fetchAll(
                    client,
                    "CREATE MATERIALIZED VIEW totals WITH (distribute_by = 'hash(code)') AS SELECT day, code, count(*) AS n FROM daily GROUP BY 1, 2");
            for (int index = 1; index < 4; index++) {
                QueryRows.fetchAll(client, "INSERT INTO daily " + day.formatted(index));
                QueryRows.fetchAll(client, "REFRESH MATERIALIZED VIEW totals");
            }

            assertThat(String.join(
                            "", QueryRows.fetchAll(client, "EXPLAIN SELECT code, count(*) FROM daily GROUP BY 1")))
                    .contains("Scan totals", "bucket_local")
                    .containsPattern("PARTITIONED estimated_input_rows=[45]\\d{3}\\D");
        }
    }

    @Test
    void theFirstQueryHasThePlanOfLaterOnesAndSurvivesADuplicateKey() throws IOException {
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            String sql = "SELECT f.id, name FROM facts f JOIN item USING (code) ORDER BY 1 LIMIT 5";
            List<String> firstPlan = QueryRows.fetchAll(client, "EXPLAIN " + sql);
            assertThat(QueryRows.fetchAll(client, sql)).hasSize(5);
            assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql)).isEqualTo(firstPlan);

            // A plan that trusts the key drops this join.
            String count = "SELECT count(*) FROM facts LEFT JOIN repeated USING (code)";
            assertThat(String.join("", QueryRows.fetchAll(client, "EXPLAIN " + count)))
                    .doesNotContain("Join");
            assertThat(QueryRows.fetchCount(client, count))
                    .isEqualTo(120_000 + QueryRows.fetchCount(client, "SELECT count(*) FROM facts WHERE code = 7"));
            assertThat(String.join("", QueryRows.fetchAll(client, "EXPLAIN " + count)))
                    .contains("Join");
        }
    }

    @Test
    void aStringFilterOfADimensionHasTheSameResultWhenItsRowsRecur() throws IOException {
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(
                    client, "CREATE TABLE hashed WITH (distribute_by = 'hash(code)') AS SELECT * FROM facts");
            long expectedCount =
                    QueryRows.fetchCount(client, "SELECT count(*) FROM facts WHERE md5(code::text) LIKE '%a%b%c%d%'");
            for (int run = 0; run < 3; run++) {
                assertThat(QueryRows.fetchCount(
                                client,
                                "SELECT count(*) FROM hashed JOIN item USING (code) WHERE name LIKE '%a%b%c%d%'"))
                        .isEqualTo(expectedCount);
            }
        }
    }

    /** Returns the least of several runs, because repairs also send bytes. */
    private static long measureSentBytes(TestCluster cluster, ZaffreClient client, String sql) throws IOException {
        long minByteCount = Long.MAX_VALUE;
        for (int run = 0; run < 3; run++) {
            long startByteCount = cluster.sumMetric("zaffre_transport_sent_bytes_total");
            QueryRows.fetchAll(client, sql);
            minByteCount =
                    Math.min(minByteCount, cluster.sumMetric("zaffre_transport_sent_bytes_total") - startByteCount);
        }
        return minByteCount;
    }

    private static void verifyJoins(ZaffreClient client, List<String> joins, String otherRows) throws IOException {
        for (String sql : joins) {
            assertThat(QueryRows.fetchAll(client, sql))
                    .as(sql)
                    .isEqualTo(QueryRows.fetchAll(
                            client, sql.replace("hashed", "facts").replace("other", otherRows)));
        }
    }

    private static void verifyStatements(ZaffreClient client, int firstId) throws IOException {
        String tables =
                "WITH facts AS (FROM '%1$s/facts/*/*.parquet'), profile AS (FROM '%1$s/profile/*.parquet'), hashed AS (FROM facts WHERE id >= %2$d) "
                        .formatted(dataDirectory, firstId);
        for (String sql : STATEMENTS) {
            List<String> expected = DuckDb.readRows(tables + sql).stream()
                    .map(row -> row.toString().replace(" ", ""))
                    .toList();
            assertThat(String.join("", QueryRows.fetchAll(client, "EXPLAIN " + sql)))
                    .contains("bucket_local");
            for (int run = 0; run < 3; run++) {
                assertThat(Lists.transform(QueryRows.fetchAll(client, sql), row -> row.replace("\"", "")))
                        .as(sql)
                        .isEqualTo(expected);
            }
        }
    }
}
