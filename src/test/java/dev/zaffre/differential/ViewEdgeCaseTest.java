package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cases that a single seed of {@link ViewDifferentialTest} may miss. Each query must scan a view, and agree with DuckDB. */
class ViewEdgeCaseTest {
    @TempDir
    static Path root;

    @AutoClose
    private static MirroredTables tables;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        tables = new MirroredTables(root, "SELECT 1::BIGINT AS id", Map.of("storage.compaction_interval", "1h"));
        execute(
                "CREATE TABLE regions AS SELECT * FROM (VALUES (1, 'north'), (1, 'south'), (2, 'north'), (NULL, 'none')) v(id, name)");
    }

    @Test
    void sumsBeyond64BitsAreExact() throws IOException, SQLException {
        execute("CREATE TABLE large (k INTEGER, n BIGINT, d DECIMAL(18,2))");
        execute("INSERT INTO large VALUES (1, 5, 1.5), (2, NULL, NULL)");
        for (String sign : List.of("", "", "-")) {
            execute("INSERT INTO large VALUES (%s3, %1$s9000000000000000000, %1$s9999999999999999.99)".formatted(sign));
        }
        createView("large_sums", "SELECT k, sum(n) AS n, sum(d) AS d FROM large GROUP BY k");
        for (int round = 0; round < 2; round++) {
            assertAnswer("SELECT * FROM large_sums");
            assertAnswer("SELECT sum(n), sum(d), count(d), sum(d) FILTER (WHERE k > 1) FROM large");
            assertAnswer("SELECT sum(n), sum(d) FROM large_sums WHERE k <> -3");
            execute("INSERT INTO large SELECT * FROM large");
        }
    }

    @Test
    void uncoveredRowFailsOnlyAQueryThatReadsIt() throws IOException, SQLException {
        execute("CREATE TABLE ratios AS SELECT * FROM (VALUES (1, 4), (2, 5), (2, NULL)) v(k, divisor)");
        createView(
                "quotients",
                "SELECT k, sum(100 / divisor) AS whole, sum(100.0 / divisor) AS exact FROM ratios GROUP BY k");
        execute("INSERT INTO ratios VALUES (3, 0), (1, 8)");
        for (String dividend : List.of("100", "100.0")) {
            String sql = "SELECT name, sum(" + dividend + " / divisor) FROM ratios %s regions ON k = id GROUP BY name";
            assertAnswer(sql.formatted("JOIN"));
            QueryRows.assertFailure(
                    ErrorCode.ARITHMETIC_ERROR, () -> QueryResult.fetch(tables.client, sql.formatted("LEFT JOIN")));
        }
    }

    @Test
    void uncoveredRowDoesNotFailAConditionalExpressionThatSkipsIt() throws IOException, SQLException {
        execute("CREATE TABLE shares AS SELECT * FROM (VALUES (1, 4), (2, 5), (2, NULL)) v(k, divisor)");
        createView(
                "share_groups",
                "SELECT k, 20 / divisor AS share, sum(100 / divisor) AS total FROM shares GROUP BY 1, 2");
        execute("INSERT INTO shares VALUES (3, 0), (1, 2)");

        assertAnswer("SELECT sum(CASE WHEN k < 3 THEN 100 / divisor END) FROM shares");
        assertAnswer("SELECT sum(100 / divisor) FILTER (WHERE k < 3), count(*) FROM shares");
        assertAnswer("SELECT CASE WHEN k < 3 THEN 20 / divisor END, count(*) FROM shares GROUP BY 1");
        assertAnswer(
                "SELECT name, count(*) FROM shares JOIN regions ON k = id AND 20 / divisor > length(name) GROUP BY 1");
        for (String sql : List.of(
                "SELECT sum(CASE WHEN k > 1 THEN 100 / divisor END) FROM shares",
                "SELECT name, count(*) FROM shares JOIN regions ON k = id + 1 AND 20 / divisor > length(name) GROUP BY 1")) {
            QueryRows.assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> QueryResult.fetch(tables.client, sql));
        }
    }

    @Test
    void viewWithoutKeysHasNoGroupForAnEmptyTable() throws IOException, SQLException {
        execute("CREATE TABLE emptied AS SELECT 1 AS n");
        createView("total", "SELECT count(*) AS row_count, max(n) AS n FROM emptied WHERE n > 1");
        assertAnswer("SELECT * FROM total");
        assertAnswer("SELECT name, count(*) FROM emptied, regions WHERE n > 1 GROUP BY name");
    }

    @Test
    void uncoveredRowsAreJoinedWithEverySourceThatAConditionReads() throws IOException, SQLException {
        execute("CREATE TABLE sale AS SELECT i % 10 AS store_id, i % 7 AS quantity FROM generate_series(1, 300) g(i)");
        execute("CREATE TABLE store AS SELECT i AS store_id, i % 3 AS region FROM generate_series(0, 8) g(i)");
        execute("CREATE TABLE manager AS SELECT i AS store_id, i % 2 AS team FROM generate_series(0, 5) g(i)");
        createView("team_counts", """
                SELECT team, count(*) AS row_count FROM sale s LEFT JOIN manager m ON m.store_id = s.store_id
                JOIN store t ON t.store_id = s.store_id GROUP BY 1""");
        createView("quantity_counts", """
                SELECT quantity, count(*) AS row_count FROM sale s LEFT JOIN manager m ON m.store_id = s.store_id
                WHERE quantity > 2 OR team = 1 GROUP BY 1""");
        execute("INSERT INTO sale VALUES (1, 4), (2, 1), (7, 3)");

        assertAnswer("""
                SELECT team, count(*) FROM sale s JOIN store t ON t.store_id = s.store_id
                LEFT JOIN manager m ON m.store_id = t.store_id GROUP BY 1""");
        assertAnswer("""
                SELECT count(*) FROM sale s JOIN store t ON t.store_id = s.quantity
                WHERE (t.store_id = 3 AND region = 0) OR (t.store_id = 4 AND region = 1)""");
    }

    private static void createView(String name, String query) throws IOException, SQLException {
        tables.execute("CREATE MATERIALIZED VIEW " + name + " AS " + query, "CREATE VIEW " + name + " AS " + query);
    }

    private static void execute(String sql) throws IOException, SQLException {
        tables.execute(sql, sql);
    }

    private static void assertAnswer(String sql) throws IOException, SQLException {
        assertThat(QueryRows.fetchAll(tables.client, "EXPLAIN " + sql))
                .asString()
                .containsPattern("Scan (large_sums|quotients|share_groups|total|team_counts|quantity_counts)\\[");
        assertThat(tables.oracle.runQuery(sql).findDifference(QueryResult.fetch(tables.client, sql), _ -> false))
                .as(sql)
                .isEmpty();
    }
}
