package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries whose images or strings are large in relation to the limits of their worker. */
@Timeout(180)
@Tag("slow")
class SmallWorkerMemoryTest {
    private static final long MEMBER_COUNT = 300_000;

    @TempDir
    static Path dataDirectory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path stateDirectory) throws SQLException {
        Map<String, String> statementsByTable = Map.of(
                "members",
                "SELECT i AS id, md5(i::text) AS token FROM range(300000) r(i)",
                "visits",
                "SELECT i AS id, md5(i::text) AS token FROM range(700000) r(i)",
                "events",
                "SELECT repeat('page_view ', 9) || i AS payload FROM range(60000) r(i)",
                "manuals",
                "SELECT i AS id, repeat('abcdefgh', 25000) || i AS body FROM range(20) r(i)",
                "excerpts",
                "SELECT i AS id, i % 20 AS manual_id, i % 8 + 1 AS char_index FROM range(8000) r(i)");
        for (Map.Entry<String, String> table : statementsByTable.entrySet()) {
            DuckDb.writeParquet(dataDirectory.resolve(table.getKey() + "/0.parquet"), table.getValue());
        }
        for (int firstId = 0; firstId < 1500; firstId += 100) {
            DuckDb.writeParquet(
                    dataDirectory.resolve("documents/" + firstId + ".parquet"),
                    "SELECT i AS id, i %% 2 AS kind, repeat('abcdefgh', 6000) || i AS body FROM range(%d, %d) r(i)"
                            .formatted(firstId, firstId + 100));
        }
        for (int firstId = 0; firstId < 27_000; firstId += 1000) {
            DuckDb.writeParquet(
                    dataDirectory.resolve("files/" + firstId + ".parquet"),
                    "SELECT i AS id, unhex(repeat(sha256(i::text), 64)) AS content FROM range(%d, %d) r(i)"
                            .formatted(firstId, firstId + 1000));
        }
        cluster = TestCluster.start(
                dataDirectory,
                stateDirectory,
                1,
                List.of(),
                Map.of("worker.memory_limit", "40MB", "worker.cache_limit", "8MB"));
        client = cluster.createClient();
    }

    @Test
    void queriesWaitForTheSubqueryImagesOfOthers() throws Exception {
        String sql =
                "SELECT count(*) - %1$d FROM visits WHERE token NOT IN (SELECT lower(token) FROM members WHERE id >= %1$d)";
        List<Callable<Long>> clients = LongStream.range(0, 6)
                .<Callable<Long>>mapToObj(index -> () -> QueryRows.fetchCount(client, sql.formatted(index)))
                .toList();
        assertThat(QueryRows.runConcurrently(clients)).containsOnly(700_000 - MEMBER_COUNT);
    }

    @Test
    void joinsWhoseImagesFitOnlySeparatelyRunPartitioned(@TempDir Path stateDirectory) throws IOException {
        String sql = """
                SELECT count(*) FROM members m
                JOIN (SELECT id + 1 AS id, content FROM files WHERE id * 0 = 0) a ON a.id = m.id
                JOIN (SELECT id + 2 AS id, content FROM files WHERE id * 0 = 0 AND id > 0) b ON b.id = m.id
                WHERE a.content <> b.content""";
        try (TestCluster largerCluster = TestCluster.start(
                        dataDirectory, stateDirectory, 1, List.of(), Map.of("worker.memory_limit", "110MB"));
                ZaffreClient largerClient = largerCluster.createClient()) {
            assertThat(QueryRows.fetchAll(largerClient, "EXPLAIN " + sql))
                    .noneMatch(line -> line.contains("PartitionedJoin"));
            // The order by cost would need only one of the images at a time.
            QueryRequest request =
                    QueryRequest.of(sql).withSettings(Map.of("disabled_optimizer_rules", "cost_based_join_order"));
            try (Query query = largerClient.submit(request)) {
                List<String> rows = new ArrayList<>();
                QueryRows.appendRemainingPages(query, rows);
                assertThat(rows).containsExactly("[26998]");
                assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                        .isPositive();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 27000", "LIMIT 10001, 10001"})
    void anUnorderedResultMayExceedTheSpillLimit(String limit, int expectedCount, @TempDir Path stateDirectory)
            throws IOException {
        String sql = """
                SELECT id, repeat(md5(CAST(id + row_index AS VARCHAR)), 100)
                FROM (SELECT id, row_number() OVER (PARTITION BY id % 100 ORDER BY id) AS row_index FROM files) r
                """;
        try (TestCluster smallCluster = TestCluster.start(
                        dataDirectory,
                        stateDirectory,
                        1,
                        List.of(),
                        Map.of("worker.memory_limit", "64MB", "execution.spill_limit", "1MB"));
                ZaffreClient smallClient = smallCluster.createClient()) {
            assertThat(QueryRows.fetchAll(smallClient, sql + limit)).hasSize(expectedCount);
        }
    }

    @Test
    void unorderedWindowsCanBeReadInTurn(@TempDir Path stateDirectory) throws IOException {
        String sql = """
                SELECT id, repeat(md5(CAST(id + row_index AS VARCHAR)), 100)
                FROM (SELECT id, row_number() OVER (PARTITION BY id % 100 ORDER BY id) AS row_index FROM files) r
                """;
        Map<String, String> settings = Map.of(
                "worker.memory_limit",
                "64MB",
                "execution.spill_limit",
                "120MB",
                "spool.memory_limit",
                "16MB",
                "spool.disk_limit",
                "16MB");
        try (TestCluster smallCluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), settings);
                ZaffreClient smallClient = smallCluster.createClient();
                Query first = smallClient.submit(QueryRequest.of(sql));
                Query second = smallClient.submit(QueryRequest.of(sql));
                Query third = smallClient.submit(QueryRequest.of(sql))) {
            for (Query query : List.of(first, second, third)) {
                FutureTask<Boolean> page = new FutureTask<>(() -> QueryRows.appendPage(query, new ArrayList<>(), 10));
                BlockingTasks.start(page);
                assertThat(page).succeedsWithin(Duration.ofMinutes(1));
            }
        }
    }

    @Test
    void aCachedChunkMayExpandBeyondTheCacheLimit() throws IOException {
        for (int execution = 0; execution < 20; execution++) {
            String sql = "SELECT count(*) FROM events WHERE payload LIKE '%%%02d'".formatted(10 + execution);
            assertThat(QueryRows.fetchCount(client, sql)).isEqualTo(600);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            JOIN manuals d ON r.manual_id = d.id           | 1000
            JOIN documents d ON r.id = d.id                | 188
            LEFT JOIN documents d ON r.id = d.id           | 188
            JOIN documents d ON r.id = d.kind              | 750
            LEFT JOIN documents d ON r.id - 4000 = d.kind  | 750
            """)
    void aJoinDecompressesFewLongStringsAtOnce(String join, long expectedCount) throws IOException {
        String sql =
                "SELECT count(CASE WHEN substring(d.body, r.char_index, 2) = 'ab' THEN 1 END) FROM excerpts r " + join;
        assertThat(QueryRows.fetchCount(client, sql)).isEqualTo(expectedCount);
    }
}
