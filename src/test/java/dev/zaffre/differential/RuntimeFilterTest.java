package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a cluster that adds every valid runtime filter with DuckDB. It has the system properties of {@link DifferentialTest}. */
@Tag("slow")
class RuntimeFilterTest {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int QUERY_COUNT = Integer.getInteger("differential.queries", 60);
    private static final Pattern REMOVED_ROWS = Pattern.compile("removed_rows=(\\d+)");

    /** Each key of {@code pairs} has one row in each half, and {@code most} lacks one key in 20. */
    private static final String PAIR_TABLES = """
            CREATE TABLE pairs AS SELECT range % 20000 AS id, range AS position FROM range(40000);
            CREATE TABLE most AS SELECT range AS id, range % 20 AS kind FROM range(20000) WHERE range % 20 > 0;
            CREATE TABLE profiles AS SELECT range AS id, range % 5 AS tier FROM range(1500)""";

    /** Its filters have several pages, and are too large to travel inside a descriptor. */
    private static final String MANY_KEYS_QUERY =
            "SELECT count(*), sum(a.id) FROM pairs a JOIN pairs b ON a.position = b.position AND a.id = b.id WHERE b.id <> 5 AND a.id % 3 > 0";

    @TempDir
    static Path dataDirectory;

    @AutoClose
    private static DuckDbOracle oracle;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path stateDirectory) throws IOException, SQLException {
        oracle = new DuckDbOracle();
        oracle.execute(PAIR_TABLES);
        List<String> tableNames = new ArrayList<>(List.of("pairs", "most", "profiles"));
        for (String name : JoinTreeGenerator.TABLE_NAMES) {
            JoinTreeGenerator.createTable(oracle, JoinTreeGenerator.TABLE_NAMES.indexOf(name), SEED);
            tableNames.add(name);
        }
        for (String name : tableNames) {
            Path path = Files.createDirectory(dataDirectory.resolve(name)).resolve("0.parquet");
            oracle.execute("COPY " + name + " TO '" + path + "' (ROW_GROUP_SIZE 2048)");
        }
        cluster = startCluster(stateDirectory, 2, "planner.shared_image_row_limit=0 execution.batch_size=512");
        client = cluster.createClient();
    }

    @Test
    void generatedJoinsWithSubqueryFiltersEqualThoseOfDuckDb() throws IOException, SQLException {
        compareGeneratedJoins(cluster, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "planner.shared_image_row_limit=1500 planner.partitioned_join_rows=0 exchange.rows_per_task=500 exchange.fan_in=2 query.hedging=always",
                "worker.aggregate_cache=on"
            })
    void generatedJoinsEqualThoseOfDuckDb(String assignments, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        try (TestCluster other = startCluster(stateDirectory, 4, assignments)) {
            compareGeneratedJoins(other, assignments.hashCode());
        }
    }

    /** Each query fails if a filter removes only one row of a pair, or only the match of a row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(x) FROM (SELECT id, 10 / (count(*) - 1) AS x FROM pairs GROUP BY id) g JOIN most USING (id) WHERE kind > 0 AND x > 0",
                "SELECT count(*) FROM (SELECT id, count(*) AS n FROM pairs GROUP BY id) g JOIN most m ON g.id = m.id AND 10 / (n - 1) = m.kind",
                "SELECT count(*) FROM (SELECT id, count(*) OVER (PARTITION BY id) AS n FROM pairs) w JOIN most USING (id) WHERE 10 / (n - 1) > 0",
                "SELECT count(*) FROM (SELECT id FROM (SELECT id FROM pairs WHERE position < 20000 UNION ALL SELECT id FROM pairs WHERE position >= 20000) u GROUP BY id HAVING 10 / (count(*) - 1) > 0) g JOIN most USING (id)",
                "SELECT count(*) FROM (SELECT a.id FROM pairs a LEFT JOIN (SELECT id, count(*) AS n FROM pairs GROUP BY id) b USING (id) WHERE 10 / coalesce(n, 0) > 0) j JOIN most USING (id)"
            })
    void rowsThatAFilterRemovesCauseNoError(String sql) throws IOException, SQLException {
        assertThat(explainQuery(client, sql)).contains("RuntimeFilter");
        assertSameRows(client, sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM most WHERE random() < 0.01",
                "SELECT id FROM most LIMIT 100",
                "SELECT CAST(floor(random() * 20000) AS BIGINT) AS id FROM most WHERE id < 200"
            })
    void eachKeyOfAVolatileBuildSideFindsItsRows(String keys) throws IOException {
        String sql = "SELECT count(*) > 0 AND count(*) = count(n) AND min(n) = 2 FROM (" + keys + ") k"
                + " LEFT JOIN (SELECT id, count(*) AS n FROM pairs GROUP BY id) g USING (id)";
        assertThat(QueryResult.fetch(client, sql).rows()).containsExactly(List.of("true"));
        String innerSql =
                "SELECT min(n) = 2 AND max(total) = count(*) FROM (SELECT id, count(*) AS n FROM pairs GROUP BY id) g"
                        + " JOIN (SELECT id, count(*) OVER () AS total FROM (" + keys + ") k) k USING (id)";
        assertThat(explainQuery(client, innerSql)).contains("RuntimeFilter");
        assertThat(QueryResult.fetch(client, innerSql).rows()).containsExactly(List.of("true"));
    }

    @Test
    void rowsAfterALimitFilterTheirBuildSideAndKeepTheirOrder() throws IOException, SQLException {
        String sql = """
                SELECT t.position, m.kind FROM (SELECT * FROM pairs ORDER BY position DESC LIMIT 50) t
                LEFT JOIN most m USING (id) ORDER BY t.position DESC""";

        assertThat(explainQuery(client, sql))
                .containsOnlyOnce("Scan pairs")
                .containsSubsequence("Scan most", "RuntimeFilter");
        assertThat(oracle.runQuery(sql).findDifference(QueryResult.fetch(client, sql), _ -> true))
                .isEmpty();
    }

    @Test
    void explainAnalyzeShowsTheRemovedRows() throws IOException {
        assertThat(countRemovedRows("kind = 1")).isEqualTo(38_000);
    }

    @Test
    void filterThatRemovesFewRowsIsDropped() throws IOException {
        assertThat(countRemovedRows("kind > 0")).isBetween(1L, 1_900L);
    }

    @Test
    void writesReadFilteredJoins() throws IOException, SQLException {
        String keys = "(SELECT id FROM most WHERE kind = 3 GROUP BY id)";
        for (String sql : List.of(
                "CREATE TABLE written AS SELECT id, position FROM pairs JOIN " + keys + " k USING (id)",
                "INSERT INTO written SELECT id, max(position) + 1 FROM pairs JOIN (SELECT id + 1 AS id FROM " + keys
                        + " k) k USING (id) GROUP BY id",
                "UPDATE written SET position = g.n FROM (SELECT id, count(*) AS n FROM pairs GROUP BY id) g WHERE g.id = written.id AND written.id < 5000",
                "DELETE FROM written WHERE id IN (SELECT id FROM written WHERE position > 39000)")) {
            QueryResult.fetch(client, sql);
            oracle.execute(sql);
            assertSameRows(client, "SELECT * FROM written");
        }
    }

    private static long countRemovedRows(String condition) throws IOException {
        String plan = explainQuery(
                client,
                "ANALYZE SELECT sum(position + kind) FROM pairs JOIN (SELECT id, max(kind) AS kind FROM most WHERE "
                        + condition + " GROUP BY id) m USING (id)");
        return REMOVED_ROWS
                .matcher(plan.substring(plan.lastIndexOf("Scan pairs")))
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .findFirst()
                .orElseThrow(() -> new AssertionError(plan));
    }

    private static void compareGeneratedJoins(TestCluster testCluster, long salt) throws IOException, SQLException {
        int filteredCount = 0;
        try (ZaffreClient testClient = testCluster.createClient()) {
            assertSameRows(testClient, MANY_KEYS_QUERY);
            for (int index = 0; index < QUERY_COUNT; index++) {
                String sql = new JoinTreeGenerator(new Choices(Hashing.combine(Hashing.combine(SEED, salt), index)))
                        .generateQuery();
                filteredCount += explainQuery(testClient, sql).contains("RuntimeFilter") ? 1 : 0;
                assertSameRows(testClient, sql);
            }
        }
        assertThat(filteredCount).isGreaterThan(QUERY_COUNT / 3);
        Polling.waitUntil(
                "all query memory is released", () -> testCluster.sumMetric("zaffre_query_memory_bytes") == 0);
    }

    private static void assertSameRows(ZaffreClient testClient, String sql) throws IOException, SQLException {
        QueryResult expected = oracle.runQuery(sql);
        assertThatCode(() -> assertThat(expected.findDifference(QueryResult.fetch(testClient, sql), _ -> false))
                        .isEmpty())
                .as("With -Ddifferential.seed=%d: %s", SEED, sql)
                .doesNotThrowAnyException();
    }

    private static String explainQuery(ZaffreClient testClient, String sql) throws IOException {
        return String.join("\n", QueryRows.fetchAll(testClient, "EXPLAIN " + sql));
    }

    private static TestCluster startCluster(Path stateDirectory, int workerCount, String assignments)
            throws IOException {
        Map<String, String> settings = Stream.of(
                        (assignments + " lookup_simulator.latency=0ms planner.force_runtime_filters=true").split(" "))
                .map(assignment -> assignment.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
        return TestCluster.start(dataDirectory, stateDirectory, workerCount, List.of("profiles:id"), settings);
    }
}
