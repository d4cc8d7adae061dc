package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.describeScanFilter;
import static dev.zaffre.sql.Plans.describeShape;
import static dev.zaffre.sql.Plans.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.ColumnBounds;
import dev.zaffre.plan.Determinism;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanShapeTest {
    private static final String MONTH = " s.sale_date BETWEEN '2026-11-01' AND '2026-11-30'";
    private static final String EXPORT =
            "SELECT s.sale_id, p.sku, c.segment, s.amount FROM sales s JOIN product p USING (product_id)"
                    + " LEFT JOIN customer_profile c ON s.customer_id = c.customer_id WHERE" + MONTH;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sales s, product p, store t, customer_profile c",
                "customer_profile c, store t, product p, sales s"
            })
    void largestTableProbesSelectiveJoinsFirstAndLookupsLast(String tables) {
        QueryPlan plan = plan(
                "SELECT p.sku, c.city FROM " + tables
                        + " WHERE c.customer_id = s.customer_id AND p.product_id = s.product_id AND t.store_id = s.store_id AND t.region = 'r'");

        assertThat(describeShape(plan))
                .containsExactly("SOURCE: sales, SEMI, INNER, INNER lookup -> Gather", "ROOT: RemoteSource");
        assertThat(plan.images()).hasSize(2).allMatch(ImageSpec.TableImage.class::isInstance);
    }

    @Test
    void anEqualityOrTwoNullsIsAJoinKey() {
        String query =
                "SELECT s.sale_id FROM sales s JOIN (SELECT max(product_id) AS id FROM sales GROUP BY store_id) t ON ";

        assertThat(PlanPrinter.print(plan(query + "s.product_id = t.id OR (t.id IS NULL AND s.product_id IS NULL)")))
                .isEqualTo(PlanPrinter.print(plan(query + "s.product_id IS NOT DISTINCT FROM t.id")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.sale_date = a.sale_date - 364", "a.sale_date = b.sale_date + INTERVAL '364 days'"})
    void aRangeIsTransferredAcrossAnOffset(String condition) {
        QueryPlan plan = plan("WITH daily AS (SELECT sale_date, sum(amount) AS revenue FROM sales GROUP BY 1)"
                + " SELECT a.revenue, b.revenue FROM daily a LEFT JOIN daily b ON " + condition
                + " WHERE a.sale_date >= '2026-12-31'");

        assertThat(PlanPrinter.print(plan)).contains("2026-01-01");
    }

    @Test
    void aRangeJoinBoundsAndAggregatesItsLargeInput() {
        QueryPlan plan = plan(
                "SELECT d.day, sum(s.amount) FROM (SELECT DISTINCT sale_date AS day FROM sales) d"
                        + " JOIN sales s ON s.sale_date BETWEEN d.day - 6 AND d.day WHERE d.day BETWEEN '2026-11-10' AND '2026-11-30' GROUP BY 1");

        assertThat(PlanPrinter.print(plan))
                .containsPattern("Scan sales\\[sale_date, amount].*'2026-11-04'.*'2026-11-30'.*\\s+Aggregate partial");
    }

    @Test
    void aSelectiveFilterOfATableWithRepeatedKeysGetsAPrivateImage() {
        QueryPlan plan = plan("SELECT count(*) FROM sales a JOIN sales b USING (customer_id)"
                + " WHERE a.sale_date = '2026-11-01' AND b.sale_date = '2026-11-02'");

        assertThat(plan.images()).noneMatch(ImageSpec.TableImage.class::isInstance);
    }

    @Test
    void correlatedAggregateReadsOnlyTheKeysOfTheOuterRows() {
        QueryPlan plan = plan("SELECT sale_id FROM sales s WHERE sale_date = '2026-11-01' AND store_id = 3"
                + " AND amount > (SELECT avg(amount) FROM sales t WHERE t.customer_id = s.customer_id)");

        assertThat(PlanPrinter.print(plan))
                .containsSubsequence(
                        "store_id = 3", "BuildRuntimeFilter", "Scan sales", "RuntimeFilter", "Aggregate partial");
    }

    @Test
    void dimensionFilterReducesAnAggregatedProbeSide() {
        assertThat(describeShape(
                        "SELECT sku, total FROM (SELECT product_id, sum(amount) AS total FROM sales GROUP BY 1) t"
                                + " JOIN product USING (product_id) WHERE category = 'c'"))
                .contains("SOURCE: sales, SEMI, Partial -> Hash");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "amount > ALL (SELECT amount FROM sales)",
                "sale_id >= ALL (SELECT sale_id - 1 FROM sales)",
                "sale_id > ALL (SELECT ln(amount) FROM sales)",
                "sale_id > ALL (SELECT 100 / amount FROM sales)",
                "sale_id >= ALL (SELECT sale_id - 1 FROM sales WHERE store_id = s.store_id)",
                "CASE WHEN amount > 0 THEN sqrt(amount) > ALL (SELECT sale_id - 1 FROM sales WHERE store_id = s.store_id) END",
                "sale_id * 1.5 > ALL (SELECT sale_id FROM sales)",
                "sale_id * 1.5 > ALL (SELECT sale_id FROM sales WHERE store_id = s.store_id)"
            })
    void quantifiedComparisonReadsOnlyExtremes(String condition) {
        assertThat(plan("SELECT sale_id FROM sales s WHERE " + condition).images())
                .hasSize(2)
                .allSatisfy(image -> assertThat(
                                ((ImageSpec.QueryImage) image).plan().estimatedRowCount())
                        .isLessThan(10_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"channel::int", "try_cast(channel AS int)"})
    void fallibleOperandIsEvaluatedOnlyForTheKeysOfFewOuterRows(String operand) {
        QueryPlan plan = plan("SELECT n FROM generate_series(0, 9) a(n)"
                + " WHERE EXISTS (SELECT 1 FROM sales WHERE store_id = n AND " + operand + " > n)");

        assertThat(PlanPrinter.print(plan).toString()).contains("SEMI").doesNotContain("catch_error");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sales JOIN generate_series(1, 100000) g(n) ON customer_id = n",
                "generate_series(1, 2000000) g(n), sales WHERE sale_id = n AND n % 7 = 0",
                "sales JOIN store USING (store_id) JOIN generate_series(1, 1001) g(n) ON customer_id = n",
                "generate_series(1, 50000) g(n) JOIN generate_series(1, 60000) h(m) ON n = m"
            })
    void aSeriesIsJoinedOnItsValue(String from) {
        assertThat(PlanPrinter.print(plan("SELECT count(*) FROM " + from)).toString())
                .doesNotContainPattern("keys=\\[] residual=.* = [(#]");
    }

    @Test
    void existenceTestWithAnInequalityKeepsOneRowForEachKey() {
        assertThat(PlanPrinter.print(
                                plan(
                                        "SELECT sale_id FROM sales s WHERE NOT EXISTS"
                                                + " (SELECT 1 FROM sales t WHERE t.customer_id = s.customer_id AND t.sale_date < s.sale_date)"))
                        .toString())
                .contains("[min(");
    }

    @Test
    void fewGroupsAreCombinedOnTheWayToTheRoot() {
        QueryPlan plan = plan("SELECT channel, avg(amount) FROM sales GROUP BY 1 ORDER BY 2");

        assertThat(describeShape(plan))
                .containsExactly("SOURCE: sales, Partial -> Gather", "ROOT: RemoteSource, Aggregate, Project, Sort");
        assertThat(((Output.Gather) plan.fragments().getFirst().output()).combiner())
                .isInstanceOf(PlanNode.Aggregate.class);
        assertThat(plan.estimatedRowCount()).isEqualTo(4);
        assertThat(plan.ordered()).isTrue();
    }

    @Test
    void dependentGroupKeysAreFetchedAfterTheTopN() {
        assertThat(describeShape(
                        "SELECT p.product_id, p.product_name, sum(amount) FROM sales s JOIN product p USING (product_id) WHERE"
                                + MONTH + " GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"))
                .containsExactly(
                        "SOURCE: sales, SEMI, Partial -> Hash",
                        "PARTITIONED: RemoteSource, Aggregate, Sort, Project, LEFT, Sort -> Gather",
                        "ROOT: RemoteSource, Sort, Project");
    }

    @Test
    void decoratingJoinsFollowTheTopN() {
        assertThat(describeShape(EXPORT + " ORDER BY s.sale_time LIMIT 100"))
                .containsExactly(
                        "SOURCE: sales, SEMI, Sort -> Gather",
                        "SINGLE: RemoteSource, Sort, Project, LEFT, LEFT lookup, Project -> Gather",
                        "ROOT: RemoteSource");
    }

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
    void aggregationStaysAboveALookupIfItsInputIsSmallOrCanFail() {
        String from = " FROM sales s JOIN customer_profile c USING (customer_id)";

        assertThat(describeShape("SELECT c.city, count(*)" + from + " WHERE s.store_id = 1 AND" + MONTH + " GROUP BY 1")
                        .getFirst())
                .isEqualTo("SOURCE: sales, INNER lookup, Partial -> Gather");
        assertThat(String.join(
                        "; ",
                        describeShape("SELECT c.city, sum(amount / quantity)" + from + " GROUP BY 1, customer_id")))
                .matches("SOURCE: sales, LEFT lookup.*Window.*Aggregate.*");
        assertThat(describeShape("SELECT c.city, sum(amount * quantity)" + from + " GROUP BY 1, customer_id")
                        .getFirst())
                .isEqualTo("SOURCE: sales, Project, Partial -> Hash");
    }

    @Test
    void exportsEndInARootThatOnlyForwards() {
        assertThat(describeShape(EXPORT))
                .containsExactly("SOURCE: sales, INNER, LEFT lookup, Project -> Gather", "ROOT: RemoteSource");
        assertThat(describeShape(EXPORT + " ORDER BY s.sale_time"))
                .containsExactly(
                        "SOURCE: sales, INNER, LEFT lookup, Project -> Range",
                        "PARTITIONED: RemoteSource, Sort, Project -> Concatenate",
                        "ROOT: RemoteSource");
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
    void smallerPreservedSideIsBroadcastAndItsUnmatchedRowsAreEmittedOnce() {
        assertThat(describeShape("SELECT region, sale_id FROM store LEFT JOIN sales USING (store_id)"))
                .containsExactly(
                        "SOURCE: sales, MATCHED_ROWS -> Gather",
                        "SOURCE: sales, INNER, Project -> Gather",
                        "SINGLE: RemoteSource, ImageRows, Project -> Gather",
                        "ROOT: RemoteSource");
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
    void sideThatIsNotRepeatableIsEvaluatedOnce() {
        QueryPlan plan = plan(
                "SELECT region, sale_id FROM store LEFT JOIN (SELECT * FROM sales LIMIT 99999) s USING (store_id)");

        assertThat(describeShape(plan).getFirst()).startsWith("SOURCE: store, LEFT");
    }

    @Test
    void hugeBuildSideWithASelectiveFilterGetsAPrivateImage() {
        QueryPlan plan =
                plan("SELECT a.sale_id, b.sale_id FROM sales b JOIN sales a USING (customer_id) WHERE b.store_id = 1");

        assertThat(plan.images())
                .first()
                .isInstanceOfSatisfying(
                        ImageSpec.QueryImage.class,
                        image -> assertThat(image.plan().estimatedRowCount()).isEqualTo(200_000));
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
    void largeJoinIsPartitionedOnlyIfItsRowsAreReduced() {
        String join =
                " FROM sales s JOIN sales t USING (customer_id) WHERE t.sale_date = '2026-01-01' AND s.sale_date = '2026-01-02'";

        assertThat(describeShape("SELECT customer_id, count(*)" + join + " GROUP BY 1"))
                .anyMatch(fragment -> fragment.startsWith("PARTITIONED: RemoteSource, PartitionedJoin"));
        assertThat(plan("SELECT t.amount" + join).images()).hasSize(1);
    }

    @Test
    void keyOfFewValuesIsComputedAfterGrouping() {
        assertThat(describeShape("SELECT CAST(sale_date AS VARCHAR), count(*) FROM sales GROUP BY 1"))
                .containsExactly(
                        "SOURCE: sales, Partial -> Gather", "ROOT: RemoteSource, Aggregate, Project, Aggregate");
    }

    @Test
    void groupingSetsCopyGroupsInsteadOfRows() {
        assertThat(describeShape("SELECT channel, quantity, sum(amount) FROM sales GROUP BY ROLLUP (channel, quantity)")
                        .getFirst())
                .isEqualTo("SOURCE: sales, Partial -> Gather");
    }

    @Test
    void distinctAggregatesWithManyValuesScanSeparately() {
        assertThat(
                        describeShape(
                                "SELECT channel, count(DISTINCT customer_id), count(DISTINCT product_id), sum(amount) FROM sales GROUP BY 1"))
                .filteredOn(fragment -> fragment.startsWith("SOURCE"))
                .hasSize(3)
                .noneMatch(fragment -> fragment.contains("Expand"));
    }

    @Test
    void outerJoinThatOnlyAddsGroupsScansTheFactTableOnce() {
        assertThat(PlanPrinter.print(plan(
                        "SELECT store_name, count(sale_id) FROM store LEFT JOIN sales USING (store_id) GROUP BY 1")))
                .containsOnlyOnce("Scan sales");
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

    @Test
    void stringFilterOfALargeDimensionRunsInAScanOnlyForALargeProbeSide() {
        String sql = "SELECT sum(amount) FROM sales JOIN product USING (product_id) WHERE product_name LIKE '%X1%'";

        assertThat(PlanPrinter.print(plan(sql)))
                .contains("Scan product[product_id] filter=like(product_name")
                .containsOnlyOnce("like(");
        assertThat(PlanPrinter.print(plan(sql + " AND sale_date = '2026-01-01'")))
                .doesNotContain("Scan product");
    }

    @Test
    void oneRowDoesNotBuildTheSharedImageOfAWideTable() {
        String sql = " FROM sales JOIN product USING (product_id) WHERE sale_id = 7";

        assertThat(plan("SELECT description" + sql).images()).singleElement().isInstanceOf(ImageSpec.QueryImage.class);
        assertThat(plan("SELECT unit_cost" + sql).images()).singleElement().isInstanceOf(ImageSpec.TableImage.class);
    }

    @Test
    void manyGroupsOfDistinctValuesNeedOneHashExchange() {
        assertThat(PlanPrinter.print(plan("SELECT customer_id, count(DISTINCT store_id) FROM sales GROUP BY 1")))
                .containsOnlyOnce("Hash [");
    }

    @Test
    void filterOfAnAggregateGuardsItsArgument() {
        assertThat(PlanPrinter.print(plan("SELECT sum(10 / quantity) FILTER (WHERE quantity <> 0) FROM sales")))
                .containsOnlyOnce("10 /")
                .containsPattern("case\\(#\\d, \\(10 / #\\d\\), NULL\\)");
    }

    @Test
    void constantKeysDriveALookup() {
        assertThat(describeShape("SELECT city FROM customer_profile WHERE customer_id = 1 OR customer_id = '2'"))
                .containsExactly("SINGLE: Values, INNER lookup -> Gather", "ROOT: RemoteSource");
    }

    @Test
    void correlatedAggregateIsGroupedByItsKeyWithoutReadingTheOuterTableTwice() {
        QueryPlan plan = plan(
                "SELECT sale_id FROM sales s WHERE unit_price > (SELECT avg(unit_cost) FROM product p WHERE p.brand = s.channel)");

        assertThat(describeShape(plan).getFirst()).isEqualTo("SOURCE: sales, SEMI -> Gather");
        assertThat(describeShape(((ImageSpec.QueryImage) plan.images().getFirst()).plan())
                        .getFirst())
                .isEqualTo("SOURCE: product, Partial -> Gather");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            50 < amount                                     | (amount > 50.00)
            store_id = '7'                                  | (store_id = 7)
            store_id = 7.5                                  | (store_id = 7.5)
            NOT (store_id < 1 + 2)                          | (store_id >= 3)
            store_id = 1 OR store_id = 2.0                  | in(store_id, 1, 2)
            sale_date <= DATE '2026-01-31' + INTERVAL '1' MONTH | (sale_date < '2026-03-01')
            sale_time::date = '2026-01-01'                  | ((sale_time >= '2026-01-01T00:00') AND (sale_time < '2026-01-02T00:00'))
            extract(year FROM sale_date) > 2025             | (sale_date >= '2026-01-01')
            10 / quantity > 1 AND channel = 'a' AND quantity <> 0 | ((quantity <> 0) AND (channel = 'a') AND ((10 / quantity) > 1))
            """)
    void scanFiltersCompareColumnsWithLiteralsOfTheirType(String condition, String expectedFilter) {
        assertThat(describeScanFilter("SELECT sale_id FROM sales WHERE " + condition))
                .isEqualTo(expectedFilter);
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

    @Test
    void theLargestTableProbesIfItsJoinWithoutAKeyHasFewRows() {
        assertThat(describeShape("""
                SELECT sale_id FROM (VALUES (1, 5), (2, 9)) v(id, bound) LEFT JOIN store t ON t.store_id = v.id
                JOIN sales s ON s.channel = coalesce(t.region, 'web') AND s.quantity < v.bound""").getFirst()).startsWith("SOURCE: sales");
    }

    @ParameterizedTest
    @ValueSource(strings = {"product_id = 7", "product_id IN (7, 8, 9)"})
    void aFilteredTableProbesASmallerOneWithoutAKey(String filter) {
        assertThat(describeShape("SELECT sku, region FROM product JOIN store ON unit_cost > store_id WHERE " + filter)
                        .getFirst())
                .startsWith("SOURCE: product");
    }

    @Test
    void aSingleRowDimensionDoesNotMakeTheLargestTableTheBuildSideOfARangeJoin() {
        assertThat(describeShape("SELECT sale_id, region FROM sales s JOIN product p USING (product_id)"
                                + " JOIN store t ON s.amount > t.store_id WHERE sku = 'a'")
                        .getFirst())
                .startsWith("SOURCE: sales");
    }

    @Test
    void totalsAndPercentilesOfLargeGroupsSortNoRows() {
        assertThat(describeShape("SELECT amount / sum(amount) OVER () FROM sales"))
                .startsWith("SOURCE: sales, LEFT, Project -> Gather");
        assertThat(describeShape("SELECT median(product_id) FROM sales GROUP BY channel"))
                .startsWith("SOURCE: sales, Partial -> Hash");
        assertThat(describeShape("SELECT max_by(amount, sale_id) FROM sales"))
                .startsWith("SOURCE: sales, RankFilter -> Gather");
    }

    @Test
    void tableWithAComputedKeyIsPartitionedLikeASubquery() {
        assertThat(
                        describeShape(
                                "SELECT max(a.sku || b.sku) FROM product a JOIN product b ON a.product_id - 1 = b.product_id + 1"))
                .anyMatch(fragment -> fragment.contains("PartitionedJoin"));
    }

    @Test
    void windowsShareTheExchangeAndTheSortThatServeThem() {
        assertThat(Plans.describeShape("""
                SELECT sum(amount) OVER (PARTITION BY store_id), rank() OVER (PARTITION BY store_id, channel ORDER BY amount),
                       lag(amount) OVER (PARTITION BY store_id ORDER BY sale_id) FROM sales"""))
                .startsWith("SOURCE: sales -> Hash")
                .hasSize(3)
                .element(1)
                .asString()
                .matches("PARTITIONED: RemoteSource(, Sort(, Window|, Project)+){2} -> Gather");
    }

    @Test
    void boundOnARankAndFilterOnAPartitionKeyApplyBeforeTheExchange() {
        String sql =
                "SELECT sale_id FROM sales QUALIFY rank() OVER (PARTITION BY channel ORDER BY amount) <= 3 AND channel <> 'web'";
        assertThat(Plans.describeShape(sql)).startsWith("SOURCE: sales, RankFilter -> Hash");
        assertThat(Plans.describeScanFilter(sql)).isEqualTo("(channel <> 'web')");
    }

    @Test
    void filtersAreDerivedFromJoinKeysAndDisjunctions() {
        assertThat(
                        describeScanFilter(
                                "SELECT sale_id FROM store t JOIN sales s ON s.store_id = t.store_id WHERE t.store_id IN (1, 2)"))
                .isEqualTo("in(store_id, 1, 2)");
        assertThat(describeScanFilter(
                        "SELECT sale_id FROM sales s, product p WHERE (s.product_id = p.product_id AND brand = 'a' AND quantity = 1)"
                                + " OR (s.product_id = p.product_id AND brand = 'b' AND quantity = 2)"))
                .isEqualTo("in(quantity, 1, 2)");
    }
}
