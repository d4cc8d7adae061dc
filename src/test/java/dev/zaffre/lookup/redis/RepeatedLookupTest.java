package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries whose plans repeat a lookup, while one of the rows keeps changing. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
class RepeatedLookupTest {
    @AutoClose
    private static RedisServer server;

    private static Process writer;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        DuckDb.writeParquet(directory.resolve("data/sales/0.parquet"), "SELECT range AS id FROM range(20000)");
        server = new RedisServer(directory);
        server.runCommands("HSET p:2 score 0\nHSET p:3 score -1");
        writer = new ProcessBuilder("redis-cli -p %d -a %s -r -1 -i 0.0005 HINCRBY p:1 score 1"
                        .formatted(server.port, RedisServer.PASSWORD)
                        .split(" "))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        Polling.waitUntil(
                "the changing row exists",
                () -> server.runCommands("EXISTS p:1").contains("1"));
        Path file = Files.writeString(directory.resolve("redis.json"), """
                {"endpoints": ["%s"], "tables": [{"name": "profile", "key_column": "id", "key_prefix": "p:", "row_count": 3,
                                                  "columns": {"id": "INTEGER", "score": "BIGINT"}}]}
                """.formatted(server.getUri()));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                2,
                List.of(),
                Map.of("lookup.redis_file", file.toString()));
        client = cluster.createClient();
    }

    @AfterAll
    static void stopWriter() {
        writer.destroy();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM sales JOIN profile p USING (id) WHERE (SELECT count(*) FROM sales WHERE id = 0 AND id < p.score + 2) = 1",
                "WITH t AS (SELECT score FROM sales JOIN profile USING (id)) SELECT count(*) FROM t WHERE score IN (SELECT score FROM t)",
                "WITH t AS (SELECT * FROM sales LEFT JOIN profile USING (id)) SELECT count(*) FROM t a JOIN t b"
                        + " ON a.id = b.id AND a.score IS NOT DISTINCT FROM b.score WHERE a.id IN (0, 1, 2, 3) AND b.id <> 2",
                "WITH t AS (SELECT * FROM profile WHERE score > -2) SELECT count(*) FROM sales s JOIN t USING (id)"
                        + " WHERE score IN (SELECT score FROM t WHERE id IN (1, 2, 3, 4))",
                "SELECT count(*) FROM sales s WHERE id < 9 AND (SELECT score FROM sales t JOIN profile p USING (id)"
                        + " WHERE t.id = s.id ORDER BY score LIMIT 1) IS NOT NULL",
                "WITH t AS (SELECT score FROM sales JOIN profile USING (id) ORDER BY id LIMIT 5)"
                        + " SELECT count(*) FROM t a JOIN t b USING (score) JOIN t c USING (score)"
            })
    void everyEvaluationSeesTheSameThreeRows(String sql) throws IOException {
        assertThat(QueryRows.fetchCount(client, sql)).isEqualTo(3);
    }
}
