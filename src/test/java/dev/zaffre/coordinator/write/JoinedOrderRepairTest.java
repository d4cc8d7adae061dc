package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The background sorts files again after changes of their cluster_join dimension. */
@Tag("slow")
class JoinedOrderRepairTest {
    private static final String ORDER = "cluster_join = 'item USING (item)', cluster_by = 'item.category, item'";
    private static final String QUERY = "SELECT day, item, sum(amount) AS total FROM sales GROUP BY 1, 2";

    @Test
    void onlyFilesWithManyDisplacedRowsAreSortedAgain(@TempDir Path root) throws IOException {
        try (ViewCluster views = new ViewCluster(root, Map.of())) {
            views.cluster.addTable(
                    "item",
                    views.writeFile("SELECT range AS item, range % 100 AS category FROM range(80000)"),
                    Map.of());
            // Each day has its own items.
            views.fetchRows("CREATE TABLE sales WITH (partition_by = 'day', file_rows = 50000, " + ORDER
                    + ") AS SELECT item / 40000 AS day, item, item % 7 AS amount FROM item");
            Set<Long> factIds = views.listFileIds("sales");

            views.fetchRows("UPDATE item SET category = 99 WHERE item = 40000 OR item < 40000 AND item % 7 = 0");

            Polling.waitUntil(
                    "a file is sorted", () -> !views.listFileIds("sales").equals(factIds));
            assertThat(views.listFileIds("sales")).hasSize(2).containsAnyElementsOf(factIds);
            assertThat(views.fetchRows("SELECT item FROM sales WHERE day = 0 LIMIT 3"))
                    .containsExactly("[100]", "[200]", "[300]");
        }
    }

    @Test
    void aViewIsSortedAgainAndStaysCovered(@TempDir Path root) throws IOException {
        try (ViewCluster views = new ViewCluster(root, Map.of())) {
            views.cluster.addTable(
                    "item",
                    views.writeFile("SELECT range AS item, range % 100 AS category FROM range(40000)"),
                    Map.of());
            views.fetchRows("CREATE TABLE sales AS SELECT 1 AS day, item, item % 7 AS amount FROM item");
            views.fetchRows("CREATE MATERIALIZED VIEW v WITH (" + ORDER + ") AS " + QUERY);
            Set<Long> stateIds = views.listFileIds("v");

            views.fetchRows("UPDATE item SET category = 99 WHERE item % 7 = 0");

            Polling.waitUntil("the states are sorted", () -> Collections.disjoint(views.listFileIds("v"), stateIds));
            assertThat(views.countUncoveredRows("v")).isZero();
            views.assertResult("v", QUERY);
        }
    }
}
