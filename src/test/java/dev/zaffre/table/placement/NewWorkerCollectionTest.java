package dev.zaffre.table.placement;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disconnected coordinator delays the first garbage collection of a worker that starts with an empty disk. */
@Tag("slow")
class NewWorkerCollectionTest {
    @Test
    void aFileThatIsReplacedBeforeTheFirstCollectionIsDeleted(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            Path source = cluster.getDataDirectory().resolve("t");
            DuckDb.writeParquet(source.resolve("0.parquet"), "SELECT 1 AS id");
            cluster.importTables(3, 3);
            cluster.startNodes(3);
            cluster.addCoordinator("coordinator-1");
            var coordinatorAddresses = cluster.listCoordinatorAddresses();
            cluster.stopNode("coordinator-1");
            cluster.stopNode("worker-0");
            cluster.eraseDisk("worker-0");
            cluster.startWorker("worker-0", coordinatorAddresses);
            cluster.waitUntilCaughtUp("worker-0");
            List<Path> replacedFiles = cluster.listFiles("worker-0", ".parquet");
            cluster.changeTable(
                    StorageCluster.WRITER,
                    new TableChange(Action.REPLACE, "t", new Source(source.toString(), false, 0)));
            assertThat(cluster.listFiles("worker-0", ".parquet")).hasSize(2);

            cluster.addCoordinator("coordinator-1");

            waitUntil(
                    "the replaced file is deleted",
                    () -> cluster.listFiles("worker-0", ".parquet").size() == 1);
            assertThat(cluster.listFiles("worker-0", ".parquet")).doesNotContainAnyElementsOf(replacedFiles);
        }
    }
}
