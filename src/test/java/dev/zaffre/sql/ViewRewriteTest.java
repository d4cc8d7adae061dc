package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.TimeZones;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.sql.function.Session;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which view a plan scans. The differential test of views checks the answers. */
@Tag("slow")
class ViewRewriteTest {
    private static final String JOIN = " FROM sales s JOIN product p ON s.product_id = p.product_id ";
    private static final String WEEK = " WHERE s.sale_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-07' ";
    private static final String TOP_PRODUCTS =
            "SELECT p.product_id, p.product_name, sum(s.amount) AS revenue" + JOIN + WEEK
                    + "AND p.category = 'category_7' GROUP BY p.product_id, p.product_name ORDER BY revenue DESC, p.product_id LIMIT 10";
    private static final String BY_CHANNEL = "SELECT channel, sum(amount) FROM sales GROUP BY channel";

    private final ViewCatalog catalog = new ViewCatalog();

    @BeforeEach
    void addViews() {
        catalog.addView("by_product", 20_000_000, """
                SELECT sale_date, product_id, channel, count(*) AS sale_count, sum(quantity) AS unit_count, sum(amount) AS revenue
                FROM sales GROUP BY sale_date, product_id, channel""");
        catalog.addView("by_customer", 30_000_000, """
                SELECT sale_date, customer_id, count(*) AS sale_count, sum(amount) AS revenue FROM sales GROUP BY 1, 2""");
        catalog.addView("by_store_category", 2_000_000, """
                SELECT s.sale_date, s.store_id, p.category, count(*) AS sale_count, sum(s.amount) AS revenue,
                    sum(s.amount - s.quantity * p.unit_cost) AS margin""" + JOIN + "GROUP BY 1, 2, 3");
        catalog.addView(
                "by_category_product",
                15_000_000,
                "SELECT s.sale_date, p.category, s.product_id, sum(s.amount) AS revenue" + JOIN + "GROUP BY 1, 2, 3");
    }

