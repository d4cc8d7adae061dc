package dev.zaffre.differential;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements for which DuckDB is no oracle, because it is less precise or does not accept them. Each returns TRUE. */
class ExpectedValueTest {
    private static TestCluster cluster;
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        Path tableDirectory = Files.createDirectory(dataDirectory.resolve("numbers"));
        try (DuckDbOracle writer = new DuckDbOracle()) {
            for (int part = 0; part < 8; part++) {
                writer.execute("COPY (SELECT range AS n, sqrt(range) AS root FROM range(%d, 40000, 8)) TO '%s'"
                        .formatted(part, tableDirectory.resolve(part + ".parquet")));
            }
        }
        cluster = TestCluster.start(dataDirectory, stateDirectory, 3, List.of(), Map.of("exchange.rows_per_task", "1"));
        client = cluster.createClient();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void longestOperatorChainIsAnsweredOrRefusedForItsDepth() throws IOException {
        assertThat(QueryRows.fetchCount(client, "SELECT count(*) FROM numbers WHERE n = 0" + " OR n = 7".repeat(4_900)))
                .isEqualTo(2);
        assertThat(QueryRows.fetchCount(client, "SELECT count(*) FROM numbers WHERE n" + " + 1".repeat(256) + " = 263"))
                .isEqualTo(1);
        assertThatThrownBy(() -> QueryRows.fetchAll(client, "SELECT n" + " + 1".repeat(9_900) + " FROM numbers"))
                .hasMessageMatching(".*(300 levels|nested too deeply)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(n + random()) FROM numbers",
                "SELECT sum(n * n * n) FROM numbers WHERE random() < 0.5",
                "SELECT sum(r) FROM numbers JOIN (SELECT n, random() AS r FROM numbers WHERE n < 9) t USING (n)",
                "WITH t AS (SELECT random() AS r) SELECT r FROM t JOIN t u USING (r)"
            })
    void noCacheRepeatsRandomValues(String sql) throws IOException {
        List<List<String>> results = new ArrayList<>();
        for (int run = 0; run < 5; run++) {
            results.add(QueryRows.fetchAll(client, sql));
        }
        assertThat(results).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT abs(var_pop(1e11 + n % 2) - 0.25) < 1e-8 FROM numbers",
                "SELECT abs(stddev_pop(1700000000000 + n % 2 * 6) - 3) < 1e-6 FROM numbers",
                "SELECT var_pop((999999999999 - a.n % 2)::decimal(12, 0)) = 0.25 FROM numbers a, numbers b WHERE b.n < 300",
                "SELECT stddev(0.1::float8 + n * 0) = 0 FROM numbers",
                "SELECT variance(root) IS NULL FROM numbers WHERE n = 1",
                "SELECT variance(CASE WHEN n = 9 THEN 'Infinity' ELSE root END) = 'NaN' FROM numbers",
                "WITH t AS (SELECT n % 100 AS k, sum(root) AS total FROM numbers GROUP BY 1)"
                        + " SELECT count(*) = 100 FROM t a JOIN t b USING (k, total)",
                "WITH t AS (SELECT sum(root) AS total FROM numbers WHERE n < 0) SELECT a.total IS NULL FROM t a, t b",
                "SELECT count(*) = 100 FROM (SELECT sum(root) AS total FROM numbers GROUP BY n % 100) t"
                        + " WHERE (SELECT count(*) FROM numbers WHERE n < 3 AND n < t.total) = 3",
                "SELECT count((SELECT n % 7 FROM numbers b WHERE b.n % 101 = a.n GROUP BY 1 ORDER BY sum(root) LIMIT 1)) = 101"
                        + " FROM numbers a WHERE n < 101",
                "SELECT (SELECT sum(a.n) FILTER (WHERE b.n < 2) FROM numbers b) = 10 FROM numbers a WHERE n = 5",
                "(SELECT n = 2 FROM numbers ORDER BY n LIMIT 3) ORDER BY 1 DESC LIMIT 1",
                "SELECT ('a' || 'b') || 1 + (2 * 3) || 'c' = 'ab7c'",
                "SELECT regexp_replace('ab', '(a)', '😀\\1\\\\1\\x\\&\\') = '😀a\\1\\xa\\b'",
                "WITH t AS (SELECT n FROM numbers LIMIT 9) SELECT count(*) = 9 FROM t a JOIN t b USING (n)",
                "SELECT bool_and(CASE WHEN n < 0 THEN (SELECT n FROM numbers) ELSE 1 END = 1) FROM numbers",
                "SELECT sum(CASE WHEN n = 0 THEN (SELECT b.n + 7 FROM numbers b WHERE b.n <= a.n) END) = 7"
                        + " FROM numbers a WHERE n < 3",
                "SELECT bool_and(CASE WHEN n < 0 THEN (SELECT sum(1 / n) FROM numbers) ELSE 1 END = 1) FROM numbers",
                "SELECT count(CASE WHEN n < 0 THEN (SELECT 1 / min(n) FROM numbers) END) = 0 FROM numbers",
                "SELECT count(CASE WHEN n < 5 THEN (SELECT sum(1 / (n + 1)) FROM numbers) END) = 5 FROM numbers",
                "SELECT sum(CASE WHEN n > 0 THEN (SELECT sum(6 / a.n + 0 * b.n) FROM numbers b WHERE b.n = a.n) END) = 14"
                        + " FROM numbers a",
                "SELECT sum(CASE WHEN n = 0 THEN 0 ELSE (SELECT max(6 / b.n) FROM numbers b WHERE b.n = a.n) END) = 14"
                        + " FROM numbers a",
                "SELECT count(*) = 6 FROM numbers a WHERE"
                        + " CASE WHEN n > 0 THEN EXISTS (SELECT 1 FROM numbers b WHERE b.n = a.n AND 6 / b.n > 0) END",
                "SELECT count(*) = 40000 FROM numbers WHERE"
                        + " coalesce(n >= 0, n IN (SELECT (n || 'x')::int FROM numbers ORDER BY 1 LIMIT 3))",
                "SELECT count(j.n) = 40000 FROM (public.numbers a JOIN numbers b USING (n)) j",
                "SELECT to_char('2021-01-03 00:05'::timestamp, 'FMMonth FMDD \"Q\"Q, DAY ID D HH am')"
                        + " = 'January 3 Q1, SUNDAY    7 1 12 am'",
                "SELECT regexp_replace(' 日本 a', '^ | $', '', 'g') = '日本 a'",
                "SELECT date_add('month', 1, DATE '2024-01-31')::text = '2024-02-29' AND date_add('hour', -1, DATE '2024-01-01') = '2023-12-31 23:00'",
                "SELECT date_diff('month', DATE '2024-01-31', DATE '2024-02-29') = 1 AND date_diff('year', '2024-03-01', '2022-03-02') = -1",
                "SELECT date_diff('day', '2024-01-01 12:00', '2024-01-03 11:59') = 1 AND date_diff('week', '2024-01-14', '2024-01-01') = -1",
                "SELECT bool_and(date_diff('quarter', DATE '2000-05-15', date_add('quarter', n - 20000, DATE '2000-05-15')) = n - 20000) FROM numbers",
                "SELECT bool_and(to_date(to_char(DATE '1999-01-01' + n, 'DD Mon YYYY'), 'DD Mon YYYY') = DATE '1999-01-01' + n) FROM numbers",
                "SELECT corr('NaN'::float8, n) IS NULL AND corr(n, 'Infinity'::float8) IS NULL FROM numbers WHERE n = 1",
                "SELECT corr(1, root + 'NaN'::float8) IS NULL AND corr(n, 'NaN'::float8) = 'NaN'::float8 FROM numbers",
                "SELECT abs(corr(random(), random())) < 0.1 FROM numbers",
                "SELECT abs(corr(1.7e15 + n * 1e6, n * 0.00001) - 1) < 1e-6 FROM numbers",
                "SELECT abs(corr(1e12 + n, 2e12 - n) + 1) < 1e-6 FROM numbers",
                "SELECT max(r) < 0.5 FROM (SELECT random() AS r, rank() OVER (ORDER BY n) AS k FROM numbers QUALIFY r < 0.5 AND k > 0) t",
                "SELECT count(*) = 50 FROM (SELECT random() AS r FROM numbers WHERE n < 50) t WHERE (SELECT count(*) FROM numbers WHERE n < 3 AND n <= t.r) = 1",
                "SELECT sum(position * g) = 333833500 FROM (SELECT g, row_number() OVER () AS position FROM generate_series(1, 1000) g) t",
                "SELECT sum(n) OVER (ORDER BY n) ^ count(*) OVER w = 9 FROM numbers WHERE n IN (1, 2) WINDOW w AS () QUALIFY n = 2",
                "SELECT to_char(NULL::date, '-') IS NULL",
                "SELECT (SELECT sum(root * 1e30 ^ (n % 2) * sign(n % 4 - 1.5)) FROM numbers)"
                        + " = (SELECT sum(root * 1e30 ^ (n % 2) * sign(n % 4 - 1.5)) FROM (SELECT * FROM numbers ORDER BY -n LIMIT 40000) t)",
                "SELECT (SELECT stddev(1e12 + root) FROM numbers) = (SELECT stddev(1e12 + root) FROM (SELECT * FROM numbers ORDER BY -n LIMIT 40000) t)",
                "SELECT count(*) = 97 FROM (SELECT n % 97 AS k, avg(root) AS a FROM numbers GROUP BY 1) t"
                        + " JOIN (SELECT DISTINCT n % 97 AS k, avg(root) OVER (PARTITION BY n % 97) AS a FROM numbers) u USING (k, a)",
                "SELECT (SELECT sum(x) FROM (VALUES (1e0), ('infinity')) t(x)) = 'infinity' AND (SELECT sum(x) FROM (VALUES ('-infinity'::float8), ('infinity')) t(x)) = 'NaN'",
                "SELECT count(*) = 1 FROM numbers WHERE lpad(n::text, 32, '0')::uuid IN (x'00000000000000000000000000000017', x'17')",
                "SELECT count(*) = 1 FROM numbers WHERE lpad(n::text, 32, '0')::uuid::bytea = '00000000-0000-0000-0000-000000000017'",
                "SELECT UUID '00000000-0000-0000-0000-000000000017'::text::bytea = '00000000-0000-0000-0000-000000000017'",
                "SELECT DATE '2024-01-01' + floor(n / 2) + ceil(n) * INTERVAL '1 day' = '2024-01-08' FROM numbers WHERE n = 5",
                "SELECT bool_and(floor(x / 7) = floor(x::numeric(30, 2) / 7) AND floor(x / 1) = floor(x))"
                        + " FROM (SELECT ((n - 20000) * 0.07)::numeric(12, 2) AS x FROM numbers) t",
                "SELECT regexp_replace('éaac', 'a*', '<\\&>', 'g') = '<>é<aa><>c<>'",
                "SELECT bool_and(to_char(to_timestamp(n * 9973), 'YYYY-MM-DD HH24:MI:SS') = to_timestamp(n * 9973)::timestamp::text)"
                        + " FROM numbers",
                "SELECT public.numbers.n = 0 FROM numbers ORDER BY n FETCH FIRST ROW ONLY",
                "WITH t AS NOT MATERIALIZED (SELECT n FROM numbers LIMIT NULL) SELECT count(*) = 40000 FROM t"
            })
    void statementReturnsTrue(String sql) throws IOException {
        assertThat(QueryResult.fetch(client, sql).rows()).containsExactly(List.of("true"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024--05", "2024//05//03", " "})
    void dateWithAnEmptyFieldIsRefused(String text) {
        assertFailure(
                ErrorCode.INVALID_VALUE,
                () -> QueryResult.fetch(client, "SELECT to_date('" + text + "', 'YYYY-MM-DD')"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(x)", "avg(x)", "variance(y)", "corr(x, y)"})
    void sumsOfTheSameValuesAreEqual(String aggregate) throws IOException {
        String rows =
                "WITH t AS (SELECT n, 1e14 + root AS y, CASE n % 7 WHEN 1 THEN 1e60 WHEN 5 THEN -1e60 ELSE root END AS x"
                        + " FROM numbers WHERE n < 2100) ";
        for (String query : List.of(
                "SELECT (SELECT @ FROM t) = (SELECT @ OVER () FROM t LIMIT 1)",
                "SELECT (SELECT @ FROM t) = (SELECT @ + 0 * count(DISTINCT n % 11) FROM t)",
                "SELECT (SELECT @ FROM t WHERE n >= 1400) = (SELECT @ OVER (ORDER BY n ROWS 699 PRECEDING) FROM t QUALIFY n = 2099)",
                "SELECT @ = max(total) AND @ <> 0 FROM (SELECT *, @ OVER () AS total FROM t) u",
                "SELECT @ OVER (ORDER BY n DESC) = @ OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND 2100 FOLLOWING) FROM t QUALIFY n = 0")) {
            statementReturnsTrue(rows + query.replace("@", aggregate));
        }
    }

    @Test
    void smallValueSurvivesTheCancellationOfLargeOnes() throws IOException {
        statementReturnsTrue(
                "WITH t(x) AS (VALUES (1e60), (-1e60), (1e0)) SELECT (SELECT sum(x) FROM t) = 1 AND (SELECT avg(x) FROM t) = 1e0 / 3");
    }

    @Test
    void windowSumEqualsAggregateSumOfCancellingValues() throws IOException {
        statementReturnsTrue("WITH t(x) AS (VALUES (1e60), (-1e60), (1e0))"
                + " SELECT (SELECT sum(x) FROM t) = (SELECT sum(x) OVER () FROM t LIMIT 1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w",
                "w * 1",
                "coalesce(n / %s, 0)",
                "max(w)",
                "avg(w) OVER ()",
                "(SELECT w)::float8",
                "w::text::float8",
                "abs(w * 700 * (n / 1400.0))",
                "(SELECT avg(x / 6) FROM generate_series(1, 7) g(x))",
                "(SELECT max(x) FROM (VALUES (2 / %s), (0::float8)) v(x))"
            })
    void quotientIsAnExactIntervalFactor(String factor) throws IOException {
        String sql = "SELECT DATE '2026-01-01' + " + factor + " * INTERVAL '1 week' = TIMESTAMP '2026-01-03'"
                + " FROM (SELECT n, n / %s AS w FROM generate_series(2, 2) g(n)) s WHERE w = 2 / %s";
        statementReturnsTrue(sql.replace("%s", "7.0"));
        statementReturnsTrue(sql.replace("%s", "7::double"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ln(b.n)", "sqrt(b.n - 1)", "asin(b.n) + 1", "power(b.n, -1)", "b.n::smallint", "b.n / 0"})
    void existenceTestIsNotEvaluatedWithoutOuterRows(String operand) throws IOException {
        statementReturnsTrue("SELECT count(*) = 0 FROM numbers a WHERE a.n % 10 > 50"
                + " AND EXISTS (SELECT 1 FROM numbers b WHERE " + operand + " > a.n)");
    }

    @Test
    void existenceTestDoesNotOverflowWithoutOuterRows() throws IOException {
        existenceTestIsNotEvaluatedWithoutOuterRows("b.n * 9223372036854775807");
    }

    @Test
    void intervalFactorDoesNotOverflowOtherQuotients() throws IOException {
        statementReturnsTrue(
                "SELECT avg(n + 1700000000000) * sum(n + 1700000000000) = 28900000000153000000000202.5"
                        + " AND DATE '2024-01-01' + avg(n)::float8 * INTERVAL '1 day' > DATE '2024-01-01' FROM numbers WHERE n < 10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w = v * 1",
                "(n, w) = (n, v)",
                "w::text = v::text",
                "nullif(v, w) IS NULL",
                "w IN (SELECT 2 / 7.0)",
                "EXISTS (SELECT 1 WHERE w = n / 7.0)",
                "(SELECT count(*) FROM (SELECT w UNION SELECT v) u) = 1",
                "(SELECT count(*) FROM (SELECT w AS x) a JOIN (SELECT v AS x) b USING (x)) = 1",
                "w = (SELECT avg(x / 6) FROM generate_series(1, 7) g(x))",
                "w = (SELECT avg(x / 6) OVER () FROM generate_series(1, 7) g(x) LIMIT 1)"
            })
    void quotientEqualsThatOfAnIntervalFactor(String condition) throws IOException {
        statementReturnsTrue("SELECT DATE '2026-01-01' + w * INTERVAL '1 week' = TIMESTAMP '2026-01-03' AND "
                + condition + " FROM (SELECT n, n / 7.0 AS w, 2 * n / 14.0 AS v FROM generate_series(2, 2) g(n)) s");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a * s = 28900000000153000000000202.5",
                "round(2 * a * s / 1000) = 57800000000306000000000",
                "sum(a * s) OVER () = 28900000000153000000000202.5"
            })
    void intervalFactorDoesNotOverflowItsOwnProducts(String condition) throws IOException {
        statementReturnsTrue(
                "SELECT " + condition
                        + " AND DATE '2024-01-01' + a * INTERVAL '1 ms' = TIMESTAMP '2077-11-13 22:13:20.004500'"
                        + " FROM (SELECT avg(n + 1700000000000) AS a, sum(n + 1700000000000) AS s FROM numbers WHERE n < 10) t");
    }

    @Test
    void intervalFactorDoesNotOverflowAProductThatIsComparedWithIt() throws IOException {
        intervalFactorDoesNotOverflowItsOwnProducts("a * s > a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(amount * (1 + tax / 100.0) * (1 + fee / 100.0) * (1 - discount / 100.0)) = 2179590",
                "sum(amount * (tax / 100.0) * (fee / 100.0) * (discount / 100.0) * (tax / 2.0)) = 735",
                "avg(amount) * avg(tax * 10) * avg(fee) = 700000000",
                "avg(amount) * avg(amount) * avg(fee) * avg(amount) = 40000000000000000000"
            })
    void productOfSeveralQuotientsKeepsItsIntegerDigits(String condition) throws IOException {
        statementReturnsTrue(
                "SELECT " + condition + " FROM (VALUES (2000000.00, 7, 5, 3)) v(amount, tax, fee, discount)");
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT max(j) FROM (SELECT 2 AS j) u, 1",
        "SELECT max(n) FROM numbers, 1",
        "SELECT max(t.n) FROM numbers t, 1",
        "SELECT n, 0",
        "SELECT max(n) FROM (SELECT * FROM numbers) u WHERE n = t.n, 0",
        "SELECT max(u.n) FROM numbers u WHERE u.n = t.n, 0"
    })
    void groupByAllGroupsOnlyByACorrelatedSubquery(String subquery, int expectedRowCount) throws IOException {
        statementReturnsTrue(
                "SELECT count(*) = %d FROM (SELECT (%s), count(*) FROM numbers t WHERE n < 0 GROUP BY ALL) s"
                        .formatted(expectedRowCount, subquery));
    }

    @Test
    void groupByAllDoesNotGroupByAnUncorrelatedDerivedTable() throws IOException {
        groupByAllGroupsOnlyByACorrelatedSubquery("SELECT max(n) FROM (SELECT 2 AS n) u", 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT n FROM w# WHERE n > (SELECT min(n) FROM w#)                        | 25 | 99
            SELECT a.n + 1 AS n FROM w# a JOIN w# b ON b.n = a.n                      | 25 | 124
            SELECT (SELECT min(t.n) FROM generate_series(0, 200) t(n) WHERE t.n > w.n) AS n FROM w# w | 25 | 124
            SELECT n FROM w# WHERE n IN (SELECT n FROM w# ORDER BY n LIMIT 99 - #)    | 0  | 74
            """)
    void aLongChainOfWithQueriesIsAnswered(String step, int expectedMin, int expectedMax) throws IOException {
        statementReturnsTrue(createChain(step)
                + " SELECT (min(n), max(n), count(*)) = (%d, %d, %d) FROM w25"
                        .formatted(expectedMin, expectedMax, expectedMax - expectedMin + 1));
    }

    @Test
    void aLongChainOfWithQueriesReportsTheErrorOfARow() {
        String chain = createChain("SELECT n + 1 / (n - 50) AS n FROM w# WHERE n > (SELECT min(n) FROM w#)");

        assertThatThrownBy(() -> QueryRows.fetchAll(client, chain + " SELECT count(*) FROM w25"))
                .hasMessageContaining("by zero");
    }

    private static String createChain(String step) {
        return IntStream.range(0, 25)
                .mapToObj(index -> ", w" + (index + 1) + " AS (" + step.replace("#", String.valueOf(index)) + ")")
                .collect(Collectors.joining("", "WITH w0 AS (SELECT n FROM numbers WHERE n < 100)", ""));
    }

    @Test
    void inSubqueryGuardsTheDivisionOfAWithQuery() throws IOException {
        statementReturnsTrue(
                "WITH u AS MATERIALIZED (SELECT 10 / n AS r FROM numbers WHERE n IN (SELECT j FROM generate_series(-1, 3, 2) j))"
                        + " SELECT count(*) = 2 FROM u WHERE r > 1");
    }

    @Test
    void groupByAllGroupsByCorrelatedValues() throws IOException {
        groupByAllGroupsOnlyByACorrelatedSubquery("VALUES (n)", 0);
    }

    @Test
    void ifMatchesTheGroupKeyOfAnEqualCase() throws IOException {
        statementReturnsTrue(
                "SELECT if(n = 1, true, false) FROM numbers WHERE n = 1 GROUP BY CASE WHEN n = 1 THEN true ELSE false END");
    }

    @Test
    void twoStringsOfAListWithColumnsAreComparedAsText() throws IOException {
        statementReturnsTrue("SELECT '5' NOT IN (n, n + 0.5, '05') FROM numbers WHERE n = 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN (SELECT 2 AS j) c ON j = k AND j > (SELECT 0)",
                "LEFT JOIN (SELECT 2 AS j) c ON j = k AND k IN (SELECT 2) WHERE j = 2",
                "JOIN (SELECT 2 AS j) c ON j > (SELECT 0) CROSS JOIN (SELECT 3) d JOIN (SELECT 2 AS i) e ON i = k"
            })
    void onWithASubqueryDoesNotSeeTheTablesBeforeAComma(String joins) throws IOException {
        statementReturnsTrue("SELECT count(*) = 1 FROM (SELECT 1 AS k) a, (SELECT 2 AS k) b " + joins);
    }

    @ParameterizedTest
    @ValueSource(strings = {"j = a.k", "j = k AND j > (SELECT 0)"})
    void onPrefersAnOuterColumnToATableBeforeAComma(String condition) throws IOException {
        statementReturnsTrue("SELECT (SELECT count(*) FROM (SELECT 1 AS k) a, (SELECT 0) b JOIN (SELECT 2 AS j) c ON "
                + condition + ") = 1 FROM (SELECT 2 AS k) a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"j = a.k", "j = k AND j > (SELECT 0)"})
    void onReadsATableBeforeACommaIfNoOtherHasTheColumn(String condition) throws IOException {
        statementReturnsTrue(
                "SELECT count(*) = 1 FROM (SELECT 2 AS k) a, (SELECT 0) b JOIN (SELECT 2 AS j) c ON " + condition);
    }

    @Test
    void constantTextConcatenatedWithBytesIsAText() throws IOException {
        statementReturnsTrue("SELECT length('a'::text || 'b'::bytea) = 5");
        statementReturnsTrue("SELECT length('a' || 'b'::bytea) = 2 AND (NULL || 'b'::bytea)::bytea IS NULL");
    }

    @Test
    void regexMatchAndConcatenationAssociateToTheLeft() throws IOException {
        statementReturnsTrue("SELECT ('abc' ~ 'a' || 'b')::text = 'trueb'");
    }

    @Test
    void distinctOnBesideAWindowReadsTheOrderOfADerivedTable() throws IOException {
        statementReturnsTrue(
                "SELECT bool_and(n = last) FROM (SELECT DISTINCT ON (k) n, max(n) OVER (PARTITION BY k) AS last"
                        + " FROM (SELECT n, n % 7 AS k FROM numbers ORDER BY k, n DESC) s) t");
    }

    @Test
    void errorOfAnOperandIsRaisedOnlyForTheKeysOfOuterRows() throws IOException {
        String sql = "SELECT count(*) = 1 FROM numbers a WHERE n %% 4 = %d AND n >= ALL"
                + " (SELECT b.n * (b.n %% 4) / (b.n %% 4) FROM numbers b WHERE b.n %% 4 = a.n %% 4)";
        statementReturnsTrue(sql.formatted(1));
        assertThatThrownBy(() -> QueryRows.fetchAll(client, sql.formatted(0)))
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.ARITHMETIC_ERROR))
                .hasMessageContaining("Division by zero");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n IN (SELECT 1 / b.n FROM numbers b WHERE b.n = a.n)",
                "1 IN (SELECT 1 / b.n FROM numbers b WHERE b.n = a.n)",
                "n + 1 NOT IN (SELECT 1 / b.n FROM numbers b WHERE b.n = a.n)",
                "(n, n) IN (SELECT b.n, 1 / b.n FROM numbers b WHERE b.n = a.n)",
                "n IN (SELECT 1 / b.n FROM numbers b JOIN numbers c ON c.n = b.n AND c.n = a.n)",
                "n IN (SELECT 1 / b.n FROM numbers b WHERE b.n BETWEEN a.n AND a.n)",
                "n IN (SELECT 1 / max(b.n) FROM numbers b WHERE b.n = a.n GROUP BY b.root)",
                "EXISTS (SELECT 1 FROM numbers b WHERE b.n = a.n AND 1 / b.n = a.n)",
                "NOT EXISTS (SELECT 1 FROM numbers b WHERE b.n = a.n AND 2 / b.n = a.n)"
            })
    void errorOfAnEqualityOperandIsRaisedOnlyForTheKeysOfOuterRows(String condition) throws IOException {
        String sql = "SELECT count(*) = 1 FROM numbers a WHERE root = %d AND " + condition;
        statementReturnsTrue(sql.formatted(1));
        assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> QueryResult.fetch(client, sql.formatted(0)));
    }

    @Test
    void quantifiedComparisonWithAMatchAndANullIgnoresTheErrorsOfOtherRows() throws IOException {
        String sql = "SELECT bool_and(matches) FROM (SELECT n + %d > ANY"
                + " (SELECT 6 / nullif(n %% 4 - 2, -2) FROM numbers) AS matches FROM numbers) t";
        statementReturnsTrue(sql.formatted(0));
        assertThatThrownBy(() -> QueryRows.fetchAll(client, sql.formatted(-10)))
                .hasMessageContaining("Division by zero");
    }

    @Test
    void outerOperandIsNotEvaluatedForAnEmptySubquery() throws IOException {
        statementReturnsTrue(
                "SELECT count(*) = 40000 FROM numbers WHERE ln(n) > ALL (SELECT root FROM numbers WHERE n % 10 > 50)");
    }

    @Test
    void castQuotientIsAnExactIntervalFactor() throws IOException {
        statementReturnsTrue("SELECT (DATE '2026-01-01' + w * INTERVAL '7 days')::date = DATE '2026-01-03'"
                + " FROM (SELECT (n / 7.0)::float8 AS w FROM generate_series(2, 2) g(n)) s");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH w AS (SELECT random() + n * 0 AS r) SELECT r IN (SELECT r FROM w) FROM w",
                "WITH w AS (SELECT (SELECT random() + n) AS r) SELECT r = (SELECT max(r) FROM w) FROM w",
                "WITH w AS (SELECT random() + n AS r), v AS (SELECT r + random() AS q FROM w) SELECT q = (SELECT max(q) FROM v) FROM v",
                "WITH w AS (WITH u AS (SELECT random() + n AS r) SELECT r, (SELECT max(r) FROM u) AS q FROM u)"
                        + " SELECT r = (SELECT max(q) FROM w) FROM w",
                "WITH w AS (SELECT random() + n AS r) SELECT count(DISTINCT (SELECT r + 0 * m FROM w)) = 1 FROM generate_series(1, 3) h(m)"
            })
    void referencesToACorrelatedRandomWithQueryAgree(String subquery) throws IOException {
        statementReturnsTrue("SELECT bool_and((" + subquery + ") IS TRUE) FROM generate_series(1, 9) g(n)");
    }

    @Test
    void subqueryReadsAColumnOfAShadowedTableAlias() throws IOException {
        statementReturnsTrue("SELECT (SELECT x + n FROM (VALUES (2)) t(x)) = 3 FROM numbers t WHERE n = 1");
        statementReturnsTrue("SELECT (SELECT t.x + n FROM (SELECT t.n * 2 AS x) t) = 3 FROM numbers t WHERE n = 1");
        statementReturnsTrue("SELECT (SELECT min(public.numbers.n + x) FROM numbers) = 2 FROM (VALUES (2)) numbers(x)");
        statementReturnsTrue(
                "SELECT (SELECT count(t.*) + n FROM (VALUES (2)) t(x)) = 2 FROM numbers t JOIN numbers u USING (n) WHERE n = 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT ON (k) k, random() FROM (SELECT n, n / 8 AS k FROM numbers) s",
                "SELECT k, random() FROM (SELECT n, n / 8 AS k FROM numbers) s QUALIFY row_number() OVER (PARTITION BY k) = 1",
                "SELECT n % 7, random() FROM numbers LIMIT 500",
                "SELECT n % 7, lag(n) OVER (ORDER BY n % 3) FROM numbers WHERE random() < 0.1",
                "SELECT n, (SELECT b.n FROM numbers b WHERE b.n / 100 = a.n ORDER BY random() LIMIT 1) FROM numbers a WHERE n < 9",
                "SELECT a.n, b.n FROM numbers a LEFT JOIN numbers b ON b.n / 100 = a.n AND random() < 0.5",
                "SELECT n % 101, variance(1e12 + root) + count(DISTINCT n % 3) FROM numbers GROUP BY 1",
                "SELECT 1, random()",
                "VALUES (1, random()), (2, random())"
            })
    void referencesToAWithQueryHaveTheSameRows(String query) throws IOException {
        statementReturnsTrue("WITH t AS (" + query
                + ") SELECT count(*) = 0 FROM (SELECT * FROM t a(x, y) EXCEPT ALL SELECT * FROM t b(x, y)) d");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 0 < ANY (SELECT nullif(n % 2, 0) FROM numbers WHERE n < 8 ORDER BY random() LIMIT 1) IS NOT FALSE",
                "SELECT (1, 1) IN (SELECT nullif(n % 2, 0), 1 FROM numbers WHERE n < 8 ORDER BY random() LIMIT 1) IS NOT FALSE",
                "SELECT CASE (SELECT random() < 0.5) WHEN true THEN true WHEN false THEN true END"
            })
    void subqueryThatThePlanRepeatsHasOneResult(String sql) throws IOException {
        for (int run = 0; run < 30; run++) {
            statementReturnsTrue(sql);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n FROM (SELECT n FROM numbers ORDER BY root DESC LIMIT 4) o LIMIT 1",
                "SELECT n, random() FROM (SELECT n FROM numbers ORDER BY root DESC LIMIT 4) o LIMIT 1",
                "SELECT n FROM (SELECT n FROM numbers ORDER BY root DESC) o QUALIFY row_number() OVER () = 1",
                "SELECT n FROM (SELECT n FROM numbers ORDER BY root DESC) o QUALIFY lag(n) OVER () IS NULL"
            })
    void secondReferenceKeepsTheOrderOfADerivedTable(String query) throws IOException {
        statementReturnsTrue("WITH t AS (" + query + ") SELECT n = 39999 FROM t a JOIN t b USING (n)");
    }

    /** The probability of a false result is below 10^-12. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT b.n / 100) = 400 FROM numbers a LEFT JOIN numbers b ON b.n / 100 = a.n AND random() < 0.5",
                "SELECT count(DISTINCT a.n + b.n / 100) = 400 FROM numbers a FULL JOIN numbers b ON b.n / 100 = a.n AND random() < 0.5",
                "SELECT count(DISTINCT (SELECT random() FROM numbers b WHERE b.n = a.k)) > 39000 FROM (SELECT n % 40 AS k FROM numbers) a",
                "SELECT count(DISTINCT (SELECT random() + k)) > 39000 FROM (SELECT n % 40 AS k FROM numbers) a",
                "SELECT count(DISTINCT (SELECT (SELECT random() + k))) > 39000 FROM (SELECT n % 40 AS k FROM numbers) a",
                "SELECT count(DISTINCT (SELECT n FROM numbers WHERE n / 50 = k ORDER BY random() LIMIT 1)) = 50 FROM (SELECT n * 0 AS k FROM numbers WHERE n < 2000) a",
                "SELECT count(DISTINCT (SELECT count(*) FROM numbers WHERE n / 3 = k AND random() < 0.5)) = 4 FROM (SELECT n * 0 AS k FROM numbers) a",
                "SELECT count(*) BETWEEN 19000 AND 21000 FROM (SELECT n * 0 AS k FROM numbers) a WHERE EXISTS (SELECT 1 FROM numbers WHERE n = k AND random() < 0.5)",
                "SELECT count(DISTINCT (SELECT random())) = 1 FROM numbers",
                "WITH t AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r FROM t WHERE n >= 0)) = 1 FROM numbers",
                "SELECT max(r) < 0.5 FROM (SELECT n, random() AS r FROM numbers GROUP BY n HAVING r < 0.5) t",
                "SELECT max(r) < 0.5 FROM (SELECT n, (SELECT random() + n * 0) AS r FROM numbers GROUP BY n HAVING r < 0.5) t",
                "SELECT r < 0.01 FROM (SELECT n, random() AS r FROM numbers ORDER BY r + 1 LIMIT 1) t"
            })
    void randomHasOneValueForEachRowThatCallsIt(String sql) throws IOException {
        statementReturnsTrue(sql);
    }
}
