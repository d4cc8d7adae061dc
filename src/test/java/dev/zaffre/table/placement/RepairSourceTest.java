package dev.zaffre.table.placement;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.transaction.CatalogAdministration;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairSourceTest {
    @ParameterizedTest
    @CsvSource({"parquet, false, 0", "parquet, true, 0", "index, false, 2", "index, true, 2"})
    void sourceOfARepairWithdrawsADamagedCopyAndRewritesADamagedIndex(
            String extension, boolean isDeleted, int expectedHolderCount, @TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            DuckDb.writeParquet(cluster.getDataDirectory().resolve("t/a.parquet"), "SELECT 1 AS id");
            cluster.importTables(2, 2);
            cluster.setSetting("storage.restore_delay", "0");
            cluster.setSetting("storage.report_interval", "50ms");
            // worker-2 joins last, so it never substitutes for the other two while they start.
            List<String> holders = StorageCluster.listWorkerIds(2);
            long fileId = new StorageDirectory(cluster.getNodeDirectory("worker-0"))
                    .listFileIds()
                    .iterator()
                    .next();
            cluster.startNodes(3);
            CoordinatorStorage coordinator = cluster.getWriter();
            Path path = cluster.listFiles(holders.getFirst(), "%016x.%s".formatted(fileId, extension))
                    .getFirst();
            byte[] original = Files.readAllBytes(path);
            if (isDeleted) {
                Files.delete(path);
            } else {
                byte[] damaged = original.clone();
                damaged[damaged.length / 2] ^= 1;
                Files.write(path, damaged);
            }

            cluster.stopNode(holders.getLast());

            waitUntil(
                    "the file has " + expectedHolderCount + " live holders",
                    () -> !coordinator.getHolders(fileId).contains(holders.getLast())
                            && coordinator.getHolders(fileId).size() == expectedHolderCount);
            cluster.startWorker(holders.getLast());
            waitUntil(
                    "the copy is repaired", () -> coordinator.getHolders(fileId).containsAll(holders));
            assertThat(path).hasBinaryContent(original);
        }
    }

    @Test
    @Tag("slow")
    void aRestartedCoordinatorContinuesARepairWithoutAnotherDelay(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            DuckDb.writeParquet(cluster.getDataDirectory().resolve("a/0.parquet"), "SELECT 1 AS id");
            DuckDb.writeParquet(cluster.getDataDirectory().resolve("b/0.parquet"), "SELECT 2 AS id");
            cluster.importTables(2, 2);
            cluster.setSetting("storage.restore_delay", "1h");
            cluster.setSetting("storage.report_interval", "100ms");
            // The repair of worker-1 has given worker-2 one of the two files.
            Path substitute =
                    Files.createDirectories(cluster.getNodeDirectory("worker-2").resolve("tables"));
            for (String suffix : List.of(".parquet", ".index")) {
                Path path = cluster.listFiles("worker-0", suffix).getFirst();
                Files.copy(path, substitute.resolve(path.getFileName()));
            }
            cluster.startCoordinator(StorageCluster.WRITER);
            cluster.startWorker("worker-0");
            cluster.startWorker("worker-2");

            cluster.call(StorageCluster.WRITER, CatalogAdministration.RECOVER_CLUSTER, Empty.INSTANCE);

            waitUntil(
                    "worker-2 has both files",
                    () -> cluster.listFiles("worker-2", ".index").size() == 2);
        }
    }
}
