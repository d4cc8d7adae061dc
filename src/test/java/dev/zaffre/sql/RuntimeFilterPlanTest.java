package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.describeShape;
import static dev.zaffre.sql.Plans.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.Determinism;
import dev.zaffre.plan.PlanPrinter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuntimeFilterPlanTest {
    private static final String SELF_JOIN = "SELECT count(*) FROM sales a JOIN sales b USING (customer_id, product_id)"
            + " WHERE b.sale_date < '2025-01-15'";

    @Test
    void probeSideIsFilteredInItsScan() {
        assertThat(describeShape(SELF_JOIN)).anyMatch(fragment -> fragment.startsWith("SOURCE: sales, RUNTIME_FILTER"));
        assertThat(Determinism.hasDeterministicImages(plan(SELF_JOIN))).isTrue();
    }

    @Test
    void planAfterAnOversizedImageFiltersTheShufflesOfItsSmallJoins() {
        String sql =
                "SELECT count(*) FROM sales a JOIN sales b USING (customer_id) WHERE b.sale_date = '2026-01-01' AND b.store_id = 1";
        QueryPlanner planner = new QueryPlanner(new RetailCatalog(), Configuration.DEFAULTS).avoidBroadcasts();

        assertThat(PlanPrinter.print(planner.plan(sql)))
                .containsSubsequence("  RuntimeFilter", "Hash", "PartitionedJoin");
    }

    @Test
    void clusterOfAnEarlierVersionGetsNoRuntimeFilter() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.clusterVersion = ClusterVersions.THIRD - 1;

        assertThat(PlanPrinter.print(new QueryPlanner(catalog, Configuration.DEFAULTS).plan(SELF_JOIN)))
                .doesNotContain("RuntimeFilter");
    }

    @Test
    void filterOfManyKeysIsBuiltInPartitions() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.workerCount = 16;
        String sql = "SELECT count(*) FROM sales a JOIN store t USING (store_id) WHERE t.region = 'region_1'"
                + " AND EXISTS (SELECT 1 FROM sales b WHERE b.sale_id = a.sale_id AND b.amount > a.amount)";

        assertThat(PlanPrinter.print(new QueryPlanner(catalog, Configuration.DEFAULTS).plan(sql)))
                .containsSubsequence("store[", "Scan sales", "SEMI", "Hash", "PARTITIONED", "BuildRuntimeFilter size=")
                .containsSubsequence("BuildRuntimeFilter", "Scan sales", "RuntimeFilter", "max(");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT brand, sum(amount) FROM sales JOIN product USING (product_id) JOIN store USING (store_id)"
                        + " WHERE category = 'c' AND region = 'r' GROUP BY brand",
                "SELECT count(*) FROM sales a JOIN sales b USING (sale_id)",
                "SELECT count(*) FROM sales a FULL JOIN (SELECT * FROM sales WHERE store_id = 1) b USING (sale_id)"
            })
    void joinThatAFilterCannotSpeedUpHasNone(String sql) {
        assertThat(PlanPrinter.print(plan(sql))).doesNotContain("RuntimeFilter");
    }
}
