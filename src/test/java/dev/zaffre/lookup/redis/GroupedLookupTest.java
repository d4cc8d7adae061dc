package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups by the key of a lookup table whose rows keep changing. Without a change stream, each worker reads them at its own time. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
@Tag("slow")
class GroupedLookupTest {
    private static final int FILE_COUNT = 6;
    private static final int KEY_COUNT = 50_000;
    private static final int REDUCED_KEY_COUNT = 150_000;
    private static final int CHANGING_KEY_COUNT = 100;

    @AutoClose
    private static RedisServer server;

    private static Process writer;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        for (int index = 0; index < FILE_COUNT; index++) {
            DuckDb.writeParquet(
                    directory.resolve("data/sales/" + index + ".parquet"),
                    "SELECT range AS id, 1 AS amount, %d AS store FROM range(%d)".formatted(index, KEY_COUNT));
            DuckDb.writeParquet(
                    directory.resolve("data/visits/" + index + ".parquet"),
                    "SELECT range AS id FROM range(%d)".formatted(REDUCED_KEY_COUNT));
        }
        server = new RedisServer(directory);
        String script =
                "for key = 1, %d do redis.call('HSET', 'p:' .. key, 'parity', redis.call('HINCRBY', 'p:' .. key, 'score', 1) %% 2) end"
                        .formatted(CHANGING_KEY_COUNT);
        server.runCommands("HSET p:0 score 0 parity 0\nACL SETUSER default -client|tracking");
        writer = new ProcessBuilder(
                        "redis-cli",
                        "-u",
                        server.getUri().replace("//:", "//default:"),
                        "-r",
                        "-1",
                        "-i",
                        "0.001",
                        "EVAL",
                        script,
                        "0")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        Path file = Files.writeString(directory.resolve("redis.json"), """
                {"endpoints": ["%s"], "tables": [{"name": "profile", "key_column": "id", "key_prefix": "p:", "row_count": 50000,
                                                  "columns": {"id": "BIGINT", "score": "BIGINT", "parity": "BIGINT"}}]}
                """.formatted(server.getUri()));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                3,
                List.of(),
                Map.of("lookup.redis_file", file.toString()));
        client = cluster.createClient();
    }

    @AfterAll
    static void stopWriter() {
        writer.destroy();
    }

    @Test
    void aGroupOfASelectiveLookupHasAllItsRowsOrNone() throws IOException {
        String sql = "SELECT count(*) FROM visits JOIN profile USING (id) WHERE parity = 0 GROUP BY id";

        assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql)).anyMatch(line -> line.contains("SEMI"));
        for (int run = 0; run < 2; run++) {
            assertThat(QueryRows.fetchAll(client, sql)).containsOnly("[" + FILE_COUNT + "]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(amount) FROM sales GROUP BY id HAVING id IN (SELECT id FROM profile WHERE score % 2 = 0)",
                "SELECT total FROM (SELECT id, count(*) AS total FROM sales GROUP BY id) t JOIN profile USING (id) WHERE score % 2 = 0",
                "SELECT count(*) FROM sales JOIN profile USING (id) WHERE score % 2 = 0 GROUP BY id",
                "SELECT count(*) FROM sales s JOIN profile p ON p.id = s.id GROUP BY p.id, score",
                "SELECT sum(amount + 0 * score)::bigint FROM sales JOIN profile USING (id) WHERE score % 2 = 0 GROUP BY id",
                "SELECT count(p.id) FROM sales s LEFT JOIN profile p ON p.id = s.id AND score % 2 = 0 GROUP BY s.id HAVING count(score) > 0",
                "SELECT count(*) FROM sales s JOIN profile p ON p.id = s.id AND score % 2 <= 0 * store GROUP BY s.id",
                "SELECT count(DISTINCT store) FROM sales JOIN profile USING (id) WHERE score % 2 = 0 GROUP BY id",
                "SELECT count(*) FROM sales JOIN profile USING (id) WHERE score % 2 = 0 GROUP BY id::text",
                "SELECT sum(amount + 0 * score)::bigint FROM sales s JOIN profile p ON p.id = s.id WHERE score % 2 = 0 GROUP BY 'C-' || p.id",
                "SELECT sum(amount + 0 * score)::bigint FROM (SELECT *, id + 1 AS label FROM sales) s JOIN profile USING (id)"
                        + " WHERE score % 2 = 0 GROUP BY label",
                "SELECT count(*) OVER (PARTITION BY id) FROM sales JOIN profile USING (id) WHERE score % 2 = 0",
            })
    void aGroupHasAllItsRowsOrNone(String sql) throws IOException {
        for (int run = 0; run < 2; run++) {
            assertThat(QueryRows.fetchAll(client, sql)).containsOnly("[" + FILE_COUNT + "]");
        }
    }
}
