package dev.zaffre.table.placement;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.transaction.RackPolicy;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.SmallDisk;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files and manifests keep or regain their copies while the cluster is degraded. */
@Tag("slow")
class RedundancyTest {
    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.setSetting("storage.report_interval", "50ms");
        cluster.setSetting("storage.compaction_interval", "20ms");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompactionDoesNotMoveRowsOutOfASecondRack(boolean isRackFull) {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(2);
        cluster.setSetting("node.rack", "b");
        cluster.startWorker("worker-2");
        addTable(writeSource(0, 1, 2));
        // Each worker is the first of three files, one fewer than a compaction needs.
        appendFiles(writeSource(1, 9, 2));
        List<Long> fileIds = listFileIds();
        waitForVoters(List.of(WRITER, "worker-0", "worker-1", "worker-2"));
        cluster.stopNode("worker-2");

        try (Transport _ = isRackFull ? cluster.startFullWorker("worker-2") : null) {
            appendFiles(writeSource(10, 8, 2));
            waitUntil(
                    "the files of both workers are compacted",
                    () -> listFileIds().size() <= fileIds.size() + 2);

            assertThat(listFileIds()).containsAll(fileIds);
        }
    }

    @Test
    void aSurplusCopyStaysWhileItIsTheOnlyOneInASecondRack() {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(3);
        cluster.setSetting("node.rack", "b");
        cluster.setSetting("storage.repair_rate", "1B");
        cluster.startWorker("worker-3");
        addTable(writeSource(0, 8, 2));
        cluster.changeTable(WRITER, new TableChange(Action.ADD, "u", writeSource(8, 1, 2)));
        cluster.stopNode("worker-3");
        cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerAdministration.WorkerChange("worker-0"));
        cluster.changeTable(WRITER, new TableChange(Action.DROP, "u", null));

        cluster.startWorker("worker-3");

        waitUntil("the dropped file is deleted", () -> countCopies("worker-3") <= 8);
        cluster.waitUntilCaughtUp("worker-3");
        assertThat(countCopies("worker-3")).isEqualTo(8);
    }

    @Test
    void aRestartedCoordinatorKnowsTheRackOfAnAbsentWorker() {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(3);
        StorageDirectory directory = new StorageDirectory(cluster.getNodeDirectory(WRITER));
        waitUntil("the racks are stored", () -> {
            ReplicaLocations locations = new ReplicaLocations(new TablePins());
            var _ = new RackFile(directory, locations);
            return locations.copyRacks().size() == 3;
        });
        cluster.stopNode("worker-2");
        cluster.stopNode(WRITER);

        RackPolicy racks = new RackPolicy(cluster.startCoordinator(WRITER).getReplicaLocations(), Set.of());

        assertThat(racks.isConfinedToOneRack(List.of("worker-0", "worker-2"))).isTrue();
    }

    @Test
    void theSecondCoordinatorCompactsWhileTheDiskOfTheFirstIsFull() throws IOException {
        try (SmallDisk disk = new SmallDisk(root.resolve("mount"), "size=8m")) {
            Files.createSymbolicLink(
                    Files.createDirectories(cluster.getNodeDirectory(WRITER)).resolve("tables"),
                    Files.createDirectory(disk.getPath().resolve("tables")));
            cluster.startNodes(2);
            CoordinatorStorage second = cluster.addCoordinator("coordinator-1");
            addTable(writeSource(0, 1, 2));
            disk.fillSpace(0);

            cluster.call(
                    "coordinator-1",
                    TableAdministration.APPEND_ROWS,
                    new Append("t", writeSource(1, 8, 2), null, null));

            waitUntil(
                    "the files are compacted",
                    () -> second.summarizeTables().getFirst().fileCount() <= 3);
            cluster.close();
        }
    }

    @Test
    void aWorkerThatReturnsWithoutSpaceGetsASubstitute() {
        cluster.startNodes(3);
        addTable(writeSource(0, 3, 2));
        assertThat(countCopies("worker-0")).isPositive();
        cluster.stopNode("worker-0");

        try (Transport _ = cluster.startFullWorker("worker-0")) {
            waitUntil("each file has two copies", () -> countCopies("worker-1") + countCopies("worker-2") == 6);
        }
    }

    @Test
    void aWorkerThatBecomesAVoterDuringARepairCopiesTheManifests() {
        cluster.setSetting("storage.restore_delay", "0");
        cluster.startNodes(4);
        waitForVoters(List.of(WRITER, "worker-0", "worker-1", "worker-2", "worker-3"));
        addTable(writeSource(0, 1, 4));
        cluster.setSetting("storage.repair_rate", "1B");
        cluster.startWorker("worker-4");
        cluster.waitUntilCaughtUp("worker-4");
        assertThat(cluster.listFiles("worker-4", ".manifest")).isEmpty();

        cluster.stopNode("worker-0");

        waitUntil(
                "the new voter has a manifest",
                () -> !cluster.listFiles("worker-4", ".manifest").isEmpty());
        assertThat(countCopies("worker-4")).isZero();
    }

    private void waitForVoters(List<String> nodeIds) {
        for (String id : nodeIds) {
            CatalogFile file = new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(id)));
            waitUntil(id + " has the group", () -> {
                var stored = file.readGroup();
                return stored != null && stored.group().listVoterIds().size() == nodeIds.size();
            });
        }
    }

    private Source writeSource(int firstId, int fileCount, int replicaCount) {
        Path directory = root.resolve("source-" + firstId);
        for (int id = firstId; id < firstId + fileCount; id++) {
            DuckDb.writeParquet(directory.resolve(id + ".parquet"), "SELECT " + id + " AS id");
        }
        return new Source(directory.toString(), false, replicaCount);
    }

    private void addTable(Source source) {
        cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", source));
    }

    private void appendFiles(Source source) {
        cluster.call(WRITER, TableAdministration.APPEND_ROWS, new Append("t", source, null, null));
    }

    private List<Long> listFileIds() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.listAllSplits(StorageCluster.createScan(snapshot, "t", null)).stream()
                    .map(Split::fileId)
                    .toList();
        }
    }

    private int countCopies(String workerId) {
        return cluster.listFiles(workerId, ".index").size();
    }
}
