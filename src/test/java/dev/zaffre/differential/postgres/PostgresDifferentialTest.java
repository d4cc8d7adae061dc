package dev.zaffre.differential.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.Period;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares Zaffre with a PostgreSQL server, on the queries in {@code src/test/resources/postgres}. */
@EnabledIf(
        value = PostgresServer.IS_REQUIRED_OR_INSTALLED,
        disabledReason = "PostgresDifferentialTest requires a PostgreSQL server whose pg_config is on PATH")
@Tag("slow")
class PostgresDifferentialTest {

    private static final ObjectMapper MAPPER = new ObjectMapper();
    /** A variance is a DOUBLE, and has fewer digits than in PostgreSQL. */
    private static final MathContext COMPARED_DIGITS = new MathContext(13);

    private static final Map<String, String> QUERIES_BY_TABLE = Map.of(
            "numbers", "SELECT * FROM (VALUES (1, 10), (2, 20), (3, 10), (4, NULL)) t(k, v)",
            "pairs",
                    "SELECT nullif(x, 0) AS x, nullif(y, 0) AS y FROM generate_series(0, 5) a(x), generate_series(0, 3) b(y)",
            "events",
                    "SELECT '2026-11-27 02:00:00+00'::timestamptz AS instant, '0a1b2c3d-0000-4000-8000-00000000abcd'::uuid AS id,"
                            + " '-infinity'::timestamp AS valid_from, 'infinity'::date AS valid_to");

    @AutoClose
    private static PostgresServer server;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startEngines(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        server = new PostgresServer();

        for (Map.Entry<String, String> table : QUERIES_BY_TABLE.entrySet()) {
            server.executeSql("CREATE TABLE " + table.getKey() + " AS " + table.getValue());
            DuckDb.writeParquet(dataDirectory.resolve(table.getKey()).resolve("0.parquet"), table.getValue());
        }
        String periods =
                "SELECT t::%s AS nanoseconds, t::%s AS milliseconds FROM (VALUES ('-infinity'), ('2026-01-01'), ('infinity')) v(t)";
        server.executeSql("CREATE TABLE periods AS " + periods.formatted("timestamp", "timestamp"));
        DuckDb.writeParquet(
                dataDirectory.resolve("periods/0.parquet"), periods.formatted("timestamp_ns", "timestamp_ms"));
        cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), Map.of());
        client = cluster.createClient();
    }

    @ParameterizedTest
    @MethodSource({"readQueries", "generateAggregations", "generateFrames"})
    void queryHasTheSameRowsOrIsRefusedByBoth(String sql) throws IOException {
        List<List<String>> expectedRows;
        try {
            expectedRows = fetchExpectedRows(sql);
        } catch (SQLException e) {
            assertThatThrownBy(() -> QueryRows.fetchAll(client, sql), "%s: %s", sql, e)
                    .isInstanceOfSatisfying(
                            ZaffreException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_SQL));
            return;
        }
        assertThat(QueryRows.fetchAll(client, sql))
                .as(sql)
                .map(row -> MAPPER.readTree(row)
                        .valueStream()
                        .map(value -> normalizeValue(value.asText(null)))
                        .toList())
                .containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void theJavaClientBindsInstantsAndIntervals() throws IOException {
        QueryRequest request = QueryRequest.of(
                "SELECT ?, ?, ?, ? / 8",
                OffsetDateTime.parse("2026-07-01T18:00:00.5+02:00"),
                Duration.ofMillis(-3_723_500),
                Period.of(1, -14, 3),
                new BigDecimal("1.00"));
        try (var reader = client.readResult(request, new JsonRowsDecoder())) {
            assertThat(reader.readPage().content())
                    .hasToString("[[\"2026-07-01T16:00:00.500000Z\",\"-01:02:03.5\",\"-2 mons +3 days\",\"0.125\"]]");
        }
    }

    static Stream<String> readQueries() throws IOException {
        return Streams.concat(
                PostgresServer.readCases("queries.sql"),
                PostgresServer.readCases("scopes-and-coercions.sql"),
                PostgresServer.readCases("arrays-and-json.sql"),
                PostgresServer.readCases("recursion.sql"));
    }

    static List<String> generateAggregations() {
        List<String> queries = new ArrayList<>();
        for (Operand operand :
                Operand.ALL.stream().filter(candidate -> !candidate.isLiteral()).toList()) {
            String extremes = switch (operand.type().kind()) {
                case BOOLEAN -> ", bool_and(a), bool_or(a), every(a)";
                case VARBINARY -> "";
                default -> ", min(a)::text, max(a)::text";
            };
            queries.add(createAggregation("count(a), count(DISTINCT a)" + extremes, operand.sql(), operand.values()));
            if (Types.isNumeric(operand.type())) {
                queries.add(createAggregation(
                        "sum(a) / 8, sum(DISTINCT a), avg(a), stddev(a), stddev_pop(a), variance(a), var_pop(a)",
                        operand.sql(),
                        Arrays.asList("-1", "2", "2", "70", null)));
            }
        }
        return queries;
    }

    /** Returns a query for each pair of bounds, whether valid or not. */
    static Stream<String> generateFrames() {
        List<String> bounds = List.of(
                "UNBOUNDED PRECEDING",
                "3 PRECEDING",
                "1 PRECEDING",
                "CURRENT ROW",
                "0 FOLLOWING",
                "2 FOLLOWING",
                "UNBOUNDED FOLLOWING");
        List<String> windows = List.of("PARTITION BY y ORDER BY x ROWS", "PARTITION BY y % 2 ORDER BY x DESC RANGE");
        return Lists.cartesianProduct(windows, bounds, bounds).stream()
                .map(parts ->
                        "SELECT x, y, count(*) OVER w, sum(x * y) OVER w, max(x * 3 % 5) OVER w, first_value(x) OVER w, last_value(x) OVER w"
                                + " FROM pairs WINDOW w AS (%s BETWEEN %s AND %s)".formatted(parts.toArray()));
    }

    private static String createAggregation(String aggregates, String type, List<String> values) {
        return values.stream()
                .map(value -> "(" + (value == null ? "NULL" : "'" + value.replace("'", "''") + "'") + "::" + type + ")")
                .collect(Collectors.joining(", ", "SELECT " + aggregates + " FROM (VALUES ", ") t(a)"));
    }

    private static List<List<String>> fetchExpectedRows(String sql) throws SQLException {
        try (Statement statement = server.getConnection().createStatement()) {
            List<List<String>> rows = new ArrayList<>();
            for (ResultSet result = statement.executeQuery(sql); result.next(); ) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(normalizeValue(Objects.toString(result.getObject(column), null)));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    private static String normalizeValue(String text) {
        return text != null && text.matches("-?\\d+\\.\\d+")
                ? new BigDecimal(text, COMPARED_DIGITS).stripTrailingZeros().toPlainString()
                : text;
    }
}
