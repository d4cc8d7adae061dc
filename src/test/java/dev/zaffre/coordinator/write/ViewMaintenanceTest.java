package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.ViewCluster.selectProducts;
import static dev.zaffre.coordinator.write.ViewCluster.selectSales;
import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The maintenance of materialized views within commits. No background work runs. */
@Tag("slow")
class ViewMaintenanceTest {
    private static ViewCluster views;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        views = new ViewCluster(root, Map.of("storage.compaction_interval", "10h"));
    }

    @AfterAll
    static void stopCluster() {
        views.close();
    }

    @AfterEach
    void dropTables() {
        views.fetchRows("DROP TABLE IF EXISTS sales, product, t CASCADE");
        assertThat(views.listTables()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void largeChangesOfTheFactTableCommitWithTheirViews(boolean isPartitioned) {
        views.createTablesAndViews(isPartitioned ? ViewCluster.SALES_LAYOUT : Map.of("file_rows", "1000"));
        views.assertCovered();
        assertThat(views.getSummary("by_store").rowCount()).isEqualTo(7);

        views.appendRows("sales", selectSales(40_000, 42_000, "40"), null);
        views.assertCovered();
        views.deleteRows("sales", "amount = 0 AND day < DATE '2026-01-04' OR id = 41999");
        views.assertCovered();
        views.appendRows("sales", selectSales(50_000, 50_100, "20"), "day = DATE '2026-01-21'");
        views.assertCovered();
        views.fetchRows("INSERT INTO sales SELECT * FROM sales WHERE store = 3");
        views.assertCovered();
        views.replaceTable("sales", selectSales(0, 3_000, "range % 3"));
        views.assertCovered();
        views.deleteRows("sales", "true");
        views.assertCovered();
        assertThat(views.listFileIds("by_product")).isEmpty();
    }

    @Test
    void aChangeOfTheLayoutKeepsTheStates() {
        views.createTablesAndViews(Map.of("file_rows", "1000"));
        Set<Long> fileIds = views.listFileIds("by_store");
        views.fetchRows("INSERT INTO sales VALUES (-1, '2026-01-05', 9, 3, 1)");

        views.fetchRows(
                "ALTER TABLE sales SET (partition_by = 'day', distribute_by = 'hash(store)', bucket_count = 2)");

        views.assertCovered();
        assertThat(views.listFileIds("by_store")).containsAll(fileIds);
        views.deleteRows("sales", "store = 9");
        views.assertCovered();
    }

    @Test
    void sumsThatOverflowTheirColumnFailNoAppend() {
        views.fetchRows("CREATE TABLE t (k int, x decimal(38, 0)) WITH (file_rows = 1000)");
        views.fetchRows("CREATE MATERIALIZED VIEW v AS SELECT k, sum(x) AS total FROM t GROUP BY 1");
        String rows = "SELECT %d AS k, '9e37'::DOUBLE::DECIMAL(38, 0) AS x FROM range(1000)";

        views.appendRows("t", rows.formatted(1), null);
        views.appendRows("t", "SELECT 2 AS k, 1::DECIMAL(38, 0) AS x FROM range(1000)", null);

        assertThat(views.getSummary("t").rowCount()).isEqualTo(2_000);
        assertThat(views.fetchRows("SELECT sum(x)::BIGINT FROM t WHERE k = 2 GROUP BY k"))
                .containsExactly("[1000]");
    }

    @Test
    void aDeleteAggregatesOnlyItsPartitionsAgain() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        Set<Long> fileIds = views.listFileIds("by_category");

        views.deleteRows("sales", "id = 39999");

        views.assertCovered();
        assertThat(views.listFileIds("by_category"))
                .containsAnyElementsOf(fileIds)
                .isNotEqualTo(fileIds);
    }

    @Test
    void smallAppendsStayUncoveredUpToTheRowsOfOneFile() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);

        views.appendRows("sales", selectSales(40_000, 40_600, "range % 50"), null);
        views.fetchRows("INSERT INTO sales VALUES (-1, NULL, 9, NULL, NULL)");
        assertThat(views.countUncoveredRows("by_product")).isEqualTo(601);
        views.assertResults();

        views.appendRows("sales", selectSales(41_000, 41_600, "range % 50"), null);
        views.assertCovered();
    }

    @Test
    void onlyAChangeOfTheReadColumnsOfADimensionRebuildsAView() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        String version = views.getSummary("by_category").version();
        String joinFreeVersion = views.getSummary("by_product").version();

        views.replaceTable("product", selectProducts("'c' || range % 5", "'second'") + " ORDER BY id DESC");
        assertThat(views.getSummary("by_category").version()).isEqualTo(version);
        views.assertCovered();

        views.replaceTable("product", selectProducts("'c' || if(range < 2, 1 - range, range % 5)", "'second'"));
        views.assertCovered();
        views.fetchRows("INSERT INTO product VALUES (7, 'duplicate', 1, ''), (101, NULL, 2, '')");
        views.assertCovered();
        views.deleteRows("product", "id % 3 = 0");
        views.assertCovered();
        views.deleteRows("product", "true");
        views.assertCovered();
        assertThat(views.getSummary("by_product").version()).isEqualTo(joinFreeVersion);
    }

    @Test
    void aViewFollowsWiderColumnsAndRefusesTheRemovalOfOne() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);

        views.appendRows(
                "sales",
                "SELECT * REPLACE (store + 10000000000 AS store, amount + 10000000000 AS amount) FROM ("
                        + selectSales(0, 5, "0") + ")",
                null);
        views.assertCovered();
        views.replaceTable("product", selectProducts("range % 5", "'first'"));
        views.assertCovered();

        assertThatThrownBy(() -> views.replaceTable("product", "SELECT 1::BIGINT AS id, 1 AS cost"))
                .hasMessageContainingAll("by_category", "category", "no table was changed");
        assertThat(views.getSummary("product").rowCount()).isEqualTo(100);
        views.assertCovered();
    }

    @Test
    void rowsOnWhichTheQueryFailsStayUncovered() {
        views.fetchRows("CREATE TABLE t (day int, divisor int) WITH (partition_by = 'day', file_rows = 1000)");
        String query = "SELECT day, sum(100 / divisor) AS total FROM t GROUP BY 1";
        views.fetchRows("CREATE MATERIALIZED VIEW v AS " + query);
        views.appendRows("t", "SELECT 1 AS day, 5 AS divisor FROM range(1000)", null);

        views.appendRows("t", "SELECT 2 AS day, range::INT AS divisor FROM range(1000)", null);
        assertThat(views.countUncoveredRows("v")).isEqualTo(1_000);
        assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> views.fetchRows("SELECT * FROM v"));
        assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> views.fetchRows("CREATE MATERIALIZED VIEW w AS " + query));

        views.deleteRows("t", "divisor = 0 OR divisor > 1 AND day = 2");
        assertThat(views.countUncoveredRows("v")).isZero();
        assertThat(views.fetchRows("SELECT * FROM v ORDER BY 1")).containsExactly("[1,20000]", "[2,100]");
    }

    @Test
    void statementsAndCommandsRespectViews() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        String query = " AS SELECT count(*) FROM sales";

        views.fetchRows("REFRESH MATERIALIZED VIEW by_store");
        views.fetchRows("CREATE MATERIALIZED VIEW IF NOT EXISTS by_store" + query);
        for (String sql : new String[] {
            "CREATE MATERIALIZED VIEW BY_STORE" + query,
            "CREATE MATERIALIZED VIEW product" + query,
            "CREATE TABLE by_store (a int)",
            "REFRESH MATERIALIZED VIEW sales",
            "REFRESH MATERIALIZED VIEW missing",
            "INSERT INTO by_store VALUES (1)",
            "DROP TABLE by_store",
            "DROP MATERIALIZED VIEW sales",
            "DROP MATERIALIZED VIEW by_store, missing"
        }) {
            assertFailure(ErrorCode.INVALID_SQL, () -> views.fetchRows(sql));
        }
        assertFailure(
                ErrorCode.INVALID_REQUEST,
                () -> views.fetchRows("CREATE MATERIALIZED VIEW v WITH (distribute_by = 'hash(missing)')" + query));
        assertThatThrownBy(() -> views.fetchRows("ALTER TABLE by_store SET (cluster_by = 'store')"))
                .hasMessageContaining("a view");
        assertFailure(ErrorCode.INVALID_REQUEST, () -> views.deleteRows("by_store", "true"));
        assertFailure(ErrorCode.INVALID_REQUEST, () -> views.appendRows("by_store", "SELECT 1 AS store", null));
        assertFailure(ErrorCode.INVALID_REQUEST, () -> views.replaceTable("by_store", "SELECT 1 AS store"));
        assertThatThrownBy(() -> views.fetchRows("DROP TABLE product"))
                .hasMessageContainingAll("by_category", "CASCADE");
        assertThatThrownBy(() -> views.changeTable(new TableChange(Action.DROP, "sales", null)))
                .hasMessageContaining("by_month");
        views.assertCovered();

        views.fetchRows("DROP TABLE product CASCADE");
        views.fetchRows("DROP MATERIALIZED VIEW IF EXISTS by_store, missing, by_month");
        views.changeTable(new TableChange(Action.DROP, "by_product", null));
        assertThat(views.listTables()).extracting(TableSummary::name).containsExactly("sales");
        ViewCluster.QUERIES
                .keySet()
                .forEach(name -> assertThat(views.listFileIds(name)).isEmpty());
        views.fetchRows("DROP TABLE sales");
    }
}
