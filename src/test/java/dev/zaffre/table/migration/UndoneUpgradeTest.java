package dev.zaffre.table.migration;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.Format3Catalog;
import dev.zaffre.table.catalog.LegacyCatalog;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.TableChange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** worker-1 joins after an upgrade, and keeps its disk while the other nodes return to their backups. */
@Tag("slow")
class UndoneUpgradeTest {
    private static final Path FIXTURE =
            Path.of("src/test/resources/stored-format-3").toAbsolutePath();
    private static final List<String> RESTORED_IDS = List.of(WRITER, "worker-0");

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void theNextUpgradeStopsUntilTheRemainingCatalogIsDeleted(
            boolean hasChanged, boolean isCoordinatorEmpty, @TempDir Path root) throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.copyDisk(FIXTURE.toString(), "worker-0");
            cluster.startNodes(2);
            StorageDirectory leftover = new StorageDirectory(cluster.getNodeDirectory("worker-1"));
            CatalogFile file = new CatalogFile(leftover);
            waitUntil(
                    "worker-1 votes",
                    () -> file.hasCatalog() && file.readGroup().group().voters().size() == 3);
            cluster.changeTable(WRITER, new TableChange(Action.DROP, "items", null));
            waitUntil(
                    "worker-1 has the drop",
                    () -> !file.readGroup().computeLastVersion().entries().containsKey("table/items"));
            cluster.close();
            restoreBackups(cluster, hasChanged ? 1 : 0);
            if (isCoordinatorEmpty) {
                cluster.eraseDisk(WRITER);
            }

            CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);
            cluster.startWorker("worker-1");
            cluster.startWorker("worker-0");

            waitUntil(
                    "the divergence is reported",
                    () -> String.valueOf(catchThrowable(coordinator::pinTables)).contains("undone upgrade"));
            cluster.close();
            assertThat(new CatalogFile(new StorageDirectory(cluster.getNodeDirectory("worker-0"))).readLegacyCatalog())
                    .isNotNull();
            Files.delete(leftover.resolve(StorageDirectory.CATALOG_NAME));
            cluster.eraseDisk(WRITER);
            cluster.startNodes(2);
            assertThat(cluster.readTable("items")).hasSize(3);
        }
    }

    private static void restoreBackups(StorageCluster cluster, int laterCommitCount) throws IOException {
        Format3Catalog backup = (Format3Catalog) LegacyCatalog.readCatalog(new StorageDirectory(FIXTURE));
        Format3Catalog later = new Format3Catalog(
                backup.clusterId(),
                backup.generation() + laterCommitCount,
                backup.workerIds(),
                backup.drainedWorkerIds(),
                backup.manifestIds(),
                backup.stripeIds(),
                backup.imports());
        for (String id : RESTORED_IDS) {
            cluster.eraseDisk(id);
            cluster.copyDisk(FIXTURE.toString(), id);
            new StorageDirectory(cluster.getNodeDirectory(id))
                    .writeBytes(StorageDirectory.CATALOG_NAME, setFormatVersion(MetadataCodec.encode(later), 3));
        }
    }

    private static byte[] setFormatVersion(byte[] bytes, int version) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(Integer.BYTES, version);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return buffer.putInt(0, (int) checksum.getValue()).array();
    }
}
