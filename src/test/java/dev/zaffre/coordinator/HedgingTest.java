package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.RequestInterceptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups over real sockets: in a flat cluster, in a tree, and with two-hop shuffles. */
@Tag("slow")
class HedgingTest {
    private static final int WORKER_COUNT = 6;
    private static final List<String> STATEMENTS = List.of(
            "SELECT id % 7, count(*), max(code) FROM facts GROUP BY 1 ORDER BY 1",
            "SELECT code, id % 11, count(*), max(id) FROM facts GROUP BY 1, 2 ORDER BY 4 DESC LIMIT 20",
            "SELECT count(DISTINCT id - id % 2), count(*) FROM facts",
            "SELECT f.id, p.score FROM facts f LEFT JOIN profile p ON p.id = f.code ORDER BY f.code, f.id LIMIT 50",
            "SELECT id FROM facts WHERE id BETWEEN 4000 AND 4010 ORDER BY id",
            "SELECT count(*) FROM (SELECT id FROM facts WHERE code < 9 UNION ALL SELECT code FROM facts LIMIT 70000)",
            "SELECT count(*) FROM facts WHERE id < 0",
            "SELECT id, code FROM facts ORDER BY code DESC, id");

    @TempDir
    static Path dataDirectory;

    @TempDir
    Path stateDirectory;

    @BeforeAll
    static void writeTables() {
        DuckDb.writeParquet(
                dataDirectory.resolve("facts"),
                "SELECT range AS id, range * 7919 % 30011 AS code, range // 5000 AS part FROM range(120000) ORDER BY 1",
                "PARTITION_BY (part)");
        DuckDb.writeParquet(
                dataDirectory.resolve("profile/0.parquet"), "SELECT range AS id, range * 3 AS score FROM range(9)");
    }

    @ParameterizedTest
    @CsvSource({"32, 64, merge", "2, 4, range"})
    void theResultsOfBackupsEqualThoseOfDuckDb(String fanIn, String maxPartitionCount, String sortStrategy)
            throws IOException {
        Map<String, String> settings = Map.of(
                "query.hedging", "always",
                "exchange.fan_in", fanIn,
                "exchange.max_partitions", maxPartitionCount,
                "exchange.rows_per_task", "1000",
                "coordinator.max_listed_splits", fanIn,
                "sort.strategy", sortStrategy);
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, WORKER_COUNT, List.of("profile:id"), settings);
                ZaffreClient client = cluster.createClient()) {
            for (String sql : STATEMENTS) {
                List<String> expected = runInDuckDb(sql);
                for (int run = 0; run < 4; run++) {
                    assertThat(QueryRows.fetchAll(client, sql)).as(sql).isEqualTo(expected);
                }
            }
            assertThat(cluster.sumMetric("zaffre_backup_commits_total")).isPositive();
            Polling.waitUntil(
                    "workers hold no task and no retained output",
                    () -> cluster.sumMetric("zaffre_active_tasks") + cluster.sumMetric("zaffre_query_memory_bytes")
                            == 0);
        }
    }

    @Test
    void aWorkerThatStartsItsTasksLateIsReplaced() throws Exception {
        Map<String, String> settings = Map.of("exchange.fan_in", "2", "exchange.rows_per_task", "1000");
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, WORKER_COUNT, List.of("profile:id"), settings);
                ZaffreClient client = cluster.createClient()) {
            RequestInterceptor.wrapHandler(
                    cluster.getNode("worker-1"), ControlMessages.START, handler -> (parent, start, spec) -> {
                        ByteBuf copy = Unpooled.copiedBuffer(spec);
                        return CompletableFuture.completedFuture(copy)
                                .thenComposeAsync(
                                        payload -> handler.handleRequest(parent, start, payload),
                                        CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));
                    });

            for (String sql : STATEMENTS.subList(0, 5)) {
                assertThat(QueryRows.fetchAll(client, sql)).as(sql).isEqualTo(runInDuckDb(sql));
            }
            assertThat(cluster.sumMetric("zaffre_backup_commits_total")).isPositive();
        }
    }

    private static List<String> runInDuckDb(String sql) {
        String tables = "WITH facts AS (FROM '%1$s/facts/*/*.parquet'), profile AS (FROM '%1$s/profile/*.parquet') ";
        return DuckDb.readRows(tables.formatted(dataDirectory) + sql).stream()
                .map(row -> row.toString().replace(" ", ""))
                .toList();
    }
}
