package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayedShuffleTest {
    private static final List<String> QUERIES = List.of(
            "SELECT code, count(*), min(id) FROM facts GROUP BY 1 ORDER BY 2 DESC, 3 LIMIT 20000",
            "SELECT id, code, coalesce(length(name), 0) FROM facts ORDER BY code DESC, id",
            "SELECT count(*), sum(id - previous)::BIGINT FROM (SELECT id, lag(id) OVER (PARTITION BY code ORDER BY id) AS previous FROM facts) t",
            "SELECT sum(first_rank * id % 1000)::BIGINT, sum(second_rank * id % 1000)::BIGINT FROM (SELECT id, rank() OVER (PARTITION BY"
                    + " code, name ORDER BY id) AS first_rank, rank() OVER (PARTITION BY code ORDER BY name) AS second_rank FROM facts) t",
            "SELECT count(*), count(a.id), count(b.name) FROM facts a FULL JOIN facts b ON a.code = b.id + 40000");

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "relays on the worker of the producer, 64, 2",
        "relays that forward frames, 2, 320",
        "relays that partition again, 2, 2"
    })
    void queriesAndWritesKeepEveryRow(
            String name, String maxPartitionCount, String maxStreamCount, @TempDir Path data, @TempDir Path state)
            throws Exception {
        DuckDb.writeParquet(
                data.resolve("facts"),
                "SELECT range AS id, range * 7919 % 60013 AS code, nullif((range % 977)::VARCHAR, '5') AS name,"
                        + " range // 10000 AS part FROM range(200000)",
                "PARTITION_BY (part)");
        Map<String, String> settings = Map.of(
                "node.cpu_count", "2",
                "exchange.fan_in", "2",
                "exchange.max_partitions", maxPartitionCount,
                "exchange.max_streams", maxStreamCount,
                "exchange.rows_per_task", "1000",
                "planner.partitioned_join_rows", "0",
                "sort.strategy", "range");
        try (TestCluster cluster = TestCluster.start(data, state, 5, List.of(), settings);
                ZaffreClient client = cluster.createClient()) {
            QueryRows.fetchAll(client, "CREATE TABLE copied WITH (partition_by = 'part') AS SELECT * FROM facts");
            for (String sql : QUERIES) {
                List<String> expected =
                        DuckDb.readRows("WITH facts AS (FROM '" + data + "/facts/*/*.parquet') " + sql).stream()
                                .map(row -> row.toString().replace(" ", ""))
                                .toList();
                assertThat(QueryRows.fetchAll(client, sql).equals(expected))
                        .as(sql)
                        .isTrue();
                assertThat(QueryRows.fetchAll(client, sql.replace("facts", "copied"))
                                .equals(expected))
                        .as(sql)
                        .isTrue();
            }
        }
    }
}
