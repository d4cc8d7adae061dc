package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes exports that exceed the spool after a change of every lookup row. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
@Tag("slow")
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
        // The spill limit keeps the remaining rows of a result from moving to the coordinator.
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                2,
                List.of(),
                Map.of(
                        "lookup.redis_file",
                        file.toString(),
                        "spool.memory_limit",
                        "2MB",
                        "spool.disk_limit",
                        "2MB",
                        "execution.spill_limit",
                        "1MB"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT code, score %s",
                "SELECT code, score %s LIMIT 999999",
                "SELECT code, score %s ORDER BY code",
                "SELECT md5(left(code, 4)), score, random(), random(), random() %s ORDER BY store_id"
            })
    void anExportHasEachSourceRowOnce(String template) throws IOException {
        String sql = template.formatted("FROM sales LEFT JOIN profile USING (id)");
        try (ZaffreClient client = cluster.createClient()) {
            writeProfiles(/* version= */ 1);
            List<String> expectedRows = QueryRows.fetchAll(client, sql);
            List<String> rows = new ArrayList<>();
            try (Query query = client.submit(QueryRequest.of(sql))) {
                QueryRows.appendPage(query, rows, 7_777);
                writeProfiles(/* version= */ 2);
                restartWorkers();
                QueryRows.appendRemainingPages(query, rows);
                assertThat(query.fetchStatus().statistics().get("retry_count").asInt())
                        .isPositive();
            }

            assertThat(rows.getFirst()).containsPattern("\",1\\d{3}");
            assertThat(rows.getLast()).containsPattern("\",2\\d{3}");
            assertThat(identifySourceRows(rows).equals(identifySourceRows(expectedRows)))
                    .isTrue();
        }
    }

    static Stream<Arguments> listFilteredExports() {
        return Stream.of(
                        "SELECT code, score FROM %s JOIN profile USING (id)",
                        "SELECT code, score + store_id FROM %s JOIN profile p ON p.id = s.id AND score > store_id * 9",
                        "SELECT code FROM %s JOIN profile p USING (id) JOIN profile q ON q.id = store_id + 2 AND q.score < p.score",
                        "SELECT code, size FROM %s JOIN profile p USING (id) JOIN store USING (store_id) WHERE score > size")
                .flatMap(template -> Stream.of(
                        Arguments.of(template.formatted("(SELECT * FROM sales WHERE code < '1') s"), true, true),
                        Arguments.of(template.formatted("sales s"), false, false),
                        Arguments.of(template.formatted("sales s"), false, true)));
    }

    /** Only a result that exceeds the spool and is partly delivered may fail. */
    @ParameterizedTest
    @MethodSource("listFilteredExports")
    void aFilteredExportHasEachRowOfAnUnchangedKeyOnce(String sql, boolean fitsSpool, boolean fetchesBeforeLoss)
            throws IOException {
        try (ZaffreClient client = cluster.createClient()) {
            writeProfilesExcept(0);
            Multiset<String> oldRows = HashMultiset.create(QueryRows.fetchAll(client, sql));
            List<String> rows = new ArrayList<>();
            boolean isComplete = true;
            try (Query query = client.submit(QueryRequest.of(sql))) {
                if (fetchesBeforeLoss) {
                    QueryRows.appendPage(query, rows, 7_777);
                } else {
                    Polling.waitUntil(
                            "the result has filled the spool's memory",
                            () -> cluster.readMetric(TestCluster.COORDINATOR, "zaffre_spool_disk_bytes") > 0);
                }
                writeProfilesExcept(1);
                restartWorkers();
                QueryRows.appendRemainingPages(query, rows);
                assertThat(query.fetchStatus().statistics().get("retry_count").asInt() == 0)
                        .isEqualTo(fitsSpool);
            } catch (ZaffreException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.WORKER_LOST);
                assertThat(fetchesBeforeLoss && !fitsSpool).as(e.getMessage()).isTrue();
                isComplete = false;
            }
            Multiset<String> newRows = HashMultiset.create(QueryRows.fetchAll(client, sql));
            Multiset<String> actualRows = HashMultiset.create(rows);

            if (fitsSpool || !fetchesBeforeLoss) {
                assertThat(actualRows.equals(fitsSpool ? oldRows : newRows))
                        .as("the rows of exactly one attempt")
                        .isTrue();
            } else if (isComplete) {
                assertThat(Multisets.difference(Multisets.intersection(oldRows, newRows), actualRows)
                                .size())
                        .as("missing rows")
                        .isZero();
            }
            assertThat(Multisets.difference(actualRows, Multisets.union(oldRows, newRows))
                            .size())
                    .as("unexpected rows")
                    .isZero();
        }
    }

    private static void restartWorkers() {
        for (String workerId : List.of("worker-0", "worker-1")) {
            cluster.stopNode(workerId);
            cluster.startWorker(workerId);
        }
    }

    private static void writeProfilesExcept(int lastDigit) {
        server.runCommands(
                "EVAL \"for i = 0, 999 do if i %% 10 == %d then redis.call('DEL', 'p:' .. i) else redis.call('HSET', 'p:' .. i, 'score', i) end end\" 0"
                        .formatted(lastDigit));
    }

    /** Reduces each row to its first column and its lookup key, which is the score without its version. */
    private static Multiset<String> identifySourceRows(List<String> rows) {
        return HashMultiset.create(rows.stream()
                .map(row -> {
                    int commaIndex = row.indexOf(',');
                    return row.substring(0, commaIndex) + row.substring(commaIndex + 2, commaIndex + 5);
                })
                .toList());
    }

    private static void writeProfiles(int version) {
        server.runCommands("EVAL \"for i = 0, 999 do redis.call('HSET', 'p:' .. i, 'score', %d * 1000 + i) end\" 0"
                .formatted(version));
    }
}
