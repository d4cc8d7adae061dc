package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.describeShape;
import static dev.zaffre.sql.Plans.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.ColumnBounds;
import dev.zaffre.plan.Determinism;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanShapeTest {
    private static final String MONTH = " s.sale_date BETWEEN '2026-11-01' AND '2026-11-30'";
    private static final String EXPORT =
            "SELECT s.sale_id, p.sku, c.segment, s.amount FROM sales s JOIN product p USING (product_id)"
                    + " LEFT JOIN customer_profile c ON s.customer_id = c.customer_id WHERE" + MONTH;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sku, (SELECT count(*) FROM sales s WHERE s.product_id = p.product_id) FROM product p ORDER BY unit_cost LIMIT 20",
                "SELECT sku, n, store_name FROM product p LEFT JOIN (SELECT product_id, count(*) AS n FROM sales GROUP BY 1) t"
                        + " USING (product_id) LEFT JOIN store ON store_id = n ORDER BY unit_cost DESC LIMIT 20 OFFSET 5",
                "SELECT * FROM (" + EXPORT + " ORDER BY s.sale_time LIMIT 100) t LIMIT 10",
                "SELECT product_id, sku, sum(amount) FROM sales JOIN product USING (product_id) GROUP BY 1, 2 ORDER BY 3 LIMIT 10"
            })
    void onlyOneTaskFollowsTheLastSortOfATopN(String sql) {
        for (String rowCount : List.of("0", "200000", "2000000000")) {
            for (long maxImageSize : List.of(1L, Long.MAX_VALUE)) {
                QueryPlanner planner = new QueryPlanner(
                        new RetailCatalog(),
                        new Configuration(Map.of("planner.partitioned_join_rows", rowCount)),
                        maxImageSize);
                for (QueryPlan plan :
                        List.of(planner.plan(sql), planner.avoidBroadcasts().plan(new SqlStatement(sql)))) {
                    String shape = String.join("; ", describeShape(plan));
                    assertThat(shape.substring(shape.lastIndexOf("Sort")))
                            .as(shape)
                            .doesNotContain("Hash");
                    assertThat(plan.ordered()).as(shape).isTrue();
                }
            }
        }
    }

    @Test
    void wideRowsGetTheirStringsAfterTheirRangeIsSorted() {
        String select = EXPORT.replace("p.sku", "p.description");
        QueryPlan plan = plan(select + " ORDER BY s.amount");

        assertThat(describeShape(plan))
                .containsExactly(
                        "SOURCE: sales, SEMI -> Range",
                        "PARTITIONED: RemoteSource, Sort, INNER, LEFT lookup, Project -> Concatenate",
                        "ROOT: RemoteSource");
        assertThat(Determinism.analyzeStep(plan, plan.getRoot().root()).order()).isEqualTo(Determinism.Order.TOTAL);
        assertThat(describeShape(select + " ORDER BY p.description"))
                .startsWith("SOURCE: sales, INNER, LEFT lookup, Project -> Range");
    }

    @Test
    void sortStrategyOverridesTheEstimate() {
        QueryPlanner planner =
                new QueryPlanner(new RetailCatalog(), new Configuration(Map.of("sort.strategy", "merge")));

        assertThat(describeShape(planner.plan("SELECT sale_id FROM sales ORDER BY 1")))
                .containsExactly("SOURCE: sales, Sort -> Merge", "ROOT: RemoteSource");
    }

    @Test
    void existenceJoinsArePartitionedAfterAnImageProvedTooLarge() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.workerCount = 3;
        QueryPlanner planner = new QueryPlanner(catalog, Configuration.DEFAULTS, 1 << 10);
        assertThat(describeShape(
                        planner.plan("SELECT * FROM product WHERE product_id IN (SELECT product_id FROM sales)")))
                .anyMatch(fragment -> fragment.contains("ImageRows"));
        for (String condition : List.of(
                "product_id IN (SELECT product_id FROM sales)",
                "product_id NOT IN (SELECT product_id FROM sales)",
                "EXISTS (SELECT 1 FROM sales s WHERE s.product_id = p.product_id)",
                "NOT EXISTS (SELECT 1 FROM sales s WHERE s.product_id = p.product_id)")) {
            QueryPlan plan =
                    planner.avoidBroadcasts().plan(new SqlStatement("SELECT * FROM product p WHERE " + condition));
            assertThat(String.join("; ", describeShape(plan)))
                    .as(condition)
                    .contains("PartitionedJoin")
                    .doesNotContain("ImageRows", "NULL_AWARE_MARK");
        }
    }

    @Test
    void antiJoinWithAMuchLargerTableMarksTheRowsOfTheSharedImage() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.workerCount = 3;
        QueryPlan plan = new QueryPlanner(catalog, Configuration.DEFAULTS)
                .plan(
                        "SELECT sku FROM product p WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.product_id = p.product_id)");

        assertThat(plan.images()).singleElement().isInstanceOf(ImageSpec.TableImage.class);
        assertThat(PlanPrinter.print(plan)).containsSubsequence("Scan sales", "MATCHED_ROWS", "UnmatchedRows");
    }

    /** The filtered sales have fewer than two rows for each product, but their whole table has five. */
    @ParameterizedTest
    @ValueSource(longs = {5_000_000, 8_000_000})
    void semiJoinDoesNotBroadcastASmallFactTableWhoseKeysRepeat(long filteredRowCount) {
        RetailCatalog catalog = new RetailCatalog();
        catalog.workerCount = 3;
        TableSchema sales = RetailCatalog.createTable(
                "sales",
                30_000_000,
                null,
                RetailCatalog.createColumn("product_id", Type.BIGINT, 6_000_000),
                RetailCatalog.createColumn("channel", Type.VARCHAR, 3));
        catalog.tables = List.of(sales, catalog.tables.get(1));
        catalog.candidateRowCount = filteredRowCount;
        QueryPlan plan = new QueryPlanner(catalog, Configuration.DEFAULTS)
                .plan(
                        "SELECT sku FROM product WHERE product_id IN (SELECT product_id FROM sales WHERE channel = 'web')");

        assertThat(PlanPrinter.print(plan)).containsSubsequence("shared product", "Scan sales", "MATCHED_ROWS");
    }

    @Test
    void boundsOfASubqueryNarrowTheScanOnlyIfThatSkipsSplits() {
        QueryPlan plan = plan(
                "SELECT amount FROM sales WHERE sale_date > (SELECT max(sale_date) FROM sales) - INTERVAL '7 days'");
        List<ColumnBounds> bounds = List.of(new ColumnBounds(0, 10, 10));

        assertThat(PlanPrinter.print(
                        new SubqueryBounds(_ -> bounds, scan -> scan.filter() == null ? 100 : 1).narrowScans(plan)))
                .contains("filter=(sale_date >= '1970-01-05')");
        assertThat(new SubqueryBounds(_ -> bounds, _ -> 100).narrowScans(plan)).isEqualTo(plan);
    }

    @Test
    void clusteredColumnGetsItsExtremeFromATopNAndItsBoundsFromADimension() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.candidateRowCount = 1_000;
        QueryPlanner planner = new QueryPlanner(catalog, Configuration.DEFAULTS);

        assertThat(describeShape(planner.plan("SELECT max(sale_date) FROM sales")))
                .contains("SOURCE: sales, Sort -> Gather");
        assertThat(PlanPrinter.print(planner.plan(
                        "SELECT amount FROM sales JOIN \"Events\" e ON e.date = sale_date WHERE e.year = 2026")))
                .contains("[min(#0), max(#0)]");
    }

    @Test
    void semiJoinOfADimensionMarksItsSharedImage() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.workerCount = 3;
        QueryPlan plan = new QueryPlanner(catalog, Configuration.DEFAULTS)
                .plan("SELECT sku FROM product WHERE product_id IN (SELECT product_id FROM sales)");

        assertThat(PlanPrinter.print(plan)).containsSubsequence("Scan sales", "MATCHED_ROWS", "MatchedRows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "store t LEFT JOIN product p ON p.brand = t.region JOIN sales s ON s.product_id = p.product_id",
                "product p LEFT JOIN store t ON p.brand = t.region JOIN sales s ON s.store_id = t.store_id",
                "product p LEFT JOIN store t ON p.brand = t.region JOIN sales s ON s.store_id = coalesce(t.store_id, 0)",
                "product p LEFT JOIN store t ON p.brand = t.region JOIN sales s ON s.product_id = coalesce(t.store_id, p.product_id)",
                "product p JOIN store t ON p.brand = t.region JOIN sales s ON s.product_id = t.store_id + p.product_id",
                "product p JOIN customer_profile c ON c.customer_id = p.product_id JOIN sales s ON s.store_id = birth_year AND amount < unit_cost",
                "sales WHERE (store_id, channel) NOT IN (SELECT store_id, region FROM store)"
            })
    void everyJoinHasAKey(String source) {
        assertThat(plan("SELECT count(*) FROM " + source).fragments().stream()
                        .flatMap(fragment -> fragment.listSteps().stream()))
                .filteredOn(step -> step instanceof PlanNode.BroadcastJoin || step instanceof PlanNode.PartitionedJoin)
                .isNotEmpty()
                .noneMatch(step -> step instanceof PlanNode.BroadcastJoin join
                        && join.probeKeys().isEmpty());
    }
}
