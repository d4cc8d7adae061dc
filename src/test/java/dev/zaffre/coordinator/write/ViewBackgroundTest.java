package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.ViewCluster.selectProducts;
import static dev.zaffre.coordinator.write.ViewCluster.selectSales;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Futures;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Materialized views beside their background maintenance, compaction, concurrent writes and faults. */
@Tag("slow")
class ViewBackgroundTest {
    private Path root;

    @AutoClose
    private ViewCluster views;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        root = directory;
        views = new ViewCluster(root, Map.of("storage.restore_delay", "2s"));
    }

    @Test
    void smallAppendsAreCoveredAndMergedWhileTheTailIsRewritten() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);

        for (int index = 0; index < 14; index++) {
            views.appendRows("sales", selectSales(40_000 + 400 * index, 40_400 + 400 * index, "37 + range % 5"), null);
        }
        views.assertResults();

        views.waitUntilCovered();
        Polling.waitUntil(
                "by_store is merged", () -> views.getSummary("by_store").rowCount() == 7);
        views.assertResults();
        ViewCluster.QUERIES
                .keySet()
                .forEach(name -> assertThat(views.listFileIds(name)).isNotEmpty());
    }

    @Test
    void concurrentWritesAndCreationsKeepEveryViewRight() throws InterruptedException, ExecutionException {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        String totalQuery = "SELECT day, count(*) AS n FROM sales GROUP BY 1";

        List<Callable<Boolean>> clients = new ArrayList<>();
        clients.add(repeatAction(
                12,
                index -> views.fetchRows(
                        "INSERT INTO sales VALUES (%d, '2026-01-0%d', 1, 2, 3)".formatted(-index, 1 + index % 9))));
        clients.add(repeatAction(2, index -> views.appendRows("sales", selectSales(0, 1_500, "40 + " + index), null)));
        clients.add(repeatAction(2, index -> views.deleteRows("sales", "amount = " + (500 + index))));
        clients.add(repeatAction(
                2, index -> views.replaceTable("product", selectProducts("'c' || range % " + (2 + index), "''"))));
        clients.add(repeatAction(1, _ -> views.fetchRows("CREATE MATERIALIZED VIEW by_day AS " + totalQuery)));
        clients.add(repeatAction(
                3,
                index -> views.fetchRows(
                        "ALTER TABLE sales SET (cluster_by = '%s')".formatted(index % 2 == 0 ? "store" : "id"))));
        // One statement pins one version of the view and of the table.
        clients.add(repeatAction(
                20,
                _ -> assertThat(views.fetchRows("SELECT (SELECT sum(n) FROM by_product)"
                                + " - (SELECT count(*) FROM (SELECT id FROM sales LIMIT 100000000))"))
                        .singleElement()
                        .asString()
                        .matches("\\[\"?0\"?]")));
        var _ = QueryRows.runConcurrently(clients);

        views.assertResults();
        views.assertResult("by_day", totalQuery);
        views.waitUntilCovered();
        views.assertResults();
    }

    @Test
    void lostStatesCostOnlyTimeAndAreRebuilt() throws IOException {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        Set<Long> lostIds = views.listFileIds("by_product");

        damageFiles("by_product");
        damageFiles("by_category");

        assertThat(views.fetchRows("CREATE TABLE copied AS SELECT * FROM by_category"))
                .containsExactly("[200]");
        assertThat(views.fetchRows("EXPLAIN SELECT * FROM by_store").toString()).contains("Scan by_store[");
        views.assertResults();
        Polling.waitUntil(
                "by_product is rebuilt",
                () -> views.countUncoveredRows("by_product") == 0
                        && views.getSummary("by_product").liveReplicaCount() == 2
                        && views.listFileIds("by_product").stream().noneMatch(lostIds::contains));
        views.assertResults();
    }

    @Test
    void aDimensionChangesWhileFactFilesAreUnavailable() {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        views.changeTable(new TableChange(
                Action.REPLACE,
                "sales",
                new Source(
                        views.writeFile(selectSales(0, 40_000, "range // 1000")).toString(), false, 1)));
        views.cluster.nodes.stopNode("worker-1");
        Polling.waitUntil(
                "files are unavailable", () -> views.getSummary("sales").liveReplicaCount() == 0);

        views.replaceTable("product", selectProducts("'new'", "''"));
        assertThat(views.countUncoveredRows("by_category")).isPositive();

        views.cluster.nodes.startWorker("worker-1");
        views.waitUntilCovered();
        views.assertResults();
    }

    @Test
    void statesOnAnAbsentWorkerAreReplacedByTheFactTableAndThenRebuilt() {
        views.cluster.addTable("sales", views.writeFile(selectSales(0, 500, "0")), Map.of());
        views.changeTable(new TableChange(
                Action.REPLACE,
                "sales",
                new Source(views.writeFile(selectSales(0, 500, "0")).toString(), false, 1)));
        String query = "SELECT id, count(*) AS n FROM sales GROUP BY 1";
        views.fetchRows("CREATE MATERIALIZED VIEW by_id WITH (distribute_by = 'hash(id)') AS " + query);
        Polling.waitUntil(
                "one worker has the sales",
                () -> views.cluster.listCopies("sales", WriteCluster.WORKER_IDS).size() == 1);
        // The writer's surplus copies would prevent the loss.
        Polling.waitUntil(
                "each state file has one copy",
                () -> views.cluster.listCopies("by_id", WriteCluster.WORKER_IDS).size()
                        == views.cluster.countFiles("by_id"));
        String version = views.getSummary("by_id").version();

        views.cluster.nodes.stopNode(WriteCluster.WORKER_IDS.stream()
                .filter(id -> views.cluster.listCopies("sales", List.of(id)).isEmpty())
                .findFirst()
                .orElseThrow());

        Polling.waitUntil(
                "the loss is known",
                () -> views.countUncoveredRows("by_id") == 500
                        || !views.getSummary("by_id").version().equals(version));
        views.assertResult("by_id", query);
        Polling.waitUntil(
                "by_id is rebuilt", () -> !views.getSummary("by_id").version().equals(version));
        assertThat(views.countUncoveredRows("by_id")).isZero();
        views.assertResult("by_id", query);
    }

    @Test
    void viewsSurviveADrainAndARestart() throws IOException {
        views.createTablesAndViews(ViewCluster.SALES_LAYOUT);
        String version = views.getSummary("by_store").version();

        var _ = Futures.getResult(views.cluster.startCommand(
                WorkerAdministration.DRAIN_WORKER, new WorkerAdministration.WorkerChange("worker-2")));
        views.assertCovered();
        views.close();
        views = new ViewCluster(root, Map.of());

        views.assertCovered();
        assertThat(views.getSummary("by_store").version()).isEqualTo(version);
        views.deleteRows("sales", "store = 3");
        views.assertCovered();
    }

    private void damageFiles(String viewName) throws IOException {
        for (String workerId : WriteCluster.WORKER_IDS) {
            StorageDirectory directory = new StorageDirectory(views.cluster.nodes.getDirectory(workerId));
            for (FileIndex copy : views.cluster.listCopies(viewName, List.of(workerId))) {
                Path path = directory.resolve(
                        StorageDirectory.getDataName(copy.file().id()));
                Files.write(path, new byte[(int) Files.size(path)]);
            }
        }
    }

    private static Callable<Boolean> repeatAction(int count, IntConsumer action) {
        return () -> {
            IntStream.range(0, count).forEach(action);
            return true;
        };
    }
}
