package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rows that an aggregate sorts to keep the order of elements stay narrow. */
class CollectedElementsPlanTest {
    @Test
    void collectedElementsDoNotCarryTheirArray() {
        QueryPlan plan = plan("SELECT array_agg(e) FROM product, unnest(string_to_array(sku, '-')) e");

        assertThat(listNodes(plan, PlanNode.Unnest.class))
                .singleElement()
                .satisfies(unnest -> assertThat(unnest.getOutputTypes()).noneMatch(Type::isArray));
    }

    @Test
    void theOperandsOfACollectedUnionShareTheirSortKeys() {
        String operands = String.join(
                " UNION ALL ", Collections.nCopies(30, "SELECT unnest(ARRAY[1, product_id]) AS e FROM product"));

        assertThat(listNodes(plan("SELECT array_agg(e) FROM (" + operands + ") t"), PlanNode.Window.class))
                .singleElement()
                .satisfies(window -> assertThat(window.getOutputTypes()).hasSizeLessThan(10));
    }

    private static <T extends PlanNode> List<T> listNodes(QueryPlan plan, Class<T> type) {
        return plan.fragments().stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