    /** {@code $join} and {@code $week} stand for the constants. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            by_store_category   | SELECT p.category, count(*), sum(s.amount - s.quantity * p.unit_cost) $join JOIN store t ON s.store_id = t.store_id $week AND t.region = 'r' GROUP BY 1
            by_store_category   | SELECT region, avg(amount - unit_cost * quantity) FROM store t, product p, sales s WHERE p.product_id = s.product_id AND t.store_id = s.store_id GROUP BY 1
            by_store_category   | WITH rows AS (SELECT * FROM sales JOIN product USING (product_id)) SELECT upper(category), count(DISTINCT store_id) FROM rows GROUP BY 1 HAVING sum(amount) > 5
            by_product          | SELECT p.brand, s.channel, sum(s.quantity), sum(s.amount) $join $week AND p.unit_cost > 5 AND p.product_name LIKE '%x%' GROUP BY 1, 2
            by_customer         | SELECT s.customer_id, c.city, count(*), sum(s.amount) AS revenue FROM sales s JOIN customer_profile c USING (customer_id) $week AND c.segment = 's' GROUP BY 1, 2 ORDER BY revenue DESC LIMIT 100000
            by_customer         | SELECT c.segment, sum(c.lifetime_value), avg(s.amount) FROM sales s LEFT JOIN customer_profile c USING (customer_id) GROUP BY 1
            by_product          | SELECT count(*), min(sale_date), count(DISTINCT channel), count(DISTINCT product_id) FROM sales
            by_product          | SELECT channel, extract(year FROM sale_date), sum(amount) FROM sales GROUP BY ROLLUP (1, 2)
            by_product          | SELECT sum(amount) FILTER (WHERE channel = 'web'), sum(CASE WHEN channel = 'app' THEN quantity ELSE 0 END) FROM sales
            by_product          | SELECT p.brand, sum(s.quantity * p.unit_cost) $join GROUP BY 1
            by_product          | SELECT p.brand, count(*), sum(s.quantity) FROM product p LEFT JOIN sales s ON s.product_id = p.product_id AND s.channel = 'web' GROUP BY 1
            by_product          | SELECT p.brand, s.channel, sum(s.amount) FROM sales s FULL JOIN product p ON s.product_id = p.product_id GROUP BY 1, 2
            by_product          | SELECT p.category, sum(s.amount) FROM sales s LEFT JOIN product p USING (product_id) GROUP BY 1
            by_product          | SELECT sku FROM product WHERE product_id NOT IN (SELECT product_id FROM sales WHERE channel = 'web')
            by_product          | SELECT sku, (SELECT sum(quantity) FROM sales s WHERE s.product_id = p.product_id) FROM product p
            by_product          | SELECT channel, count(*) FROM sales WHERE product_id IN (SELECT product_id FROM product WHERE brand = 'b') GROUP BY 1
            by_product          | SELECT channel, avg(coalesce(amount, 0)), sum(-amount), avg(quantity::float8) FROM sales GROUP BY 1
            by_product          | SELECT product_id FROM sales WHERE channel = 'a' EXCEPT SELECT product_id FROM sales WHERE channel = 'b'
            by_product          | SELECT brand, sum(n) FROM (SELECT product_id, quantity FROM sales UNION ALL VALUES (1, 2)) u(product_id, n) JOIN product USING (product_id) GROUP BY 1
            by_customer         | SELECT * FROM by_customer WHERE customer_id = 7
            by_category_product | SELECT * FROM by_category_product
            sales               | SELECT store_id, sum(amount) FROM sales GROUP BY 1
            sales               | SELECT channel, max(amount) FROM sales GROUP BY 1
            sales               | SELECT channel, sum(amount) FROM sales WHERE quantity > 1 GROUP BY 1
            sales               | SELECT channel, count(DISTINCT amount) FROM sales GROUP BY 1
            sales               | SELECT s.store_id, sum(s.amount) FROM sales s LEFT JOIN product p USING (product_id) GROUP BY 1
            sales               | SELECT s.store_id, sum(s.amount) FROM sales s JOIN product p ON s.customer_id = p.product_id GROUP BY 1
            sales               | SELECT channel, sum(amount) FROM sales WHERE random() < 0.5 GROUP BY 1
            """)
    void queryScansTheBestSource(String expected, String sql) {
        String query = sql.replace("$join", JOIN).replace("$week", WEEK);
        assertThat(listFactSources(query)).containsExactly(expected);
        catalog.setUncoveredRows(1_000);
        assertThat(listFactSources(query)).containsOnly(expected, "sales");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | store_id FROM sales WHERE quantity > 5 GROUP BY 1 | store_id FROM sales WHERE 6 <= quantity GROUP BY 1
            false | store_id FROM sales WHERE quantity > 5 GROUP BY 1 | store_id FROM sales WHERE quantity > 6 GROUP BY 1
            true  | store_id FROM sales WHERE store_id > 5 GROUP BY 1 | store_id FROM sales WHERE store_id IN (6, 9) GROUP BY 1
            false | store_id FROM sales WHERE store_id > 5 GROUP BY 1 | store_id FROM sales WHERE store_id >= 5 GROUP BY 1
            true  | date_trunc('month', sale_date), store_id FROM sales GROUP BY 1, 2 | date_trunc('month', sale_date), store_id FROM sales GROUP BY 1, 2
            true  | date_trunc('month', sale_date)::date, store_id FROM sales GROUP BY 1, 2 | date_trunc('year', sale_date), store_id FROM sales WHERE sale_date BETWEEN '2026-01-01' AND '2026-03-31' GROUP BY 1, 2
            false | date_trunc('month', sale_date), store_id FROM sales GROUP BY 1, 2 | store_id FROM sales WHERE sale_date BETWEEN '2026-01-01' AND '2026-03-30' GROUP BY 1
            false | date_trunc('month', sale_date), store_id FROM sales GROUP BY 1, 2 | date_trunc('week', sale_date), store_id FROM sales GROUP BY 1, 2
            true  | sale_time::date FROM sales GROUP BY 1 | extract(dow FROM sale_time) FROM sales WHERE sale_time >= '2026-01-05' GROUP BY 1
            false | sale_time::date FROM sales GROUP BY 1 | sale_time::date FROM sales WHERE sale_time > '2026-01-05' GROUP BY 1
            true  | region, quantity FROM sales LEFT JOIN store USING (store_id) GROUP BY 1, 2 | quantity FROM sales GROUP BY 1
            true  | region, quantity FROM sales LEFT JOIN store USING (store_id) GROUP BY 1, 2 | quantity FROM sales JOIN store USING (store_id) WHERE region = 'r' GROUP BY 1
            false | region, quantity FROM sales LEFT JOIN store USING (store_id) GROUP BY 1, 2 | quantity FROM sales JOIN store USING (store_id) GROUP BY 1
            """)
    void viewServesOnlyQueriesWhoseRowsItHas(boolean isUsed, String view, String query) {
        catalog.addView("candidate", 1_000, "SELECT " + view.replace(" FROM sales", ", sum(amount) FROM sales"));
        for (String zone : List.of("UTC", "Europe/Berlin")) {
            Session session = Session.create("", TimeZones.parseSetting(zone), Instant.EPOCH);
            assertThat(listFactSources(new SqlStatement("SELECT " + query).withSession(session)))
                    .containsExactly(isUsed ? "candidate" : "sales");
            assertThat(listFactSources(new SqlStatement("SELECT * FROM candidate").withSession(session)))
                    .containsExactly("candidate");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void manyJoinsOfOneTableMatchInReversedOrder(String join) {
        List<String> joins = IntStream.range(0, 6)
                .mapToObj(index -> " %s product p%d ON p%2$d.product_id = s.product_id + %2$d".formatted(join, index))
                .toList();
        String query =
                "SELECT p0.brand, p1.brand AS b, p2.brand AS c, p3.brand AS d, p4.brand AS e, p5.brand AS f, sum(s.amount)"
                        + " FROM sales s %s GROUP BY 1, 2, 3, 4, 5, 6";
        catalog.addView("candidate", 1_000, query.formatted(String.join("", joins)));

        assertThat(listFactSources(query.formatted(String.join("", joins.reversed()))))
                .containsExactly("candidate");
    }

    @Test
    void keyWithManyCopiesOfItsOperandMatches() {
        String query = IntStream.range(0, 500)
                .mapToObj(index -> "WHEN 'C%d' THEN %d".formatted(index, index % 7))
                .collect(Collectors.joining(
                        " ",
                        "SELECT CASE upper(trim(replace(left(channel, 4), '-', ''))) ",
                        " END AS code, max(amount) FROM sales GROUP BY 1"));
        catalog.addView("candidate", 1_000, query);

        assertThat(listFactSources(query)).containsExactly("candidate");
        assertThat(listFactSources("SELECT * FROM candidate")).containsExactly("candidate");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT # AS code, max(amount) FROM sales GROUP BY 1",
                "SELECT store_id, sum(#) FROM sales GROUP BY 1",
                "SELECT store_id, max(amount) FROM sales WHERE # > 3 GROUP BY 1"
            })
    void expressionThatAQueryEvaluatesAsALambdaMatches(String template) {
        String value = "quantity";
        for (int depth = 0; depth < 10; depth++) {
            value = "nullif(" + value + ", " + depth + ")";
        }
        String query = template.replace("#", value);
        catalog.addView("candidate", 1_000, query);

        assertThat(listFactSources(query)).containsExactly("candidate");
        assertThat(listFactSources("SELECT * FROM candidate")).containsExactly("candidate");
    }

    @Test
    void fallibleConditionOnSeveralSourcesDoesNotMoveBelowAFurtherJoin() {
        String condition = " WHERE length(p.category) / (s.store_id - 5) > 0";
        String query = "SELECT sum(s.amount)" + JOIN;

        assertThat(listFactSources(query + condition)).containsExactly("by_store_category");
        assertThat(listFactSources(query + "JOIN store t USING (store_id)" + condition + " AND t.region = 'r'"))
                .doesNotContain("by_store_category");
    }

    @Test
    void dependentColumnsAreFetchedAfterTheLimit() {
        assertThat(listFactSources(TOP_PRODUCTS)).containsExactly("by_category_product");
        String plan = catalog.explain(new SqlStatement(TOP_PRODUCTS));
        assertThat(plan.lines().filter(line -> line.contains("Join"))).as(plan).hasSize(1);
        assertThat(plan.lastIndexOf("limit=10")).as(plan).isPositive().isLessThan(plan.indexOf("Join"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void smallViewProbesTheSharedImageOfALargerDimension(String join) {
        catalog.addView("small", 5_000, "SELECT product_id, max(amount) FROM sales GROUP BY 1");
        String sql = "SELECT brand, max(amount) FROM sales " + join + " product USING (product_id) GROUP BY 1";
        assertThat(catalog.explain(new SqlStatement(sql)))
                .contains("Scan small[", "shared product[")
                .doesNotContain("Scan product[");
        catalog.setUncoveredRows(10);
        assertThat(catalog.explain(new SqlStatement(sql)))
                .contains("Scan small[", "Scan sales[")
                .doesNotContain("Scan product[");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | SELECT brand, sum(revenue), sum(sale_count), max(sale_date) FROM by_product JOIN product USING (product_id) GROUP BY 1
            2 | SELECT channel, max(revenue) FROM by_product GROUP BY 1
            2 | SELECT channel, sum(revenue) FROM by_product WHERE sale_count > 1 GROUP BY 1
            2 | SELECT channel, sum(revenue), count(*) FROM by_product GROUP BY 1
            """)
    void statesAreMergedOnceUnlessTheQueryNeedsTheViewsGroups(int mergeCount, String sql) {
        String plan = catalog.explain(new SqlStatement(sql));
        assertThat(plan.lines().filter(line -> line.startsWith("  Aggregate keys")))
                .as(plan)
                .hasSize(mergeCount);
    }

    @Test
    void sumsAreReadIn64BitsUnlessOneHasOverflowed() {
        catalog.setUncoveredRows(10);
        assertThat(catalog.explain(new SqlStatement(BY_CHANNEL)))
                .contains("Scan by_product[channel, revenue]")
                .doesNotContain("DECIMAL(38,2))");
        catalog.hasOverflows = true;
        assertThat(catalog.explain(new SqlStatement(BY_CHANNEL)))
                .contains("Scan by_product[channel, revenue, overflow_1]");
    }

    @Test
    void floatingPointSumsThatMayBeComparedHaveOneSource() {
        catalog.addView("floats", 1_000, "SELECT store_id, channel, sum(amount::float8) FROM sales GROUP BY 1, 2");
        String sql =
                "SELECT store_id FROM sales GROUP BY 1 HAVING sum(amount::float8) = (SELECT sum(amount::float8) FROM sales WHERE %s)";
        assertThat(listFactSources(sql.formatted("channel = 'web'"))).containsExactly("floats");
        assertThat(listFactSources(sql.formatted("quantity = 1"))).containsExactly("sales");
        assertThat(catalog.explain(
                        new SqlStatement("SELECT sum(amount::float8) FROM sales GROUP BY ROLLUP (store_id, channel)")))
                .contains("Scan floats[");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            product_id IN (%s) | #                                | ,
            %s                 | product_id <> #                  | ' AND '
            %s                 | product_id = # AND channel = '#' | ' OR '
            """)
    void longConditionsNeedASmallMultipleOfThePlanningMemoryWithoutViews(
            String template, String term, String separator) {
        String condition = IntStream.range(0, 16_000)
                .mapToObj(index -> term.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(separator));
        SqlStatement statement =
                new SqlStatement("SELECT sum(amount) FROM sales WHERE " + template.formatted(condition));
        assertThat(listFactSources(statement)).containsExactly("by_product");
        assertThat(measurePlanningBytes(statement))
                .isLessThan(3 * measurePlanningBytes(statement.withoutViews()) + (1 << 20));
    }

    @Test
    void dependentColumnsNeedAUniqueKey() {
        catalog.tables.knowsUniqueKeys = false;
        assertThat(listFactSources(TOP_PRODUCTS)).containsExactly("by_product");
    }

    @Test
    void baseTableServesAQueryForWhichItPrunesFarBetter() {
        catalog.tables.candidateRowCount = 1_000;
        assertThat(catalog.explain(new SqlStatement("SELECT sum(quantity) FROM sales WHERE product_id = 5")))
                .contains("Scan sales[", "Rejected view by_product: it costs more than sales");
    }

    @Test
    void uncoveredFilesThatTheFilterExcludesAreNotPlanned() {
        catalog.setUncoveredRows(1_000);
        catalog.hasCandidateUncoveredRows = false;
        assertThat(listFactSources(TOP_PRODUCTS)).containsExactly("by_category_product");
    }

    @Test
    void explainSaysWhyEachVisibleViewIsRejected() {
        catalog.hiddenNames.add("by_category_product");
        String plan = catalog.explain(new SqlStatement(BY_CHANNEL));
        assertThat(plan).contains("Scan by_product[");
        assertThat(plan.lines().filter(line -> line.contains("Rejected")))
                .containsExactly(
                        "Rejected view by_customer: it does not group by sales.channel",
                        "Rejected view by_store_category: it has an inner join that the query lacks");
        assertThat(catalog.explain(new SqlStatement(BY_CHANNEL).withoutViews()))
                .contains("Scan sales[", "Rejected view by_product: use_materialized_views is off");
    }

    @Test
    void visibilityAppliesToTheQueryAsWritten() {
        catalog.hiddenNames.add("by_product");
        assertThat(listFactSources(BY_CHANNEL)).containsExactly("by_product");
        assertThatThrownBy(() -> listFactSources("SELECT * FROM by_product")).hasMessageContaining("lacks the SELECT");
        catalog.hiddenNames.add("sales");
        assertThatThrownBy(() -> listFactSources(BY_CHANNEL)).hasMessageContaining("lacks the SELECT");
    }

    @Test
    void cachedPlansFollowViewsCoverageAndTheSetting() {
        catalog.planner.plan(BY_CHANNEL);
        assertThat(catalog.planner.plan(BY_CHANNEL)).isSameAs(catalog.planner.plan(BY_CHANNEL));
        assertThat(listFactSources(new SqlStatement(BY_CHANNEL).withoutViews())).containsExactly("sales");
        catalog.setUncoveredRows(10);
        assertThat(listFactSources(BY_CHANNEL)).containsOnly("by_product", "sales");
        catalog.dropView("by_product");
        assertThat(listFactSources(BY_CHANNEL)).containsExactly("sales");
        catalog.addView("by_channel", 4, BY_CHANNEL);
        assertThat(listFactSources(BY_CHANNEL)).containsExactly("by_channel");
    }

    @Test
    void comparesLongValueListsWithoutCopyingThemForEachValue() {
        String query = "SELECT store_id, max(quantity) FROM sales WHERE store_id IN (%s) GROUP BY 1";
        IntFunction<String> listStores = count ->
                IntStream.range(0, count).mapToObj(index -> "" + 2 * index).collect(Collectors.joining(", "));
        catalog.addView("even_stores", 6_000, query.formatted(listStores.apply(6_000)));
        String subsetQuery = query.formatted(listStores.apply(5_000));

        assertThat(measurePlanningBytes(new SqlStatement(subsetQuery))).isLessThan(32 << 20);
        assertThat(listFactSources(subsetQuery)).containsExactly("even_stores");
        assertThat(listFactSources(query.formatted(listStores.apply(6_001)))).containsExactly("sales");
    }

    private long measurePlanningBytes(SqlStatement statement) {
        AtomicLong byteCount = new AtomicLong();
        new PlanningBudget(Long.MAX_VALUE, "no limit", byteCount::set)
                .runPlanning(() -> catalog.planner.plan(statement));
        return byteCount.get();
    }

    private List<String> listFactSources(String sql) {
        return listFactSources(new SqlStatement(sql));
    }

    private List<String> listFactSources(SqlStatement statement) {
        return catalog.planner.plan(statement).collectTableNames().stream()
                .filter(name -> !Set.of("product", "store").contains(name))
                .toList();
    }
}
