package dev.zaffre.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.ParsedStatement;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.SetOperation;
import dev.zaffre.sql.ast.SqlExpression.Or;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            a OR b AND NOT c = d => a OR (b AND (NOT (c = d)))
            a = b IS NOT NULL => NOT ((a = b) IS NULL)
            a = b NOT IN (1) => a = (NOT (b IN (1)))
            a BETWEEN 1 AND 2 AND b => (a BETWEEN 1 AND 2) AND b
            a LIKE b || c + d => a LIKE (b || (c + d))
            a - b - c * d ^ e ^ f => (a - b) - (c * ((d ^ e) ^ f))
            -a ^ 2 => (-a) ^ 2
            -1::text => -(CAST(1 AS text))
            a!=-1 => a <> (-1)
            a + b AT TIME ZONE 'UTC' => a + timezone('UTC', b)
            a OPERATOR(pg_catalog.~) b COLLATE "C" => a ~ (b COLLATE "C")
            a !~~* b => a NOT ILIKE b
            a NOTNULL => a IS NOT NULL
            timestamp(3) with time zone 'x' => 'x'::pg_catalog.timestamptz(3)
            INTERVAL '90' DAY (3) => '90'::interval day
            INTERVAL 2 weeks => '2 weeks'::interval
            trim(LEADING 'x' FROM s) => ltrim(s, 'x')
            substring(s FOR 2) => substring(s, 1, 2)
            extract(YEAR FROM d) => extract('year', d)
            lag(x IGNORE NULLS) OVER w => lag(x) IGNORE NULLS OVER (w)
            E'\\x41\\101\\u00e9\\'' => $q$AAé'$q$
            ? + ? => $1 + $2
            a IN ((SELECT 1) UNION SELECT 2) => a = ANY (SELECT 1 UNION SELECT 2)
            ((SELECT 1) + 2) => (SELECT 1) + 2
            Date, user, value year => "date", "user", "value" AS "year"
            1 desc, 2 end, 3 left, 4 null, 5 all => 1 AS "desc", 2 AS "end", 3 AS "left", 4 AS "null", 5 AS "all"
            desc, asc.ilike FROM t asc ORDER BY desc desc => "desc", "asc"."ilike" FROM t AS "asc" ORDER BY "desc" DESC
            a ilike 'x', ilike ilike b, c ilike => a ~~* 'x', "ilike" ~~* b, c AS "ilike"
            a and, b + 1 like, c not, d is FROM t => a AS "and", b + 1 AS "like", c AS "not", d AS "is" FROM t
            (SELECT a in), b collate, c isnull, d or => (SELECT a AS "in"), b AS "collate", c IS NULL, d AS "or"
            1 UNION SELECT 2 INTERSECT SELECT 3 => 1 UNION (SELECT 2 INTERSECT SELECT 3)
            * FROM ((SELECT a FROM t) ORDER BY b) s => * FROM (SELECT a FROM t ORDER BY b ASC NULLS LAST) AS s
            * FROM a JOIN b JOIN c ON x ON y => * FROM a INNER JOIN (b JOIN c ON x) ON y
            1 OFFSET 2 ROWS FETCH FIRST ROW ONLY => 1 LIMIT 1 OFFSET 2
            """)
    void parsesEquivalentSpellingsToTheSameTree(String spelling, String expected) {
        assertThat(formatTree("SELECT " + spelling)).isEqualTo(formatTree("SELECT " + expected));
    }

    @Test
    void parsesResetAsSettingEmptyValues() {
        assertThat(formatTree("ALTER TABLE ONLY t RESET (partition_by, cluster_by)"))
                .isEqualTo(formatTree("ALTER TABLE t SET (partition_by = '', cluster_by = '')"));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            CREATE TEMP TABLE IF NOT EXISTS t (a int NOT NULL, b numeric(3, 1)) WITH (cluster_by = 'a') => CREATE TABLE
            CREATE TABLE t (a, b) WITH (partition_by = 'a') AS SELECT 1, 2 WITH NO DATA => CREATE TABLE AS
            INSERT INTO s.t (a) VALUES (1), (DEFAULT) => INSERT
            INSERT INTO t (SELECT 1) => INSERT
            UPDATE t x SET a = u.a, b = 2 FROM u WHERE x.k = u.k => UPDATE
            DELETE FROM t USING u WHERE t.k = u.k => DELETE
            TRUNCATE TABLE a, b => TRUNCATE
            ALTER TABLE t SET (distribute_by = 'hash(a)') => ALTER TABLE
            ALTER TABLE IF EXISTS t RENAME TO u => ALTER TABLE
            CREATE SCHEMA s => CREATE SCHEMA
            CREATE OR REPLACE TEMP VIEW v AS TABLE t => CREATE VIEW
            CREATE MATERIALIZED VIEW v WITH (cluster_by = 'a') AS SELECT 1 => CREATE MATERIALIZED VIEW
            REFRESH MATERIALIZED VIEW v => REFRESH MATERIALIZED VIEW
            DROP MATERIALIZED VIEW IF EXISTS a, b CASCADE => DROP MATERIALIZED VIEW
            COPY t (a) FROM STDIN CSV HEADER DELIMITER AS ';' => COPY FROM
            COPY (SELECT 1) TO 's3://bucket/key' (FORMAT parquet) => COPY
            CREATE ROLE r => CREATE ROLE
            GRANT r TO u => GRANT ROLE
            GRANT SELECT (a), INSERT ON t TO PUBLIC => GRANT
            REVOKE ALL PRIVILEGES ON ALL TABLES IN SCHEMA s FROM r => REVOKE
            START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY => BEGIN
            ROLLBACK TO s => ROLLBACK TO SAVEPOINT
            SET LOCAL TIME ZONE 'Asia/Tokyo' => SET
            DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT 1 => DECLARE CURSOR
            EXPLAIN (ANALYZE) (SELECT 1) => EXPLAIN
            """)
    void recognizesStatements(String sql, String expectedName) {
        assertThat(Parser.parseStatement(sql).syntax().getCommandName()).isEqualTo(expectedName);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            SELECT 1 + => At line 1, column 11: Syntax error at the end of the query
            SELECT a < b < c => At line 1, column 14: Syntax error at or near '<'
            SELECT 1; SELECT 2 => Only one statement is allowed
            SELECT ?, $1 => both ? and $n
            SELECT 'a => Unterminated string
            SELECT E'\\ud800' => invalid escape
            CREATE TABLE t (a int PRIMARY KEY) => PRIMARY KEY is not supported
            CREATE UNIQUE INDEX i ON t (a) => CREATE UNIQUE is not supported
            DELETE FROM t RETURNING a => RETURNING is not supported
            VACUUM => VACUUM is not supported
            """)
    void explainsRefusals(String sql, String expectedMessage) {
        assertThatThrownBy(() -> Parser.parseStatement(sql))
                .isInstanceOf(ZaffreException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void givesEachStatementItsTextAndParameterCount() {
        assertThat(Parser.parseScript("; SELECT ';', $2 -- a\n;; SELECT ?"))
                .map(statement -> statement.text() + " " + statement.parameterCount())
                .containsExactly("SELECT ';', $2 2", "SELECT ? 1");
    }

    @Test
    void keepsLongListsFlat() {
        assertThat(((Or) Parser.parseExpression("a = 0" + " OR a = 1".repeat(99_999))).operands())
                .hasSize(100_000);
        Query query = (Query) Parser.parseStatement("SELECT 0" + " UNION ALL SELECT 1".repeat(49_999))
                .syntax();
        assertThat(((SetOperation) query.body()).operands()).hasSize(50_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(", "abs(", "NOT ", "- ", "(SELECT ", "* FROM (SELECT ", "CASE WHEN ", "f() OVER (ORDER BY "})
    void refusesExcessiveNesting(String prefix) {
        FutureTask<ParsedStatement> parsing =
                new FutureTask<>(() -> Parser.parseStatement("SELECT " + prefix.repeat(20_000)));
        Thread.ofPlatform().stackSize(Parser.STACK_BYTES).start(parsing);
        assertThatThrownBy(parsing::get).hasMessageContaining("nested more than");
    }

    @Test
    void limitsTheHeightOfNestedChains() {
        String chain = " + 1".repeat(6_000);
        assertThat(Parser.parseExpressionList("a" + chain + ", a" + chain)).hasSize(2);
        assertThatThrownBy(() -> Parser.parseExpression("(a" + chain + ")" + chain))
                .hasMessageContaining("chain of 10000");
    }

    @Test
    void stopsWhenCancelled() {
        assertThatThrownBy(() -> Cancellation.runCancellable(
                        () -> true, () -> Parser.parseStatement("SELECT 1" + ", 1".repeat(10_000))))
                .hasMessageContaining("cancelled");
    }

    private static String formatTree(String sql) {
        return Parser.parseStatement(sql).syntax().toString().replaceAll("line \\d+, column \\d+", "");
    }
}
