package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StageSizeTest {
    private static final String RARE_SALES = " FROM sales WHERE amount = 5 AND quantity = 1";

    private final RetailCatalog catalog = new RetailCatalog();

    @ParameterizedTest
    @CsvSource({"3, 12, false", "300, 12, true", "300, 11, false"})
    void anAggregationIsPartitionedOnceItsGroupsFromAllWorkersAreMany(
            int workerCount, int version, boolean isPartitioned) {
        catalog.workerCount = workerCount;
        catalog.clusterVersion = version;

        assertThat(listReducers("SELECT store_id, quantity, count(*) FROM sales GROUP BY 1, 2"))
                .hasSize(isPartitioned ? 1 : 0);
        assertThat(listReducers("SELECT store_id, count(*) FROM sales GROUP BY 1"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT customer_id, product_id, count(*)" + RARE_SALES + " GROUP BY 1, 2",
                "SELECT rank() OVER (PARTITION BY store_id ORDER BY sale_id)" + RARE_SALES
            })
    void aLargeScanHasReducersAlthoughItsFilterSeemsSelective(String sql) {
        assertThat(listReducers(sql)).allMatch(reducer -> reducer.estimatedInputRowCount() < 1_000);

        catalog.scannedRowCount = 200_000_000;
        assertThat(listReducers(sql)).singleElement().matches(reducer -> reducer.estimatedInputRowCount() == 200_000);
    }

    @Test
    void keysWithFewValuesAreGatheredWhateverTheScan() {
        catalog.scannedRowCount = 200_000_000_000L;

        assertThat(listReducers("SELECT channel, count(*)" + RARE_SALES + " GROUP BY 1"))
                .isEmpty();
    }

    private List<Fragment> listReducers(String sql) {
        return new QueryPlanner(catalog, Configuration.DEFAULTS)
                .plan(sql).fragments().stream()
                        .filter(fragment -> fragment.placement() == Placement.PARTITIONED)
                        .toList();
    }
}
