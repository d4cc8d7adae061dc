package dev.zaffre.storage;

import static dev.zaffre.storage.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.TableAdministration.Action;
import dev.zaffre.storage.TableAdministration.Source;
import dev.zaffre.storage.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeTest {
    private static final Call ID_ABOVE_MAXIMUM = new Call(
            ScalarFunction.GREATER_THAN,
            List.of(new ColumnReference(0, Type.BIGINT), Literal.of(Type.BIGINT, 2L)),
            Type.BOOLEAN);

    @ParameterizedTest
    @ValueSource(strings = {"stored-format-3"})
    void aStoredTableIsReadAndPrunedBeforeAndAfterAChange(String fixtureName, @TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            startFromFixture(cluster, fixtureName);
            assertItemsAreReadAndPruned(cluster);

            DuckDb.writeParquet(cluster.getDataDirectory().resolve("a.parquet"), "SELECT 1 AS x");
            Source source = new Source(cluster.getDataDirectory().toString(), false, 1);
            cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));
            cluster.stopNode("worker-0");
            cluster.stopNode(WRITER);
            cluster.startNodes(1);
            assertItemsAreReadAndPruned(cluster);
        }
    }

    private static void startFromFixture(StorageCluster cluster, String fixtureName) throws IOException {
        cluster.copyDisk(
                Path.of("src/test/resources", fixtureName).toAbsolutePath().toString(), "worker-0");
        cluster.startNodes(1);
        waitUntil("the manifest has statistics", () -> {
            try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
                return snapshot.listSplits(StorageCluster.createScan(snapshot, "items", ID_ABOVE_MAXIMUM))
                        .isEmpty();
            }
        });
    }

    private static void assertItemsAreReadAndPruned(StorageCluster cluster) {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            PlanNode.Scan scan = StorageCluster.createScan(snapshot, "items", ID_ABOVE_MAXIMUM);
            SplitIndex splits = cluster.getWorker("worker-0").storage().indexSplits(snapshot.listAllSplits(scan));

            assertThat(cluster.readTable(snapshot, "items"))
                    .extracting(List::getFirst)
                    .containsExactly(0L, 1L, 2L);
            assertThat(splits.listCandidates(scan)).isEmpty();
            assertThat(snapshot.countCandidateRows(scan)).isZero();
        }
    }
}
