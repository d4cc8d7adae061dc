package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static dev.zaffre.testing.QueryRows.fetchCount;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs SQL on lookup tables in a real server. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
class RedisQueryTest {
    private static final String CONFIGURATION = """
            {"endpoints": ["%s"], "tables": [
              {"name": "profile", "key_column": "id", "key_prefix": "p:", "columns": {"id": "INTEGER", "score": "BIGINT"}},
              {"name": "account", "key_column": "id", "key_prefix": "p:", "columns": {"id": "BIGINT", "score": "BIGINT"}},
              {"name": "label", "key_column": "name", "key_prefix": "p:", "columns": {"name": "VARCHAR"}},
              {"name": "blocked", "key_column": "id", "key_prefix": "b:", "columns": {"id": "BIGINT"}}]}
            """;

    @AutoClose
    private static RedisServer server;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    private static Path configurationFile;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        DuckDb.writeParquet(
                directory.resolve("data/sales/0.parquet"),
                "SELECT nullif(range, 0) AS id, nullif(range, 0)::DOUBLE / 2 AS half, range AS position FROM range(22000)");
        server = new RedisServer(directory);
        server.runCommands("HSET p:1 score 7\nHSET p:21999 score 9");
        // These keys have the prefix of the table blocked, but none is one of its rows.
        server.runCommands("HSET b:text score 1\nHSET b:007 score 1\nSET b:-5 text");
        configurationFile =
                Files.writeString(directory.resolve("redis.json"), CONFIGURATION.formatted(server.getUri()));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                2,
                List.of(),
                Map.of("lookup.redis_file", configurationFile.toString(), "query.hedging", "off"));
        client = cluster.createClient();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1     | sales s JOIN profile p ON p.id = s.half
            1     | account p JOIN sales s ON p.id = s.half
            1     | sales s JOIN profile p ON p.id = s.half::real
            0     | sales s JOIN profile p ON p.id = s.half * 1e300
            21999 | sales s LEFT JOIN (SELECT id, score + 1 AS x FROM account) p ON p.id = s.half WHERE x IS NULL
            1     | sales s WHERE EXISTS (SELECT 1 FROM profile p WHERE p.id = s.half)
            1     | sales WHERE half IN (SELECT id FROM account)
            21998 | sales WHERE half NOT IN (SELECT id FROM account)
            1     | profile WHERE id IN (1, 3000000000)
            1     | profile WHERE id IN (1.2, 21999, 5)
            0     | profile WHERE id = 3000000000
            1     | account WHERE id = 1::double
            0     | account WHERE id = 1.2::double OR id = 'NaN'::double
            2     | profile WHERE id IN (SELECT id::decimal(12,2) FROM sales)
            1     | profile WHERE id IN (SELECT half::decimal(12,2) FROM sales)
            1     | account WHERE id IN (SELECT half FROM sales)
            """)
    void keysAreFoundByValuesOfOtherNumericTypes(long expectedCount, String from) throws IOException {
        assertThat(fetchCount(client, "SELECT count(*) FROM " + from)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            21997 | id NOT IN (SELECT id FROM profile)
            21998 | id NOT IN (SELECT id FROM profile WHERE score = 7)
            21998 | id NOT IN (SELECT id FROM profile WHERE score = 9)
            21999 | id IS NOT NULL AND id NOT IN (SELECT id FROM blocked)
            """)
    void anyMatchingKeyDecidesNotInForNull(long expectedCount, String condition) throws IOException {
        assertThat(fetchCount(client, "SELECT count(*) FROM sales WHERE " + condition))
                .isEqualTo(expectedCount);
    }

    /** The filter excludes the existence probe, so only a matching outer key can decide. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            21998 | sales WHERE id::text::bigint
            21998 | sales WHERE id + 1
            43996 | (SELECT id FROM sales UNION ALL SELECT id FROM sales) s WHERE id
            1     | (VALUES (21999), (5), (NULL)) s(id) WHERE id
            21998 | (SELECT lead(id) OVER (ORDER BY position) AS id FROM sales) s WHERE id
            1     | sales s LEFT JOIN account a ON a.id = s.id WHERE a.score + 21990
            21998 | sales s LEFT JOIN sales t ON s.id = t.id WHERE coalesce(s.id, t.id)
            """)
    void aComputedMatchingKeyDecidesNotInForNull(long expectedCount, String source) throws IOException {
        assertThat(fetchCount(
                        client, "SELECT count(*) FROM " + source + " NOT IN (SELECT id FROM profile WHERE score = 9)"))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            21999 | sales WHERE -id NOT IN (SELECT id FROM profile)
            21999 | sales WHERE (-id)::text NOT IN (SELECT name FROM label)
            21999 | sales s WHERE EXISTS (SELECT 1 FROM sales t WHERE t.position = s.position AND -t.id NOT IN (SELECT id FROM account))
            43998 | (WITH w AS (SELECT id FROM sales WHERE -id NOT IN (SELECT id FROM account)) SELECT * FROM w UNION ALL SELECT * FROM w) s
            22000 | sales WHERE CASE WHEN id IN (SELECT id FROM blocked) THEN 0 ELSE 1 END = 1
            """)
    void nullIsComparedWithoutAMatchingOuterKey(long expectedCount, String from) throws IOException {
        assertThat(fetchCount(client, "SELECT count(*) FROM " + from)).isEqualTo(expectedCount);
    }

    @Test
    void aKeyWithSharedOperandsDecidesNotInForNull() throws IOException {
        String key = "nullif(".repeat(10) + "id::text::bigint" + ", -1)".repeat(10);

        aComputedMatchingKeyDecidesNotInForNull(21_998, "sales WHERE " + key);
    }

    @Test
    void notInDoesNotRequireThePermissionToSampleKeys() throws IOException {
        server.runCommands("ACL SETUSER default -randomkey");
        try {
            anyMatchingKeyDecidesNotInForNull(21_997, "id NOT IN (SELECT id FROM profile)");
            aResultThatNeedsAScanIsNotGuessed("sales WHERE -id NOT IN (SELECT id FROM profile)");
        } finally {
            server.runCommands("ACL SETUSER default +randomkey");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sales WHERE id NOT IN (SELECT id FROM blocked)",
                "sales s JOIN account a ON a.id = s.half * 1e16"
            })
    void aResultThatNeedsAScanIsNotGuessed(String from) {
        assertFailure(ErrorCode.UNSUPPORTED, () -> fetchCount(client, "SELECT count(*) FROM " + from));
    }

    @Test
    void notInLooksUpOnlyASampleOfATableWithoutNull() throws IOException {
        String sql = "SELECT count(*) FROM sales s WHERE id = 5 AND s.position NOT IN (SELECT id FROM blocked)";
        long earlierMissCount = cluster.sumMetric("zaffre_lookup_cache_misses_total");

        assertThat(fetchCount(client, sql)).isEqualTo(1);
        assertThat(cluster.sumMetric("zaffre_lookup_cache_misses_total") - earlierMissCount)
                .isLessThan(22_000);
    }

    @Test
    void aJoinToALookedUpColumnIsNoCrossJoin() throws IOException {
        String sql =
                "SELECT count(*) FROM (VALUES (1), (2), (21999)) d(id) JOIN profile p ON p.id = d.id JOIN sales s ON s.id = p.score";

        assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql))
                .noneMatch(line -> line.contains("Join INNER") && line.contains("keys=[]"));
        assertThat(fetchCount(client, sql)).isEqualTo(2);
    }

    @Test
    @ExpectedToFail("Only a scan can show that a Redis table is empty")
    void nullIsNotInAnEmptyTable() throws IOException {
        assertThat(fetchCount(client, "SELECT count(*) FROM sales WHERE id NOT IN (SELECT id FROM blocked)"))
                .isEqualTo(22_000);
    }

    @Test
    void aSubqueryAvoidsABuilderThatCannotReadTheStore() throws IOException {
        restartWorker(server.getUri().replace("@", "-wrong@"));
        try {
            // Each query has a random builder.
            for (int index = 0; index < 20; index++) {
                assertThat(fetchCount(
                                client,
                                "SELECT count(*) FROM sales WHERE id < (SELECT score FROM profile WHERE id = 1)"))
                        .isEqualTo(6);
            }
        } finally {
            restartWorker(server.getUri());
        }
    }

    private static void restartWorker(String uri) throws IOException {
        Files.writeString(configurationFile, CONFIGURATION.formatted(uri));
        cluster.stopNode("worker-0");
        cluster.startWorker("worker-0");
    }
}
