package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.describeShape;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionPlanTest {
    private static final String TOP_CUSTOMERS = "SELECT s.customer_id, c.city, sum(amount) FROM sales s"
            + " JOIN customer_profile c USING (customer_id) WHERE c.segment = 'x' GROUP BY 1, 2 ORDER BY 3 LIMIT 100000";

    private final RetailCatalog catalog = new RetailCatalog();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6, 300})
    void aLookupOnAGroupKeyFollowsTheMergeOfTheGroups(int workerCount) {
        catalog.workerCount = workerCount;

        assertThat(describeShape(plan(TOP_CUSTOMERS)).get(1))
                .isEqualTo("PARTITIONED: RemoteSource, Aggregate, INNER lookup, Project, Sort -> Merge");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        3   | segment = 'x'        | SOURCE: sales, SEMI, Partial -> Hash
        300 | segment = 'x'        | SOURCE: sales, Partial -> Hash
        3   | segment <> 'x'       | SOURCE: sales, Partial -> Hash
        3   | 100 / birth_year = 1 | SOURCE: sales, Partial -> Hash
        """)
    void onlyTheKeysThatPassASelectiveLookupAreAggregated(int workerCount, String filter, String expectedShape) {
        catalog.workerCount = workerCount;

        assertThat(describeShape(plan(TOP_CUSTOMERS.replace("c.segment = 'x'", filter))))
                .startsWith(expectedShape);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6, 300})
    void profilesAreLookedUpBeforeTheRowsOfOneStoreAreExchanged(int workerCount) {
        catalog.workerCount = workerCount;
        String sql =
                "SELECT segment, sum(amount) FROM sales JOIN customer_profile USING (customer_id) WHERE store_id < 9 GROUP BY 1";

        assertThat(describeShape(plan(sql)))
                .containsExactly("SOURCE: sales, INNER lookup, Partial -> Gather", "ROOT: RemoteSource, Aggregate");
    }

    @Test
    void aCachedPlanGivesWayToOneThatAggregatesFirstOnceLookupsMiss() {
        catalog.workerCount = 3;
        QueryPlanner planner = new QueryPlanner(catalog, Configuration.DEFAULTS);
        for (int run = 0; run < 3; run++) {
            assertThat(describeShape(planner.plan(TOP_CUSTOMERS))).startsWith("SOURCE: sales, SEMI, Partial -> Hash");
        }

        catalog.lookupMissRate = 0.5;

        assertThat(describeShape(planner.plan(TOP_CUSTOMERS))).startsWith("SOURCE: sales, Partial -> Hash");
    }

    @Test
    void theGroupsOfABucketAreLookedUpOnItsWorker() {
        catalog.hashColumns = List.of("customer_id");
        QueryPlan plan = plan(TOP_CUSTOMERS);

        assertThat(describeShape(plan))
                .containsExactly(
                        "SOURCE: sales, Partial -> Hash",
                        "PARTITIONED: RemoteSource, Aggregate, INNER lookup, Project, Sort -> Merge",
                        "ROOT: RemoteSource, Limit");
        assertThat(PlanPrinter.print(plan)).contains("bucket_local=[customer_id]");
    }

    @ParameterizedTest
    @CsvSource({"customer_id, true", "product_id, false"})
    void theKeysOfALookupAreLocalIfTheyAreTheHashColumn(String hashColumn, boolean isLocal) {
        catalog.hashColumns = List.of(hashColumn);
        String oneStore =
                "SELECT segment, sum(amount) FROM sales JOIN customer_profile USING (customer_id) WHERE store_id = 9 GROUP BY 1";

        assertThat(List.of(TOP_CUSTOMERS, oneStore))
                .allMatch(sql -> PlanPrinter.print(plan(sql)).contains("local keys") == isLocal);
    }

    @Test
    void aFilteringLookupFollowsTheMergeOfGroupsWhoseKeyIsRenamed() {
        assertThat(describeShape(plan(
                                "SELECT id, n, city FROM (SELECT count(*) AS n, customer_id AS id FROM sales GROUP BY 2) t"
                                        + " JOIN customer_profile ON id = customer_id WHERE segment = 'x'"))
                        .get(1))
                .matches("PARTITIONED: RemoteSource, Aggregate, .*INNER lookup.*");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | SELECT product_id, count(*) FROM sales GROUP BY 1
        true  | SELECT channel, product_id AS p, count(*) FROM sales GROUP BY 1, 2
        true  | SELECT count(DISTINCT product_id) FROM sales
        true  | SELECT p.product_id, brand, count(*) FROM sales s JOIN product p ON s.product_id = p.product_id GROUP BY 1, 2
        true  | SELECT rank() OVER (PARTITION BY product_id ORDER BY amount) FROM sales
        true  | SELECT k, count(*) FROM (SELECT product_id AS k FROM product UNION ALL SELECT product_id FROM sales) t GROUP BY 1
        false | SELECT customer_id, count(*) FROM sales GROUP BY 1
        false | SELECT product_id + 1, count(*) FROM sales GROUP BY 1
        false | SELECT p.product_id, count(*) FROM sales s LEFT JOIN product p ON s.product_id = p.product_id GROUP BY 1
        false | SELECT k, count(*) FROM (SELECT product_id AS k FROM product UNION ALL SELECT sale_id FROM sales) t GROUP BY 1
        """)
    void anExchangeIsLocalIfItsKeysIncludeTheHashColumn(boolean isLocal, String sql) {
        catalog.hashColumns = List.of("product_id");
        catalog.knowsUniqueKeys = false;

        assertThat(PlanPrinter.print(plan(sql)).contains("bucket_local")).isEqualTo(isLocal);
    }

    private QueryPlan plan(String sql) {
        return new QueryPlanner(catalog, Configuration.DEFAULTS).plan(sql);
    }
}
