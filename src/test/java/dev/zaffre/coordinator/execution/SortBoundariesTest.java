package dev.zaffre.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.RetailCatalog;
import dev.zaffre.testing.OperatorHarness;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SortBoundariesTest {
    @ParameterizedTest
    @ValueSource(strings = {"merge", "range"})
    void onlyASortKeyEndsATie(String strategy) {
        QueryPlan plan = createPlan("SELECT sale_id, sale_id % 5000 FROM sales ORDER BY store_id, 2", strategy);
        List<List<Object>> rows = List.of(List.of(5001L, 1L), List.of(1L, 1L), List.of(2L, 2L));
        try (OperatorHarness harness = new OperatorHarness(64)) {
            assertThat(new SortBoundaries(plan)
                            .findFirstBoundary(
                                    harness.createBatch(plan.getRoot().root().getOutputTypes(), rows)))
                    .hasValue(2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sale_id, random() FROM sales ORDER BY 1",
                "SELECT sale_id, sum(CAST(store_id AS DOUBLE) / 3) FROM sales GROUP BY 1 ORDER BY 1",
                "SELECT sale_id, row_number() OVER (PARTITION BY store_id) FROM sales ORDER BY 1",
                "SELECT sale_id FROM sales WHERE store_id IN (SELECT store_id FROM sales LIMIT 5) ORDER BY 1",
                "SELECT sale_id, count(*) FROM sales GROUP BY 1"
            })
    void aResultThatAnotherAttemptMayNotRepeatHasNone(String sql) {
        assertThat(new SortBoundaries(createPlan(sql, "merge")).areKnown()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "A sort with random() cannot be suspended, so idle sorts do not give it their spill space",
            withExceptions = AssertionError.class)
    void aSortWithUnrepeatableValuesCanBeSuspended() {
        assertThat(new SortBoundaries(createPlan("SELECT sale_id, random() FROM sales ORDER BY 1", "merge")).areKnown())
                .isTrue();
    }

    @Test
    @ExpectedToFail("An idle sort whose result has none of its keys is not suspended, so it keeps its spill space")
    void aSortByAnUnselectedKeyCanBeSuspended() {
        assertThat(new SortBoundaries(createPlan("SELECT store_id FROM sales ORDER BY sale_id", "merge")).areKnown())
                .isTrue();
    }

    static QueryPlan createPlan(String sql, String strategy) {
        return new QueryPlanner(new RetailCatalog(), new Configuration(Map.of("sort.strategy", strategy))).plan(sql);
    }
}
