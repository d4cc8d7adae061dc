package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares joins with DuckDB whose sides each have ten times the bytes of the only worker's memory. */
@Tag("slow")
class LargeJoinTest {
    @AutoClose
    private static DuckDbOracle oracle;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        oracle = new DuckDbOracle();
        oracle.execute("""
                CREATE TABLE events AS
                SELECT range AS id, CASE range %% 4 WHEN 0 THEN range WHEN 1 THEN NULL ELSE 7 END AS skewed_key,
                       'kind ' || range %% 5 AS kind, repeat(md5(range::text), 12) AS payload
                FROM range(420000);
                COPY events TO '%s' (ROW_GROUP_SIZE 4096, COMPRESSION zstd)""".formatted(
                        Files.createDirectory(dataDirectory.resolve("events")).resolve("0.parquet")));
        cluster = TestCluster.start(
                dataDirectory,
                stateDirectory,
                1,
                List.of(),
                Map.of("worker.memory_limit", "16MB", "broadcast.max_size", "32MB", "execution.batch_size", "512"));
        client = cluster.createClient();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), count(a.id), sum(b.id), count(*) FILTER (WHERE a.payload < b.payload), max(b.kind) FROM events a FULL JOIN events b ON b.skewed_key = a.id",
                "SELECT a.id, b.kind FROM events a JOIN events b ON b.id = a.skewed_key WHERE left(a.payload, 3) = right(b.payload, 3)"
            })
    void buildSideAboveTheBroadcastLimitIsPartitioned(String sql) throws IOException, SQLException {
        assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql)).anyMatch(line -> line.contains("PartitionedJoin"));
        assertSameRows(sql);
    }

    @Test
    void buildSideThatProvesTooLargeFallsBackToPartitioning() throws IOException, SQLException {
        String sql = """
                SELECT a.id FROM events a LEFT JOIN (SELECT id + 1 AS id, payload FROM events WHERE payload LIKE '%a%') b USING (id)
                WHERE coalesce(left(b.payload, 3), '') = right(a.payload, 3)""";
        assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql)).noneMatch(line -> line.contains("PartitionedJoin"));
        assertSameRows(sql);
        assertThat(QueryRows.fetchCount(client, "CREATE TABLE joined AS " + sql))
                .isEqualTo(QueryRows.fetchAll(client, sql).size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"payload", "CASE WHEN id <> 5 THEN payload END"})
    void inSubqueryThatProvesTooLargeIsPartitioned(String value) throws IOException, SQLException {
        assertSameRows("""
                SELECT CASE WHEN id %% 7 > 0 THEN payload END IN (SELECT %s FROM events WHERE id %% 3 > 0 AND id < 150000), count(*)
                FROM events WHERE id < 5000 GROUP BY 1""".formatted(value));
    }

    @Test
    void aPartitionThatOutgrowsTheCacheIsSplitInMemory(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException {
        DuckDb.writeParquet(
                dataDirectory.resolve("numbers"),
                "SELECT range AS id, range // 100000 AS part FROM range(700000)",
                "PARTITION_BY (part)");
        String sql =
                "SELECT count(*), count(a.id), count(b.id), max(a.id - b.id) FROM numbers a FULL JOIN numbers b ON b.id * 2 = a.id * 3";
        try (TestCluster large = TestCluster.start(
                        dataDirectory,
                        stateDirectory,
                        1,
                        List.of(),
                        Map.of("node.cpu_count", "1", "planner.partitioned_join_rows", "0"));
                ZaffreClient largeClient = large.createClient()) {
            assertThat(QueryRows.fetchAll(largeClient, "EXPLAIN " + sql))
                    .anyMatch(line -> line.contains("PartitionedJoin"));
            assertThat(QueryRows.fetchAll(largeClient, sql)).containsExactly("[1166666,700000,700000,0]");
        }
    }

    private static void assertSameRows(String sql) throws IOException, SQLException {
        QueryResult expected = oracle.runQuery(sql);
        assertThat(expected.rows()).isNotEmpty();
        Query query = client.submit(QueryRequest.of(sql));
        // On a busy machine, these joins outlast the longest wait of one fetch.
        QueryRows.waitUntilSpooled(query);
        assertThat(expected.findDifference(QueryResult.fetchAndClose(query), _ -> false))
                .isEmpty();
        Polling.waitUntil("all query memory is released", () -> cluster.sumMetric("zaffre_query_memory_bytes") == 0);
    }
}
