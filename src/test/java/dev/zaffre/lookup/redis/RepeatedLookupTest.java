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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries whose plans repeat a lookup, while one of the rows keeps changing. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
@Tag("slow")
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
        DuckDb.writeParquet(
                directory.resolve("data/orders/0.parquet"),
                "SELECT nullif(range, 199999) AS id, range AS position FROM range(200000)");
        server = new RedisServer(directory);
        server.runCommands("HSET p:2 score 0\nHSET p:3 score -1\nHSET c:7 segment gold\nHSET c:150000 age invalid");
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
                                                  "columns": {"id": "INTEGER", "score": "BIGINT"}},
                                                 {"name": "customer", "key_column": "id", "key_prefix": "c:", "row_count": 600000,
                                                  "columns": {"id": "BIGINT", "segment": "VARCHAR", "age": "INTEGER"}}]}
                """.formatted(server.getUri()));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                2,
                List.of(),
                Map.of("lookup.redis_file", file.toString(), "broadcast.max_size", "2MB"));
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
                "WITH t AS (SELECT id, max(score) AS score FROM profile GROUP BY id),"
                        + " u AS (SELECT score, count(*) FROM orders JOIN profile USING (id) GROUP BY 1)"
                        + " SELECT count(*) FROM u a JOIN u b USING (score), t c, t d WHERE c.id = 1 AND d.id = 1 AND c.score = d.score",
                "SELECT count(*) FROM sales s WHERE id < 9 AND (SELECT score FROM sales t JOIN profile p USING (id)"
                        + " WHERE t.id = s.id ORDER BY score LIMIT 1) IS NOT NULL",
                "WITH t AS (SELECT score FROM sales JOIN profile USING (id) ORDER BY id LIMIT 5)"
                        + " SELECT count(*) FROM t a JOIN t b USING (score) JOIN t c USING (score)"
            })
    void everyEvaluationSeesTheSameThreeRows(String sql) throws IOException {
        assertThat(QueryRows.fetchCount(client, sql)).isEqualTo(3);
    }

    /** The looked-up rows of these queries exceed {@code broadcast.max_size}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH t AS (SELECT score, count(*) AS n FROM orders JOIN profile USING (id) GROUP BY 1)"
                        + " SELECT count(*) FROM t a JOIN t b USING (score) WHERE 3 * a.n = (SELECT sum(n) FROM t)",
                "WITH j AS (SELECT * FROM orders JOIN profile USING (id)), t AS (SELECT score, sum(id::double) AS n FROM j GROUP BY 1)"
                        + " SELECT count(*) FROM t a WHERE n = (SELECT max(n) FROM t WHERE score = a.score)",
                "WITH t AS (SELECT position, score FROM orders JOIN profile USING (id) ORDER BY -id LIMIT 5)"
                        + " SELECT position FROM (SELECT * FROM t LIMIT 1) a JOIN t b USING (position, score)",
                "WITH p AS (SELECT * FROM profile WHERE id IN (1, 2, 3)), t AS (SELECT score, count(segment) FROM orders"
                        + " LEFT JOIN customer c USING (id) LEFT JOIN (SELECT * FROM p LIMIT 3) q ON q.id = position GROUP BY 1)"
                        + " SELECT count(*) FROM t a JOIN t b USING (score) JOIN p USING (score)",
                "WITH t AS (SELECT segment, count(*) AS n FROM orders LEFT JOIN customer USING (id) GROUP BY 1)"
                        + " SELECT count(*) FROM t a JOIN t b ON a.n <= b.n"
            })
    void aSmallWithQueryOverManyKeysIsEvaluatedOnce(String sql) throws IOException {
        everyEvaluationSeesTheSameThreeRows(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH t AS (SELECT score FROM orders LEFT JOIN profile USING (id))"
                        + " SELECT count(*) FROM t WHERE score <= (SELECT max(score) FROM t)",
                "SELECT count(*) FROM orders LEFT JOIN profile p USING (id)"
                        + " WHERE (SELECT count(*) FROM sales WHERE id = 0 AND id < p.score + 2) = 1"
            })
    void aLargeWithQueryOverManyKeysFinishes(String sql) throws IOException {
        everyEvaluationSeesTheSameThreeRows(sql);
    }

    @Test
    void manyReferencesStayWithinTheFragmentLimit() throws IOException {
        everyEvaluationSeesTheSameThreeRows("WITH t AS (SELECT p.score, q.score AS other FROM orders o"
                + " LEFT JOIN profile p ON p.id = o.id LEFT JOIN profile q ON q.id = p.score WHERE o.id = 1) SELECT -61"
                + " + (SELECT count(*) FROM t WHERE coalesce(score + other, 0) >= 0)".repeat(64));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1      | JOIN customer USING (id) WHERE segment = 'gold'
            1      | WHERE id IN (SELECT id FROM customer WHERE segment LIKE '%old%')
            199998 | WHERE id NOT IN (SELECT id FROM customer WHERE segment = 'gold')
            """)
    void aStringFilterAddsNoScanOfTheLookupTable(long expectedCount, String clauses) throws IOException {
        assertThat(QueryRows.fetchCount(client, "SELECT count(*) FROM orders " + clauses))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM (SELECT id, id * id / id IN (SELECT id FROM profile) AS is_known FROM sales) s WHERE id > 0 AND is_known IS TRUE",
                "WITH t AS (SELECT id, (CASE WHEN id = 0 THEN 'none' ELSE id::text END)::bigint AS k FROM sales)"
                        + " SELECT count(*) FROM (SELECT id, k IN (SELECT id FROM profile) AS is_known FROM t) s WHERE id BETWEEN 1 AND 6 AND NOT is_known",
                "WITH t AS (SELECT score, count(*) AS n, 1 / sum(score) AS ratio FROM orders JOIN profile USING (id) GROUP BY 1)"
                        + " SELECT count(*) FROM t WHERE n = (SELECT max(n) FROM t)",
                "WITH t AS (SELECT score, sum(id) / sum(score) AS ratio FROM orders JOIN profile USING (id) GROUP BY 1)"
                        + " SELECT 3 * count(*) FROM t WHERE score < 0 AND ratio = (SELECT max(ratio) FROM t WHERE score < 0)"
            })
    void excludedRowsAndColumnsAreNotEvaluated(String sql) throws IOException {
        everyEvaluationSeesTheSameThreeRows(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH t AS (SELECT score, count(*) AS n, 1 / sum(score) AS ratio FROM orders JOIN profile USING (id) GROUP BY 1 ORDER BY 1)"
                        + " SELECT count(*) FROM t WHERE n = (SELECT max(n) FROM t)",
                "WITH t AS (SELECT score, sum(id / score) AS ratio FROM orders JOIN profile USING (id) GROUP BY 1)"
                        + " SELECT -ratio::bigint FROM t WHERE score < 0 AND ratio = (SELECT max(ratio) FROM t WHERE score < 0)",
                "WITH t AS (SELECT segment, count(*) AS n, max(age) FROM orders LEFT JOIN customer USING (id) GROUP BY 1)"
                        + " SELECT count(*) FROM t a JOIN t b ON a.n <= b.n"
            })
    void excludedColumnsBelowASortAreNotEvaluated(String sql) throws IOException {
        everyEvaluationSeesTheSameThreeRows(sql);
    }

    @Test
    void randomValuesAboveASnapshotAgree() throws IOException {
        everyEvaluationSeesTheSameThreeRows(
                "WITH t AS (SELECT score, random() / count(*) AS r FROM orders JOIN profile USING (id) GROUP BY 1)"
                        + " SELECT count(*) FROM t a JOIN t b USING (score, r)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id IS NULL OR %s", "%s OR id IS NULL", "CASE WHEN id IS NULL THEN true ELSE %s END"})
    void notInSearchesNoKeysIfANullTestDecidesTheResult(String condition) throws IOException {
        everyEvaluationSeesTheSameThreeRows("SELECT count(*) FROM orders WHERE position IN (1, 2, 199999) AND ("
                + condition.formatted("id NOT IN (SELECT id FROM customer WHERE age > 150)") + ")");
    }

    @ParameterizedTest
    @ValueSource(strings = {"position IN (1, 2, 199999) AND (id IS NULL OR %s)", "position < 3 AND %s"})
    void totalsByKeyAfterNotInSearchNoFurtherKeys(String condition) throws IOException {
        everyEvaluationSeesTheSameThreeRows("SELECT count(*) FROM (SELECT id FROM orders WHERE "
                + condition.formatted("id NOT IN (SELECT id FROM customer WHERE age > 150)") + " GROUP BY id) t");
    }

    /** A search of all keys would fail on the invalid age of customer 150000. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE position < 3",
                "WHERE position IN (1, 2, 3, 199999) AND o.id IS NOT NULL",
                "JOIN sales s ON s.id = o.position WHERE s.id < 3",
                "JOIN profile p ON p.id = o.id WHERE position < 9"
            })
    void notInSearchesNoFurtherKeysUnlessASelectedKeyIsNull(String clauses) throws IOException {
        everyEvaluationSeesTheSameThreeRows("SELECT count(*) FROM orders o " + clauses
                + " AND o.id NOT IN (SELECT id FROM customer WHERE age > 150)");
    }
}
