package dev.zaffre.differential;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that would grow exponentially if the planner copied each operand. In a template, # is the index of the step. */
class ReusedOperandsTest {
    private static final int STEP_COUNT = 30;

    @AutoClose
    private static DuckDbOracle oracle;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        oracle = new DuckDbOracle();
        oracle.execute("""
                CREATE TABLE numbers AS
                SELECT range AS n, nullif(range * 7919 %% 1009, 5) AS x, range %% 13 AS y, 'k' || range %% 50 AS s FROM range(6000);
                COPY numbers TO '%s'""".formatted(
                        Files.createDirectory(dataDirectory.resolve("numbers")).resolve("0.parquet")));
        cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), Map.of());
        client = cluster.createClient();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN x % 2 = 0 THEN x / 2 ELSE 3 * x + 1 END AS x, y, s",
                "CASE WHEN n % (# + 2) = 0 THEN y WHEN y > 3 THEN x + y ELSE x - # END AS x, coalesce(x % 17, y) AS y, s",
                "CASE WHEN y <> 0 THEN x % y + x ELSE # END AS x, CASE WHEN n % 3 = 0 OR x > y THEN y + 1 END AS y, s",
                "x + length(s) AS x, y, CASE WHEN s LIKE '%#' THEN upper(s) WHEN length(s) < 9 THEN s || '#' ELSE left(s, 2) END AS s",
                "x, y, CASE WHEN x % (# + 2) = 0 THEN s WHEN y > 5 THEN coalesce(nullif(s, 'k#'), 'none') END AS s"
            })
    void chainedColumnsAreFilteredJoinedAndGrouped(String template) throws IOException, SQLException {
        String step = "SELECT n, " + template + " FROM w#";
        String query = " SELECT w.s, w.y, count(*), sum(w.x), max(o.n) FROM w" + STEP_COUNT
                + " w JOIN numbers o ON o.n = w.x WHERE w.x > 1 AND (w.y < 9 OR w.s <> 'k3') GROUP BY 1, 2";

        assertSameRows(
                createChain(step, "") + query, createChain(step.replace("x / 2", "x // 2"), "MATERIALIZED") + query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nullif(@, #)",
                "(@ BETWEEN # % 2 AND y)::int",
                "(@ IN (y, n % 2, #))::int",
                "CASE @ WHEN # THEN y WHEN y THEN # WHEN 1 THEN 2 ELSE n % 30 END"
            })
    void nestedOperatorsEvaluateTheirOperandOnce(String template) throws IOException, SQLException {
        String value = "x";
        for (int index = 0; index < STEP_COUNT; index++) {
            value = template.replace("#", String.valueOf(index)).replace("@", value);
        }

        assertSameRows(
                "SELECT n, " + value + " FROM numbers",
                createChain("SELECT n, y, " + template.replace("@", "x") + " AS x FROM w#", "MATERIALIZED")
                        + " SELECT n, x FROM w" + STEP_COUNT);
    }

    /** The filter of the last query reaches the scan, where only the rows that take a branch evaluate its division. */
    @Test
    void sharedColumnFailsOnlyForTheRowsThatUseIt() throws IOException {
        String chain = createChain("SELECT n, y, CASE WHEN n % 2 = 0 THEN x + 1 ELSE x - 1 END AS x FROM w#", "")
                .replace("SELECT * FROM numbers", "SELECT n, y, 1000 / y AS x FROM numbers");
        String query = chain + " SELECT count(*) FROM w" + STEP_COUNT + " WHERE CASE WHEN y > %d THEN x > 0 END";

        assertThat(QueryRows.fetchCount(client, query.replace("%d", "0"))).isEqualTo(5538);
        assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> QueryRows.fetchCount(client, query.replace("%d", "-1")));
    }

    @Test
    void chainDeeperThanOneExpressionIsCutIntoSteps() throws IOException {
        String chain = IntStream.range(0, 90)
                .mapToObj(index -> ", w%d AS (SELECT n%s AS n FROM w%d)".formatted(index + 1, " + 1".repeat(10), index))
                .collect(Collectors.joining());

        assertThat(QueryRows.fetchCount(
                        client,
                        "WITH w0 AS (SELECT n FROM numbers)" + chain + " SELECT count(*) FROM w90 WHERE n < 1000"))
                .isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FULL JOIN (SELECT n + # AS n FROM numbers WHERE n < 50) t# USING (n)",
                "RIGHT JOIN (SELECT n FROM numbers WHERE n <> #) t# USING (n)",
                "FULL JOIN (SELECT # * 500 AS m#) t# ON t.n > m#"
            })
    void chainedOuterJoinsEvaluateTheirInputsABoundedNumberOfTimes(String template) throws IOException, SQLException {
        String sql = "SELECT n, t.x FROM numbers t " + repeatTemplate(template, " ", 16);

        assertSameRows(sql, sql);
    }

    private static String createChain(String step, String modifier) {
        return "WITH w0 AS (SELECT * FROM numbers), "
                + IntStream.range(0, STEP_COUNT)
                        .mapToObj(index -> "w%d AS %s (%s)"
                                .formatted(index + 1, modifier, step.replace("#", String.valueOf(index))))
                        .collect(Collectors.joining(", "));
    }

    private static String repeatTemplate(String template, String separator, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", String.valueOf(index)))
                .collect(Collectors.joining(separator));
    }

    private static void assertSameRows(String sql, String oracleSql) throws IOException, SQLException {
        assertThat(oracle.runQuery(oracleSql).findDifference(QueryResult.fetch(client, sql), _ -> false))
                .isEmpty();
    }
}
