package dev.zaffre.table.placement;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Manifests and the catalog's files on running nodes are repaired like data files. */
@Tag("slow")
class MetadataRepairTest {
    private static final List<String> NODE_IDS = List.of(WRITER, "worker-0", "worker-1");

    private StorageCluster cluster;

    @BeforeEach
    void createTables(@TempDir Path root) {
        cluster = new StorageCluster(root);
        for (String name : List.of("a", "b", "c")) {
            DuckDb.writeParquet(cluster.getDataDirectory().resolve(name + "/0.parquet"), "SELECT 1 AS " + name);
        }
        cluster.importTables(2, 2);
        cluster.setSetting("storage.report_interval", "100ms");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void idleNodesRepairTheirManifestsAndLogs() throws IOException {
        cluster.startNodes(2);
        String blobId = getRootBlobId("a");

        for (String nodeId : NODE_IDS) {
            Files.delete(getDirectory(nodeId).resolve(StorageDirectory.CATALOG_LOG_NAME));
        }
        damageBlob(WRITER, blobId);
        damageBlob("worker-0", blobId);

        waitUntil(
                "each node has the blob and its log",
                () -> NODE_IDS.stream()
                        .map(this::getDirectory)
                        .allMatch(directory -> directory.findBlob(blobId) != null
                                && Files.exists(directory.resolve(StorageDirectory.CATALOG_LOG_NAME))));
    }

    @Test
    void aVoterWithAnEmptyDiskHasEveryBlobOnceItHasCaughtUp() throws IOException {
        cluster.startNodes(2);
        List<String> blobIds = List.of(getRootBlobId("a"), getRootBlobId("b"), getRootBlobId("c"));
        cluster.stopNode("worker-0");
        cluster.eraseDisk("worker-0");
        for (String blobId : blobIds) {
            damageBlob(WRITER, blobId);
        }

        cluster.startWorker("worker-0");
        cluster.waitUntilCaughtUp("worker-0");

        assertThat(blobIds).allMatch(blobId -> getDirectory("worker-0").findBlob(blobId) != null);
    }

    @Test
    void theListOfTablesCountsTheCopiesOfTheirManifests() throws IOException {
        cluster.startNodes(2);
        assertThat(listCopyCounts()).containsExactly(2, 2, 2);
        String blobId = getRootBlobId("b");

        for (String nodeId : NODE_IDS) {
            damageBlob(nodeId, blobId);
        }

        waitUntil("only table b has no copy", () -> listCopyCounts().equals(List.of(2, 0, 2)));
    }

    private List<Integer> listCopyCounts() {
        return cluster.call(WRITER, TableAdministration.LIST_TABLES, Empty.INSTANCE).tables().stream()
                .map(TableAdministration.TableSummary::liveReplicaCount)
                .toList();
    }

    private String getRootBlobId(String tableName) {
        try (var snapshot = cluster.getWriter().pinTables()) {
            return snapshot.getTables()
                    .getState()
                    .blobIdsByTable()
                    .get(tableName)
                    .getFirst();
        }
    }

    private void damageBlob(String nodeId, String blobId) throws IOException {
        Files.writeString(getDirectory(nodeId).resolve(StorageDirectory.getBlobName(blobId)), "damaged content");
    }

    private StorageDirectory getDirectory(String nodeId) {
        return new StorageDirectory(cluster.getNodeDirectory(nodeId));
    }
}
