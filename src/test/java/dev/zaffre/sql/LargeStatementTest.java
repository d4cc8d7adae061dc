package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.binder.ParameterDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LargeStatementTest {
    private static final QueryPlanner PLANNER = new QueryPlanner(new RetailCatalog(), Configuration.DEFAULTS);
    private static final SqlStatement LIST_QUERY = SqlStatement.create(
            "SELECT amount FROM sales WHERE sale_id = ANY($1::bigint[])",
            List.of("{" + repeatTerm("#", ",", 50_000) + "}"));

    @Test
    void listParameterBecomesOneIn() {
        PlanNode.Scan scan =
                (PlanNode.Scan) PLANNER.plan(LIST_QUERY).fragments().getFirst().root();

        assertThat(scan.filter()).isInstanceOfSatisfying(Call.class, filter -> {
            assertThat(filter.function()).isEqualTo(ScalarFunction.IN);
            assertThat(filter.arguments()).hasSize(50_001);
        });
    }

    @Test
    void longValuesListIsCompressedInItsPlan() {
        String rows = repeatTerm("(#, DATE '2026-12-31', 'web', 1.25)", ",", 5_000);

        assertThat(QueryPlanner.estimateHeapBytes(PLANNER.plan("VALUES " + rows)))
                .isLessThan(300_000);
    }

    @Test
    void planningStopsWhenItIsCancelled() {
        List<Long> reservations = new ArrayList<>();
        PlanningBudget budget = new PlanningBudget(Long.MAX_VALUE, "no limit", reservations::add);

        assertThatThrownBy(() -> Cancellation.runCancellable(
                        () -> !reservations.isEmpty(), () -> budget.runPlanning(() -> PLANNER.plan(LIST_QUERY))))
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CANCELLED));
        assertThat(reservations).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT 1 FROM sales JOIN product USING (product_id) WHERE %s | product_id <> #                | " AND "
            SELECT 1 FROM sales WHERE %s                                 | sale_id = # AND store_id = #   | " OR "
            SELECT 1 FROM sales WHERE (sale_id, store_id) IN (%s)        | (#, #)                         | ,
            SELECT CASE store_id %s END, count(*) FROM sales GROUP BY 1  | WHEN # THEN -#                 | " "
            SELECT 1 FROM sales JOIN (VALUES %s) v(a, b) ON a = sale_id  | (#, 'x#')                      | ,
            """)
    void allocatedNodesAreLinearInTheTermCount(String template, String term, String separator) {
        long smallByteCount = measurePlanningBytes(template.formatted(repeatTerm(term, separator, 8_000)));
        long largeByteCount = measurePlanningBytes(template.formatted(repeatTerm(term, separator, 16_000)));

        // The budget reports its total once for each megabyte.
        assertThat(largeByteCount).isBetween(smallByteCount + 1, 2 * (smallByteCount + (1 << 20)));
    }

    @Test
    void nestedWithQueriesAreNotBoundExponentiallyOften() {
        String sql = "SELECT store_id FROM store WHERE region = $1 AND store_id > $2";
        for (int depth = 0; depth < 40; depth++) {
            sql = "WITH w AS (" + sql + ") SELECT store_id FROM w";
        }

        assertThat(PLANNER.describe(sql).parameters())
                .map(ParameterDescription::type)
                .containsExactly(Type.VARCHAR, Type.INTEGER);
        assertThat(PLANNER.plan(SqlStatement.create(sql, List.of("a", "1"))).collectTableNames())
                .containsExactly("store");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (%s) FROM store GROUP BY ALL",
                "SELECT (%s) AS k, 1 FROM store GROUP BY ALL HAVING count(*) > 0"
            })
    void nestedImplicitGroupKeysAreNotBoundExponentiallyOften(String template) {
        String sql = "SELECT 1";
        for (int depth = 0; depth < 25; depth++) {
            sql = "SELECT k FROM (" + template.formatted(sql) + ") t(k)";
        }

        assertThat(measurePlanningBytes(sql)).isLessThan(16 << 20);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN amount < 5 THEN 5 ELSE %s END",
                "coalesce(%s, quantity)",
                "length(concat_ws(',', %s, 1))"
            })
    void nestedGroupKeysAreNotEstimatedExponentiallyOften(String template) {
        String key = "quantity";
        for (int depth = 0; depth < 45; depth++) {
            key = template.formatted(key);
        }

        assertThat(measurePlanningBytes("SELECT " + key + ", count(*) FROM sales GROUP BY 1"))
                .isLessThan(16 << 20);
    }

    @Test
    void wideBuildSideIsNotBroadcast() {
        String sql =
                "SELECT t.* FROM store JOIN (SELECT store_id, %s FROM store GROUP BY 1) t ON t.store_id = store.store_id + 1";

        assertThat(Plans.describeShape(sql.replace("%s", repeatTerm("max(store_id + #) AS c#", ", ", 300))))
                .anyMatch(fragment -> fragment.contains("PartitionedJoin"));
        assertThat(Plans.describeShape(sql.replace("%s", repeatTerm("max(store_id + #) AS c#", ", ", 30))))
                .noneMatch(fragment -> fragment.contains("PartitionedJoin"));
    }

    @Test
    void rowListWithRepeatedFieldsStaysVisibleToPruning() {
        String rows = IntStream.range(0, 1_000)
                .mapToObj(index -> "(%d, %d, %d)".formatted(index / 100, index / 10 % 10, index % 10))
                .collect(Collectors.joining(", "));

        assertThat(Plans.describeScanFilter(
                        "SELECT 1 FROM sales WHERE (store_id, product_id, quantity) IN (" + rows + ")"))
                .doesNotContain("apply")
                .contains("(store_id = 7)");
    }

    @Test
    void smallExpressionsAndComparisonsStayVisibleToRewrites() {
        String value = "quantity";
        for (int depth = 0; depth < 20; depth++) {
            value = "nullif(" + value + ", " + depth + ")";
        }

        assertThat(Plans.describeScanFilter("SELECT 1 FROM sales WHERE nullif(nullif(quantity, 1), 2) > 0"))
                .doesNotContain("apply");
        assertThat(Plans.describeScanFilter("SELECT 1 FROM sales WHERE " + value + " > 0 AND store_id = 7"))
                .contains("(store_id = 7)", "apply(quantity");
    }

    @Test
    void chainedWithQueriesWithTwoReferencesAreNotCopiedExponentiallyOften() {
        assertChainIsSmall("SELECT x FROM w# WHERE x > (SELECT avg(x) FROM w#)");
    }

    @Test
    void chainedRangeCorrelationsAreNotCopiedExponentiallyOften() {
        assertChainIsSmall("SELECT (SELECT max(store_id) FROM store WHERE store_id < x) AS x FROM w#");
    }

    private static void assertChainIsSmall(String step) {
        assertThat(measurePlanningBytes(createChain(step, 15))).isLessThan(16 << 20);
    }

    private static String createChain(String step, int length) {
        return IntStream.range(0, length)
                .mapToObj(index -> ", w" + (index + 1) + " AS (" + step.replace("#", String.valueOf(index)) + ")")
                .collect(Collectors.joining(
                        "", "WITH w0 AS (SELECT quantity AS x FROM sales)", " SELECT x FROM w" + length));
    }

    private static long measurePlanningBytes(String sql) {
        AtomicLong byteCount = new AtomicLong();
        new PlanningBudget(Long.MAX_VALUE, "no limit", byteCount::set).runPlanning(() -> PLANNER.plan(sql));
        return byteCount.get();
    }

    private static String repeatTerm(String term, String separator, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> term.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(separator));
    }
}
