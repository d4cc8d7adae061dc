package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes exports after a change of the lookup rows that filter them. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
class ResumedLookupTest {
    @AutoClose
    private static RedisServer server;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        DuckDb.writeParquet(
                directory.resolve("data/sales/0.parquet"),
                "SELECT md5(range::varchar) AS code, range % 1000 AS id, range % 7 AS store_id FROM range(300000)");
        DuckDb.writeParquet(
                directory.resolve("data/store/0.parquet"),
                "SELECT range AS store_id, range * 30 AS size FROM range(7)");
        server = new RedisServer(directory);
        Path file = Files.writeString(directory.resolve("redis.json"), """
                {"endpoints": ["%s"], "tables": [{"name": "profile", "key_column": "id", "key_prefix": "p:", "row_count": 1000,
                                                  "columns": {"id": "BIGINT", "score": "BIGINT"}}]}
                """.formatted(server.getUri()));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                2,
                List.of(),
                Map.of("lookup.redis_file", file.toString(), "spool.memory_limit", "2MB", "spool.disk_limit", "2MB"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT code, score FROM sales JOIN profile USING (id)",
                "SELECT code, score + store_id FROM sales s JOIN profile p ON p.id = s.id AND score > store_id * 9",
                "SELECT code FROM sales s JOIN profile p USING (id) JOIN profile q ON q.id = store_id + 2 AND q.score < p.score",
                "SELECT code, size FROM sales s JOIN profile p USING (id) JOIN store USING (store_id) WHERE score > size"
            })
    void anExportWithoutTheKeyHasEachRowOfAnUnchangedKeyOnce(String sql) throws IOException {
        try (ZaffreClient client = cluster.createClient()) {
            writeProfilesExcept(0);
            Multiset<String> oldRows = HashMultiset.create(QueryRows.fetchAll(client, sql));
            List<String> rows = new ArrayList<>();
            try (Query query = client.submit(QueryRequest.of(sql))) {
                QueryRows.appendPage(query, rows, 7_777);
                writeProfilesExcept(1);
                for (String workerId : List.of("worker-0", "worker-1")) {
                    cluster.stopNode(workerId);
                    cluster.startWorker(workerId);
                }
                QueryRows.appendRemainingPages(query, rows);
                assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                        .isPositive();
            }
            Multiset<String> newRows = HashMultiset.create(QueryRows.fetchAll(client, sql));
            Multiset<String> actualRows = HashMultiset.create(rows);

            assertThat(Multisets.difference(Multisets.intersection(oldRows, newRows), actualRows)
                            .size())
                    .as("missing rows")
                    .isZero();
            assertThat(Multisets.difference(actualRows, Multisets.union(oldRows, newRows))
                            .size())
                    .as("unexpected rows")
                    .isZero();
            assertThat(newRows.equals(HashMultiset.create(QueryRows.fetchAll(client, sql + " LIMIT 999999"))))
                    .as("a plan without hidden columns has the same rows")
                    .isTrue();
        }
    }

    private static void writeProfilesExcept(int lastDigit) {
        server.runCommands(
                "EVAL \"for i = 0, 999 do if i %% 10 == %d then redis.call('DEL', 'p:' .. i) else redis.call('HSET', 'p:' .. i, 'score', i) end end\" 0"
                        .formatted(lastDigit));
    }
}
