package dev.zaffre.table.placement;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.table.catalog.StorageMessages.COPY_FILES;
import static dev.zaffre.table.load.SourceHost.OPEN_SOURCE;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.SourceScanner;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.placement.WorkerAdministration.DrainStatus;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.table.placement.WorkerAdministration.WorkerShare;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class WorkerChangeTest {
    private static final int FILE_COUNT = 12;

    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void writeTable() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.report_interval", "50ms");
        for (int index = 0; index < FILE_COUNT; index++) {
            DuckDb.writeParquet(
                    cluster.getDataDirectory().resolve("t/%02d.parquet".formatted(index)),
                    "SELECT " + index + " AS id");
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void movedCopiesOutliveEarlierQueriesButNotLaterOnes() {
        startCluster(3, 2);
        cluster.startWorker("worker-3");
        TableSnapshot earlier = cluster.getWriter().pinTables();

        int movedCount = addWorker("worker-3").fileCount();

        assertThat(movedCount).isBetween(5, 6);
        assertThat(countCopies(4)).isEqualTo(2 * FILE_COUNT + movedCount);
        try (TableSnapshot later = cluster.getWriter().pinTables()) {
            earlier.close();
            waitUntil("surplus copies are deleted", () -> countCopies(4) == 2 * FILE_COUNT);
            assertThat(cluster.readTable(later, "t")).hasSize(FILE_COUNT);
        }
    }

    @Test
    void aDrainedWorkerStopsOnlyAfterTheEarlierQueriesOfEveryCoordinator() {
        startCluster(2, 1);
        CoordinatorStorage reader = cluster.addCoordinator("coordinator-1");
        TableSnapshot earlier = reader.pinTables();

        assertThat(drainWorker("worker-0")).isEqualTo(new DrainStatus(true, 1));
        assertThat(reader.isDrained("worker-0")).isTrue();
        addTable("u", 1);
        assertThat(cluster.listFiles("worker-1", ".parquet")).hasSize(2 * FILE_COUNT);
        assertThat(cluster.getWorker("worker-0").storage().whenDrained()).isNotDone();

        try (TableSnapshot later = reader.pinTables()) {
            earlier.close();
            assertThat(drainWorker("worker-0").queryCount()).isZero();
            waitUntil(
                    "the worker may stop",
                    cluster.getWorker("worker-0").storage().whenDrained()::isDone);
            cluster.stopNode("worker-0");
            assertThat(cluster.readTable(later, "t")).hasSize(FILE_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anIdleQueryKeepsTheCopiesOfFilesThatOnlyItReads(int replicaCount) {
        startCluster(replicaCount, replicaCount);
        CoordinatorStorage writer = cluster.getWriter();
        String successorId = "worker-" + replicaCount;
        cluster.startWorker(successorId);
        cluster.waitUntilCaughtUp(successorId);
        try (TableSnapshot idle = writer.pinTables()) {
            drainWorker("worker-0");
            waitUntil(
                    "worker-0 is avoidable",
                    () -> !idle.findAvoidableDrainedWorkers(Set.of("t"), writer.getReplicaLocations())
                            .isEmpty());
            idle.releaseWorkers(Set.of("worker-0"));
            cluster.changeTable(WRITER, new TableChange(Action.DROP, "t", null));
            cluster.startWorker("worker-3");
            cluster.waitUntilCaughtUp("worker-3");

            assertThat(drainWorker(successorId).queryCount()).isOne();
            assertThat(idle.findAvoidableDrainedWorkers(Set.of("other"), writer.getReplicaLocations()))
                    .containsExactly(successorId);
            assertThat(idle.findAvoidableDrainedWorkers(Set.of("t"), writer.getReplicaLocations()))
                    .isEmpty();
        }
    }

    @Test
    void addingADrainingWorkerCancelsTheDrain() {
        startCluster(3, 2);
        try (TableSnapshot _ = cluster.getWriter().pinTables()) {
            drainWorker("worker-0");
            assertThat(addWorker("worker-0").fileCount()).isBetween(7, 8);
            assertThat(cluster.getWriter().isDrained("worker-0")).isFalse();
        }
    }

    @Test
    void aWorkerThatIsDownIsDrainedFromItsReplicas() {
        startCluster(3, 2);
        cluster.stopNode("worker-0");

        assertThat(drainWorker("worker-0").isConnected()).isFalse();

        cluster.stopNode("worker-1");
        assertThat(cluster.readTable("t")).hasSize(FILE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableChangeContinuesWithoutAWorkerThatDies(boolean isOnWorkers) {
        startCluster(3, 2);
        Source source = new Source(cluster.getDataDirectory().resolve("t").toString(), isOnWorkers, 2);

        try (Transport _ = cluster.startDyingWorker("worker-3", COPY_FILES)) {
            cluster.changeTable(WRITER, new TableChange(Action.ADD, "u", source));
        }

        waitUntil("each file has two copies", () -> countCopies(3) == 2 * 2 * FILE_COUNT);
        assertThat(cluster.readTable("u")).isEqualTo(cluster.readTable("t"));
    }

    @ParameterizedTest
    @CsvSource({"true, absent workers [worker-2]", "false, worker-2 was lost with the only copy of u/a.parquet"})
    void aTableIsNotPublishedWithoutTheShardOfAWorkerThatDies(boolean diesInImport, String message) {
        startCluster(2, 2);
        for (String id : StorageCluster.listWorkerIds(3)) {
            DuckDb.writeParquet(cluster.getNodeDirectory(id).resolve("shard/a.parquet"), "SELECT '" + id + "' AS id");
        }
        TableChange change = new TableChange(Action.ADD, "u", new Source("shard", true, 1));

        try (Transport _ = cluster.startDyingWorker("worker-2", diesInImport ? OPEN_SOURCE : COPY_FILES)) {
            assertThatThrownBy(() -> cluster.changeTable(WRITER, change)).hasMessageContaining(message);
        }
        waitUntil("the files of the aborted change are deleted", () -> countCopies(2) == 2 * FILE_COUNT);
    }

    @Test
    void equalFilesOnTheOtherWorkersAreImportedOnlyOnceAWorkerThatDiedIsDrained() {
        startCluster(3, 2);
        TableChange change = new TableChange(
                Action.ADD,
                "u",
                new Source(cluster.getDataDirectory().resolve("t").toString(), true, 2));
        try (Transport _ = cluster.startDyingWorker("worker-3", SourceScanner.LIST_FILES)) {
            assertThatThrownBy(() -> cluster.changeTable(WRITER, change))
                    .hasMessageContaining("absent workers [worker-3]");
        }

        drainWorker("worker-3");
        cluster.changeTable(WRITER, change);

        waitUntil("each file has two copies", () -> countCopies(3) == 2 * 2 * FILE_COUNT);
        assertThat(cluster.readTable("u")).isEqualTo(cluster.readTable("t"));
    }

    @Test
    void aDrainContinuesWithoutATargetThatDies() {
        startCluster(2, 1);

        try (Transport _ = cluster.startDyingWorker("worker-2", COPY_FILES)) {
            drainWorker("worker-0");
        }

        assertThat(cluster.listFiles("worker-1", ".parquet")).hasSize(FILE_COUNT);
    }

    @Test
    void aFullWorkerBlocksNeitherTheRepairNorTheDrainOfAnother() {
        cluster.setSetting("storage.restore_delay", "1s");
        startCluster(3, 2);

        try (Transport _ = cluster.startFullWorker("worker-3")) {
            cluster.stopNode("worker-0");
            waitUntil(
                    "the workers with space hold every file",
                    () -> Stream.of("worker-1", "worker-2")
                            .allMatch(id -> cluster.listFiles(id, ".parquet").size() == FILE_COUNT));

            assertThat(drainWorker("worker-0").isConnected()).isFalse();
        }
    }

    @Test
    void impossibleChangesAreRefusedAndChangeNothing() {
        startCluster(3, 1);
        addTable("u", 3);

        assertThatThrownBy(() -> drainWorker("worker-0"))
                .hasMessageContainingAll("u/00.parquet needs 3 replicas", "[worker-1, worker-2]");
        assertThatThrownBy(() -> drainWorker("worker-9")).hasMessageContaining("Unknown worker worker-9");
        assertThatThrownBy(() -> addWorker("worker-9")).hasMessageContaining("worker-9 is not connected");
        cluster.stopNode("worker-0");
        assertThatThrownBy(() -> drainWorker("worker-0")).hasMessageContaining("no live worker has a copy of t/");
        assertThat(cluster.getWriter().isDrained("worker-0")).isFalse();
    }

    private void startCluster(int workerCount, int replicaCount) {
        cluster.importTables(workerCount, replicaCount);
        cluster.startNodes(workerCount);
    }

    private void addTable(String name, int replicaCount) {
        Source source = new Source(cluster.getDataDirectory().resolve("t").toString(), false, replicaCount);
        cluster.changeTable(WRITER, new TableChange(Action.ADD, name, source));
    }

    private WorkerShare addWorker(String id) {
        return cluster.call(WRITER, WorkerAdministration.ADD_WORKER, new WorkerChange(id));
    }

    private DrainStatus drainWorker(String id) {
        return cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange(id));
    }

    private int countCopies(int workerCount) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> cluster.listFiles("worker-" + index, ".parquet"))
                .mapToInt(List::size)
                .sum();
    }
}
