package dev.zaffre.storage;

import static dev.zaffre.storage.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.catalog.StoredGroup;
import dev.zaffre.catalog.VoterGroup;
import dev.zaffre.storage.manifest.CatalogFile;
import dev.zaffre.storage.manifest.StorageDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UndoneUpgradeTest {
    private static final String FIXTURE =
            Path.of("src/test/resources/stored-format-3").toAbsolutePath().toString();

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void aWorkerOfAnUndoneUpgradeDoesNotReplaceTheCatalog(boolean hasChanged, boolean isOffline, @TempDir Path root)
            throws IOException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.setSetting("storage.compaction_interval", "1h");
            cluster.copyDisk(FIXTURE, "worker-0");
            long generation =
                    getCatalogFile(cluster, "worker-0").readFormat3Catalog().generation();
            cluster.startNodes(2);
            List<List<Object>> expectedRows = cluster.readTable("items");
            CatalogFile leftoverFile = getCatalogFile(cluster, "worker-1");
            waitUntil("the added worker has the group", () -> leftoverFile.readGroup() != null);
            cluster.close();
            VoterGroup undone = leftoverFile.readGroup().group();
            if (hasChanged) {
                assertThat(undone.format3Generation()).isEqualTo(generation);
                leftoverFile.writeGroup(new StoredGroup(
                        undone.withFormat3Generation(generation - 1),
                        leftoverFile.readGroup().log()));
            }
            for (String id : List.of(WRITER, "worker-0")) {
                cluster.eraseDisk(id);
                cluster.copyDisk(FIXTURE, id);
            }

            if (isOffline) {
                Files.createDirectories(cluster.getDataDirectory());
                cluster.importTables(2, 1);
            }
            cluster.startCoordinator(WRITER);
            cluster.startWorker("worker-1");
            cluster.startWorker("worker-0");
            cluster.waitUntilCaughtUp("worker-0");
            cluster.waitUntilCaughtUp("worker-1");
            StorageCluster.waitForLease(cluster.getWriter());

            assertThat(getCatalogFile(cluster, WRITER).readGroup().group().id().historyId())
                    .isNotEqualTo(undone.id().historyId());
            assertThat(cluster.readTable("items")).containsExactlyInAnyOrderElementsOf(expectedRows);
        }
    }

    private static CatalogFile getCatalogFile(StorageCluster cluster, String nodeId) {
        return new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(nodeId)));
    }
}
