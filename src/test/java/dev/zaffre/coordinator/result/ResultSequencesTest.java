package dev.zaffre.coordinator.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.RetailCatalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultSequencesTest {
    private static final String RETAIL_EXPORT = "SELECT s.sale_id, s.sale_time, p.sku, c.segment, s.amount FROM sales s"
            + " JOIN product p ON s.product_id = p.product_id LEFT JOIN customer_profile c ON s.customer_id = c.customer_id";

    @ParameterizedTest
    @ValueSource(
            strings = {
                RETAIL_EXPORT,
                RETAIL_EXPORT + " LIMIT 500000 OFFSET 7",
                "SELECT sale_id, random() FROM sales",
                "SELECT sale_id FROM sales UNION ALL SELECT product_id FROM product",
                "SELECT sale_id FROM sales WHERE amount > (SELECT avg(amount) FROM sales)",
                "SELECT sale_id FROM sales WHERE store_id NOT IN (SELECT store_id FROM store WHERE region = 'a')",
                "SELECT sale_id, n FROM sales JOIN (SELECT store_id, count(*) AS n FROM sales GROUP BY 1) g USING (store_id)",
                "SELECT sale_id, channel FROM sales ORDER BY store_id",
                "SELECT sale_id FROM sales ORDER BY store_id LIMIT 1000000 OFFSET 5",
                "SELECT customer_id, sum(amount) FROM sales GROUP BY 1 ORDER BY 2 DESC",
                "SELECT i FROM generate_series(1, 400000) s(i)"
            })
    void aResultWithFixedPositionsIsStreamed(String sql) {
        assertMode(sql, DeliveryMode.STREAMED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RETAIL_EXPORT + " ORDER BY s.amount DESC, s.sale_id",
                RETAIL_EXPORT
                        + " WHERE p.subcategory = 'a' AND p.product_name LIKE '%x%' ORDER BY s.sale_time, s.sale_id",
                "SELECT sale_id, random() FROM sales ORDER BY store_id"
            })
    void aSortWithVolatileColumnsIsStreamedByTie(String sql) {
        assertMode(sql, DeliveryMode.STREAMED_BY_TIE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RETAIL_EXPORT + " WHERE c.segment = 'a'",
                RETAIL_EXPORT + " WHERE c.segment IS NULL",
                RETAIL_EXPORT + " ORDER BY c.segment, s.sale_id",
                "SELECT sale_id FROM sales WHERE random() < 0.5",
                "SELECT sale_id FROM sales ORDER BY random()",
                "SELECT customer_id, count(*) FROM sales GROUP BY 1",
                "SELECT customer_id, sum(CAST(amount AS DOUBLE) / 3) FROM sales GROUP BY 1 ORDER BY 1",
                "SELECT sale_id, row_number() OVER (PARTITION BY store_id) FROM sales ORDER BY 1",
                "SELECT sale_id, p.product_id FROM sales s FULL JOIN product p ON p.product_id = s.product_id",
                "SELECT * FROM (SELECT sale_id FROM sales LIMIT 50000) s ORDER BY 1",
                "SELECT sale_id FROM sales WHERE store_id IN (SELECT store_id FROM sales LIMIT 5)",
                "SELECT sale_id, g.channel FROM sales JOIN (SELECT DISTINCT store_id, channel FROM sales) g USING (store_id)"
            })
    void aResultThatAnotherAttemptMayNotRepeatIsDeferred(String sql) {
        assertMode(sql, DeliveryMode.DEFERRED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ORDER BY t.store_id, a.sale_id"})
    void aVolatileValueThatSeveralRowsShareIsDeferred(String order) {
        String draws = "(SELECT sale_id, store_id, channel, random() < 0.5 AS is_treated FROM sales) a";
        for (String join : List.of(
                "JOIN store t ON t.region = a.channel",
                "LEFT JOIN store t ON t.region = a.channel",
                "CROSS JOIN store t")) {
            assertMode(
                    "SELECT t.store_id, a.sale_id, a.is_treated FROM " + draws + " " + join + order,
                    DeliveryMode.DEFERRED);
        }
    }

    @Test
    void aVolatileValueStreamsThroughJoinsThatDoNotRepeatItsRow() {
        String draws = "SELECT a.* FROM (SELECT sale_id, store_id, random() AS draw FROM sales) a ";
        assertMode(draws + "WHERE store_id IN (SELECT store_id FROM store WHERE region = 'a')", DeliveryMode.STREAMED);
        assertMode(draws + "JOIN (SELECT DISTINCT store_id FROM store) t USING (store_id)", DeliveryMode.STREAMED);
    }

    @Test
    void onlyTheFinalSortGetsFurtherKeys() {
        assertThat(listSortKeyCounts("SELECT sale_id, channel, amount FROM sales ORDER BY store_id"))
                .containsExactly(4);
        assertThat(listSortKeyCounts("SELECT sale_id, channel, amount FROM sales ORDER BY store_id LIMIT 10"))
                .containsOnly(1);
        assertThat(
                        listSortKeyCounts(
                                "SELECT channel, amount, row_number() OVER (PARTITION BY store_id ORDER BY sale_id) FROM sales"))
                .containsExactly(2);
    }

    static QueryPlan createPlan(String sql, String sortStrategy) {
        return new QueryPlanner(new RetailCatalog(), new Configuration(Map.of("sort.strategy", sortStrategy)))
                .plan(sql);
    }

    private static List<Integer> listSortKeyCounts(String sql) {
        return createPlan(sql, "merge").fragments().stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .filter(PlanNode.Sort.class::isInstance)
                .map(sort -> ((PlanNode.Sort) sort).order().size())
                .toList();
    }

    private static void assertMode(String sql, DeliveryMode expectedMode) {
        for (String sortStrategy : List.of("auto", "merge", "range")) {
            QueryPlan plan = createPlan(sql, sortStrategy);
            assertThat(new ResultSequences(plan).getMode())
                    .as("%s", PlanPrinter.print(plan))
                    .isEqualTo(expectedMode);
        }
    }
}
