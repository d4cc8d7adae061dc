package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.plan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ""                                                   | Syntax error at the end of the query
            SELEC 1                                              | column 1: Syntax error at or near 'selec'
            SELECT 'open                                         | column 8: Unterminated string
            SELECT 1; SELECT 2                                   | Only one statement
            SELECT * FROM missing                                | column 15: Table 'missing' not found
            SELECT store_id FROM sales, store                    | Column 'store_id' is ambiguous
            SELECT 1 FROM sales JOIN store USING (region)        | The join column 'region'
            SELECT sale_id, count(*) FROM sales                  | 'sale_id' is not being grouped
            SELECT (SELECT t.store_name) FROM store t GROUP BY region | 't.store_name' is not being grouped
            SELECT 1 FROM sales WHERE channel = 1                | column 35: The types VARCHAR and INTEGER do not match
            SELECT 1 FROM sales WHERE sale_date < '2026-13-01'   | '2026-13-01' is not a valid DATE
            SELECT 1 FROM sales WHERE sale_id                    | Expected a value of type BOOLEAN, not BIGINT
            SELECT sum(channel) FROM sales                       | Expected a number, not VARCHAR
            SELECT missing(1)                                    | Unknown function 'missing'
            SELECT lenght('a')                                   | did you mean 'length'?
            SELECT channel, medain(amount) FROM sales GROUP BY 1 | did you mean 'median'?
            SELECT * FROM generate_series(0, 1000000000)         | more than 1000000000 rows
            SELECT stdev(amount) FROM sales                      | did you mean 'stddev'?
            SELECT x FROM (SELECT 1 AS x, 2 AS x) j              | column 8: Column 'x' is ambiguous
            SELECT (SELECT max(UserId) FROM events) FROM (SELECT 1 AS userid) t | Column 'userid' is ambiguous: an enclosing query
            SELECT upper('a', 'b')                               | does not take 2 arguments
            SELECT 1::decimal(39, 0)                             | Invalid type DECIMAL(39,0)
            SELECT sale_date::int FROM sales                     | Cannot cast DATE to INTEGER
            SELECT extract(eon FROM sale_date) FROM sales        | Unknown date or time field 'eon'
            SELECT (SELECT 1, 2)                                 | must return one column, not 2
            SELECT 1 LIMIT 1.5                                   | LIMIT and OFFSET require a BIGINT constant
            WITH RECURSIVE r(n) AS (SELECT n FROM r) SELECT * FROM r | must have the form
            WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) SELECT * FROM r | may refer to it, once
            WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n, n FROM r) SELECT * FROM r | has 2 columns, expected 1
            """)
    void invalidSqlNamesTheCause(String sql, String expectedMessage) {
        assertRefused(sql, ErrorCode.INVALID_SQL, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DELETE FROM sales                                    | DELETE statements
            SELECT count(*) OVER (ORDER BY amount GROUPS 1 PRECEDING) FROM sales | GROUPS frames
            WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT max(n) FROM r) SELECT * FROM r | It cannot group
            WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM store LEFT JOIN r ON n = store_id) SELECT * FROM r | nullable side
            WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r JOIN customer_profile ON n = customer_id) SELECT * FROM r | a lookup table
            SELECT (WITH RECURSIVE r(n) AS (SELECT store_id UNION SELECT n FROM r) SELECT max(n) FROM r) FROM store | an enclosing query
            SELECT string_agg(store_name, ',') OVER () FROM store | string_agg is not supported with OVER
            SELECT (SELECT max(amount) FROM store) FROM sales    | only columns of an enclosing query
            SELECT 'xa' ILIKE 'xa' ESCAPE 'X'                    | the letter 'X' as its ESCAPE
            SELECT to_char(sale_date, 'DDth') FROM sales         | The pattern 'DDth' of to_char
            SELECT regexp_replace('a', 'a', 'b', 'x')            | The flags of regexp_replace are 'x'
            SELECT lag(amount, quantity) OVER () FROM sales      | The offset of lag
            SELECT tags FROM events                              | Column 'tags' of table 'Events'
            SELECT count(*) FROM customer_profile                | on its key 'customer_id'
            SELECT 1 FROM sales JOIN customer_profile ON city = channel | on its key 'customer_id'
            SELECT 1 FROM customer_profile LEFT JOIN sales USING (customer_id) | on its key 'customer_id'
            SELECT 1 WHERE generate_series(1, 3) = 1             | generate_series returns rows
            SELECT ARRAY[quantity] FROM sales ORDER BY 1         | INTEGER[] have no order
            SELECT ARRAY[ARRAY[1]]                               | several dimensions
            """)
    void unsupportedSqlNamesTheFeature(String sql, String expectedMessage) {
        assertRefused(sql, ErrorCode.UNSUPPORTED, expectedMessage);
    }

    @Test
    void positionsReferToTheOriginalText() {
        assertRefused(
                "SELECT '😀'::text, -- comment\n  '😀'::text, missing FROM sales",
                ErrorCode.INVALID_SQL,
                "At line 2, column 14:");
    }

    @Test
    void oversizedQueriesAreRefused() {
        assertRefused("SELECT 1" + " ".repeat(1 << 20), ErrorCode.INVALID_SQL, "characters");
        assertRefused("SELECT " + "(".repeat(10_000) + "1" + ")".repeat(10_000), ErrorCode.INVALID_SQL, "nested");
        assertRefused("SELECT " + "NOT ".repeat(1_000) + "TRUE", ErrorCode.INVALID_SQL, "levels");
        assertRefused("SELECT 1" + " + 1".repeat(50_000), ErrorCode.INVALID_SQL, "operators");
    }

    @Test
    void queriesThatExpandBeyondALimitAreRefused() {
        assertRefused(
                "SELECT CASE store_id " + join(55_000, " ", i -> "WHEN " + i + " THEN 1") + " END FROM store",
                ErrorCode.INVALID_SQL,
                "expands");
        assertRefused(
                // A correlated WITH query has no snapshot, so each reference is a copy.
                "SELECT (WITH c0 AS (SELECT store_id x), "
                        + join(40, ", ", i -> "c%d AS (SELECT a.x FROM c%d a, c%2$d b)".formatted(i + 1, i))
                        + " SELECT * FROM c40) FROM store",
                ErrorCode.INVALID_SQL,
                "query blocks");
        assertRefused(
                "SELECT 1 FROM store GROUP BY CUBE (" + join(30, ", ", i -> "store_id + " + i) + ")",
                ErrorCode.INVALID_SQL,
                "grouping sets");
        assertRefused(
                join(525, " UNION ALL ", _ -> "SELECT count(*) FROM sales GROUP BY store_id"),
                ErrorCode.INVALID_SQL,
                "fragments");
    }

    @Test
    void longListsAndDisjunctionsBecomeOneIn() {
        for (String condition : List.of(
                "sale_id IN (" + join(2_000, ", ", i -> "" + i) + ")", join(2_000, " OR ", i -> "sale_id = " + i))) {
            PlanNode.Scan scan = (PlanNode.Scan) plan("SELECT amount FROM sales WHERE " + condition)
                    .fragments()
                    .getFirst()
                    .root();

            assertThat(((Call) scan.filter()).function()).isEqualTo(ScalarFunction.IN);
            assertThat(((Call) scan.filter()).arguments()).hasSize(2_001);
        }
    }

    private static String join(int count, String separator, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(separator));
    }

    private static void assertRefused(String sql, ErrorCode expectedCode, String expectedMessage) {
        assertThatThrownBy(() -> plan(sql))
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }
}
