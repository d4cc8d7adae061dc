package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.ViewCluster.selectSales;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What materialized views read and rewrite for a small change. No background work runs. */
@Tag("slow")
class ViewPatchTest {
    private static final String AGGREGATED_ROWS = "zaffre_view_aggregated_rows_total";
    private static final String SCANNED_ROWS = "zaffre_scanned_rows_total";

    private static ViewCluster views;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        views = new ViewCluster(root, Map.of("storage.compaction_interval", "10h"));
    }

    @AfterAll
    static void stopCluster() {
        views.close();
    }

    @BeforeEach
    void createTables() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
    }

    @AfterEach
    void checkAndDropTables() {
        try {
            views.assertCovered();
            assertThat(views.cluster.nodes.sumMetric("zaffre_view_failed_patches_total"))
                    .isZero();
        } finally {
            views.fetchRows("DROP TABLE IF EXISTS sales, product, t CASCADE");
        }
    }

    @Test
    void aCorrectionRewritesOnlyTheStateFileOfItsGroup() {
        Set<Long> fileIds = views.listFileIds("by_product");

        assertThat(measureMetric(AGGREGATED_ROWS, "UPDATE sales SET amount = 7 WHERE id = 39999"))
                .isEqualTo(ViewCluster.QUERIES.size());

        assertThat(Sets.difference(fileIds, views.listFileIds("by_product"))).hasSize(1);
    }

    @Test
    void anErasedKeyLeavesTheStoredStates() {
        long stateCount = views.getSummary("by_product").rowCount();

        assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM sales WHERE product_id = 5 OR product_id IS NULL"))
                .isZero();

        assertThat(views.getSummary("by_product").rowCount()).isEqualTo(stateCount - 2 * 40);
    }

    @Test
    void aChangedDimensionRowIsJoinedWithAFinerView() {
        long factCount = views.getSummary("sales").rowCount();
        String query = "SELECT day, category, sum(amount - amount * cost::DECIMAL(12, 2)) FROM sales s"
                + " JOIN product p ON s.product_id = p.id GROUP BY 1, 2";
        // An integer product could overflow, so no other view determines its sum.
        views.fetchRows("DROP MATERIALIZED VIEW by_category");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS " + query);

        for (String sql : new String[] {
            "UPDATE product SET cost = cost + 1, category = 'new' WHERE id = 7",
            "INSERT INTO product VALUES (101, 'unmatched before', 2, ''), (7, 'duplicate', 1, '')",
            "UPDATE product SET cost = cost + 1"
        }) {
            assertThat(measureMetric(SCANNED_ROWS, sql)).as(sql).isBetween(1L, factCount / 2);
            assertThat(views.countUncoveredRows("v")).isZero();
            views.assertResult("v", query);
        }
        views.fetchRows("CREATE MATERIALIZED VIEW by_category AS " + ViewCluster.QUERIES.get("by_category"));
    }

    @Test
    void aDimensionGainsAndLosesADuplicateKey() {
        // A join that reads only a unique key is simplified. The plans of the other views show which version has one.
        views.fetchRows("CREATE TABLE t WITH (partition_by = 'day', file_rows = 1000) AS SELECT * FROM sales");
        String template = "SELECT day, count(*), sum(amount) AS total FROM %s s %s JOIN product p"
                + " ON s.product_id = p.id GROUP BY 1";
        List<String> joinKinds = List.of("inner", "left");
        joinKinds.forEach(
                kind -> views.fetchRows("CREATE MATERIALIZED VIEW v_" + kind + " AS " + template.formatted("t", kind)));

        for (int round = 0; round < 3; round++) {
            for (String sql : List.of(
                    "INSERT INTO product VALUES (7, 'duplicate', 1, '')",
                    "DELETE FROM product WHERE category = 'duplicate'")) {
                assertThat(measureMetric(AGGREGATED_ROWS, sql)).isZero();
                joinKinds.forEach(kind ->
                        views.assertResult("v_" + kind, template.formatted("(SELECT * FROM t LIMIT 100000000)", kind)));
            }
        }
    }

    @Test
    void aViewThatTakesTheNameOfAnotherGetsNoneOfItsUnits() throws SQLException {
        String template = "SELECT day, max(amount), count(*) FROM sales WHERE amount > %d GROUP BY 1";
        views.fetchRows("CREATE MATERIALIZED VIEW v AS " + template.formatted(5_000));
        views.fetchRows("CREATE MATERIALIZED VIEW w AS " + template.formatted(0));

        try (Connection connection = SqlSessions.connect(views.cluster.nodes.getUrl())) {
            SqlSessions.execute(
                    connection,
                    "BEGIN; DROP MATERIALIZED VIEW v; ALTER MATERIALIZED VIEW w RENAME TO v;"
                            + " DELETE FROM sales WHERE id = 5; COMMIT");
        }

        assertThat(views.countUncoveredRows("v")).isZero();
        views.assertResult("v", template.formatted(0));
    }

    @Test
    void aKeyOutsideTheBoundsOfTheFactsChangesNoState() {
        views.fetchRows("DROP MATERIALIZED VIEW by_product");
        Set<Long> fileIds = views.listFileIds("by_category");

        assertThat(measureMetric(SCANNED_ROWS, "INSERT INTO product VALUES (500, 'new', 1, '')"))
                .isLessThan(1_000);

        assertThat(views.listFileIds("by_category")).isEqualTo(fileIds);
        assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM product WHERE id = 3"))
                .isZero();
        views.fetchRows("CREATE MATERIALIZED VIEW by_product AS " + ViewCluster.QUERIES.get("by_product"));
    }

    @Test
    void aDifferenceWithManyGroupsIsMergedIntoAllStates() {
        String query = "SELECT s.id, sum(amount * cost) FROM t s JOIN product p ON s.product_id = p.id GROUP BY 1";
        views.fetchRows("CREATE TABLE t AS SELECT id, id % 2 AS product_id, amount FROM sales");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS " + query);

        assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM product WHERE id = 1"))
                .isZero();

        assertThat(views.getSummary("v").rowCount()).isEqualTo(20_000);
        views.assertResult("v", query.replace("FROM t", "FROM (SELECT * FROM t LIMIT 100000000)"));
    }

    @Test
    void aLongColumnDoesNotIdentifyTheRemovedRows() {
        views.fetchRows(
                "CREATE TABLE t AS SELECT id % 50 AS k, id || repeat('x', 20000) AS body FROM sales WHERE id < 2000");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS SELECT k % 2, count(*) AS n FROM t GROUP BY 1");

        assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM t WHERE k < 8")).isZero();

        assertThat(views.fetchRows("SELECT n FROM v")).containsExactly("[840]", "[840]");
    }

    @Test
    void changedGroupsWithTooManyBytesAreAggregatedAgain() {
        views.fetchRows("CREATE TABLE t AS SELECT id, id || repeat('x', 20000) AS body FROM sales WHERE id < 2000");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS SELECT body, count(*) AS n FROM t GROUP BY 1");

        assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM t WHERE id < 10"))
                .isZero();
        assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM t WHERE id < 300"))
                .isEqualTo(1_700);

        assertThat(views.getSummary("v").rowCount()).isEqualTo(1_700);
    }

    @Test
    void sumsEnterAndLeaveTheirOverflowColumn() {
        views.fetchRows(
                "CREATE TABLE t WITH (file_rows = 1000) AS SELECT id, store, (CASE WHEN id < 14 THEN 9e17 WHEN id < 21"
                        + " THEN -9e17 END)::DECIMAL(18, 0) AS x FROM sales WHERE id < 2000");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS SELECT store, sum(x)::TEXT AS total FROM t GROUP BY 1");
        String query = "SELECT total FROM v WHERE store = 0";

        for (Map.Entry<Integer, String> step : List.of(
                Map.entry(14, "[\"1800000000000000000\"]"),
                Map.entry(7, "[\"900000000000000000\"]"),
                Map.entry(0, "[null]"))) {
            assertThat(measureMetric(AGGREGATED_ROWS, "DELETE FROM t WHERE id = " + step.getKey()))
                    .isZero();
            assertThat(views.fetchRows(query)).containsExactly(step.getValue());
        }
    }

    @Test
    void aSumDistributesOverItsTermsOnlyWhileNoneIsNull() {
        views.fetchRows(
                "CREATE TABLE t AS SELECT store, amount::DECIMAL(9, 0) AS x, store::DECIMAL(9, 0) AS y FROM sales");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS SELECT store, sum(x) AS x, sum(y) AS y FROM t GROUP BY 1");
        String query = "SELECT sum(x - 2 * y), count(x + y) FROM t";
        String plainQuery = query.replace("FROM t", "FROM (SELECT * FROM t LIMIT 100000000)");

        for (boolean hasNulls : List.of(false, true)) {
            views.fetchRows("UPDATE t SET y = NULL WHERE x = 5 AND " + hasNulls);

            assertThat(views.fetchRows("EXPLAIN " + query).toString()).contains(hasNulls ? "Scan t[" : "Scan v[");
            assertThat(views.fetchRows(query)).isEqualTo(views.fetchRows(plainQuery));
        }
    }

    @Test
    void theStatesOfTheTailHaveNoBuckets() {
        int fileCount = views.cluster.countFiles("by_product");

        views.appendRows("sales", selectSales(40_000, 40_600, "range % 50"), null);
        views.appendRows("sales", selectSales(41_000, 41_600, "range % 50"), null);

        assertThat(views.cluster.countFiles("by_product")).isEqualTo(fileCount + 2);
    }

    private static long measureMetric(String name, String sql) {
        long start = views.cluster.nodes.sumMetric(name);
        views.fetchRows(sql);
        return views.cluster.nodes.sumMetric(name) - start;
    }
}
