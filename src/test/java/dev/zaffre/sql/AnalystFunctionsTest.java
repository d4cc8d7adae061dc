package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The functions that PostgreSQL lacks, and the storage and the binary form of arrays, JSON and times. */
@Tag("slow")
class AnalystFunctionsTest {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        DuckDb.writeParquet(
                directory.resolve("data/events/0.parquet"),
                "SELECT range AS id, '{\"n\": ' || range || '}' AS body FROM range(10000)");
        cluster = TestCluster.start(directory.resolve("data"), directory.resolve("state"), 2, List.of(), Map.of());
        connection = DriverManager.getConnection(
                cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre?user=ann&prepareThreshold=-1");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            date_format(TIMESTAMP '2025-01-05 13:04:05', '%Y-%m-%d %H:%i:%s %W %e%b %p 100%%') => 2025-01-05 13:04:05 Sunday 5Jan PM 100%
            from_unixtime(1767225600)::text || ' ' || to_unixtime(TIMESTAMP '2026-01-01')     => 2026-01-01 00:00:00 1767225600
            day_of_week(DATE '2025-01-05') || ' ' || last_day_of_month(DATE '2024-02-10')     => 7 2024-02-29
            json_extract_scalar('{"a": [{"b c": "x"}]}', '$.a[0]["b c"]')                     => x
            coalesce(json_extract_scalar('{"a": []}', '$.a'), json_extract_scalar('{', '$'), 'none') => none
            count(try(1 / id)) || ' ' || approx_distinct(id, 0.01) FROM events                => 9999 10000
            sum((body ->> 'n')::int) FROM events                                              => 49995000
            count(*) || ' ' || sum(e) FROM events, unnest(ARRAY[id, -id, 1]) e                => 30000 10000
            body FROM (SELECT * FROM events) e(first, body) WHERE first = 7                   => {"n": 7}
            count(*) BETWEEN 4000 AND 6000 OR NULL FROM events TABLESAMPLE BERNOULLI (50)     => true
            """)
    void expressionHasItsValue(String query, String expected) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT " + query)) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getObject(1)).hasToString(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            array_to_string(string_to_array(repeat('a', n), NULL), repeat('x', n))               | exceeds the maximum of 1GB
            concat('[', repeat('1e400,', n), '1]')::jsonb                                       | expands to over 8 times
            concat('{', repeat('1e400,', n), '1}')::numeric[]                                    | expands to over 8 times
            """)
    void smallInputWithAHugeResultIsRefused(String expression, String expectedMessage) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement
                            .executeQuery("SELECT " + expression + " FROM generate_series(60000, 60001) n")
                            .next())
                    .hasMessageContaining(expectedMessage);
        }
    }

    @Test
    void storedValuesKeepTheirTypesInBinaryResults() throws SQLException {
        try (Statement statement = connection.createStatement();
                PreparedStatement query =
                        connection.prepareStatement("SELECT ids || ?, names, amounts, clock, fields FROM stored")) {
            statement.execute(
                    "CREATE TABLE stored (ids bigint[], names text[], amounts float8[], clock time, fields jsonb)");
            statement.execute(
                    "INSERT INTO stored VALUES (ARRAY[1, NULL], '{\"a b\",\"\"}', '{1.5}', '1:02:03.5 pm', '{\"b\":1,\"a\":2}')");
            query.setObject(1, new long[] {3});
            try (ResultSet rows = query.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat((Object[]) rows.getArray(1).getArray()).containsExactly(1L, null, 3L);
                assertThat((Object[]) rows.getArray(2).getArray()).containsExactly("a b", "");
                assertThat((Object[]) rows.getArray(3).getArray()).containsExactly(1.5);
                assertThat(rows.getObject(4, LocalTime.class)).isEqualTo("13:02:03.5");
                assertThat(rows.getString(5)).isEqualTo("{\"a\": 2, \"b\": 1}");
            }
        }
    }
}
