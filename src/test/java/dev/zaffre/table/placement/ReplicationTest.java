package dev.zaffre.table.placement;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableList;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.transaction.CatalogAdministration;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReplicationTest {
    private static final List<String> WORKERS = List.of("worker-0", "worker-1", "worker-2");
    private static final int FILE_COUNT = 3;
    private static final int ROWS_PER_FILE = 100;

    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void importTable() {
        cluster = new StorageCluster(root);
        writeTable(cluster.getDataDirectory().resolve("t"), 0);
        cluster.importTables(3, 2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void importSpreadsReplicasEvenlyAndRewritesOnlyWhatIsMissing() throws IOException {
        Path kept = cluster.listFiles("worker-0", ".parquet").getFirst();
        FileTime modificationTime = Files.getLastModifiedTime(kept);
        cluster.eraseDisk("worker-1");
        assertThat(cluster.importTables(3, 2)).isEmpty();
        assertThat(Files.getLastModifiedTime(kept)).isEqualTo(modificationTime);
        assertThat(WORKERS).allMatch(id -> cluster.listFiles(id, ".parquet").size() == 2);
    }

    @Test
    void importFollowsChangedSkippedAndUnreadableSources() throws IOException {
        writeTable(cluster.getDataDirectory().resolve("t"), 70_000);
        writeTable(cluster.getDataDirectory().resolve("profile"), 0);
        Files.writeString(
                Files.createDirectory(cluster.getDataDirectory().resolve("bad")).resolve("a.csv"), "1,2");

        assertThat(cluster.importTables(3, 2, "profile"))
                .singleElement()
                .asString()
                .contains("bad/a.csv");

        cluster.startNodes(3);
        assertThat(listTableNames(cluster.getWriter())).containsExactly("bad", "t");
        assertThat(cluster.readTable("t")).isEqualTo(createRows(70_000));
        assertFails(() -> cluster.readTable("bad"), ErrorCode.DATA_CORRUPT, "bad/a.csv");
        waitUntil("unneeded copies are deleted", () -> countCopies() == 2 * FILE_COUNT);
    }

    @Test
    void importKeepsATableWhoseSourceIsUnreadableOrGone() throws IOException {
        Files.writeString(cluster.getDataDirectory().resolve("t/part-0.parquet"), "text");
        assertThat(cluster.importTables(3, 2)).singleElement().asString().contains("t keeps", "t/part-0.parquet");
        cluster.eraseDisk("data/t");
        assertThat(cluster.importTables(3, 2)).singleElement().asString().contains("t keeps", "table drop");

        cluster.startNodes(3);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void aFileInTheDataDirectoryIsATableWhoseNameIgnoresCase() throws IOException {
        cluster.eraseDisk("data/t");
        DuckDb.writeParquet(cluster.getDataDirectory().resolve("T.parquet"), "SELECT 7 AS id");

        assertThat(cluster.importTables(3, 2)).isEmpty();

        cluster.startNodes(3);
        assertThat(listTableNames(cluster.getWriter())).containsExactly("t");
        assertThat(cluster.readTable("t")).containsExactly(List.of(7L));
    }

    @Test
    void aClusterThatEmptyNodesFoundedDoesNotReplaceTheTablesOfTheOthers() throws IOException {
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.eraseDisk(WRITER);
        cluster.eraseDisk("worker-0");
        cluster.startNodes(1);
        changeTable(Action.ADD, "u", 1_000);

        assertFails(() -> cluster.startWorker("worker-1"), ErrorCode.INVALID_CONFIGURATION, "worker-1 has the tables");
        cluster.close();
        assertFails(() -> cluster.importTables(3, 2), ErrorCode.INVALID_CONFIGURATION, "has the tables of cluster");

        cluster.eraseDisk(WRITER);
        cluster.eraseDisk("worker-0");
        cluster.startNodes(3);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void aNewClusterWithoutAChangeYieldsToTheExistingOne() throws IOException {
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.eraseDisk(WRITER);
        cluster.eraseDisk("worker-0");
        cluster.startNodes(1);
        assertFails(() -> changeTable(Action.REPLACE, "t", 1_000), ErrorCode.INVALID_REQUEST, "does not exist");

        cluster.startWorker("worker-1");
        assertFails(cluster.getWriter()::pinTables, ErrorCode.BUSY, "no catalog lease");
        cluster.startWorker("worker-2");

        StorageCluster.waitForLease(cluster.getWriter());
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void workerWithAnEmptyOrDamagedDiskCopiesItsFilesBeforeItIsCaughtUp() throws IOException {
        cluster.startNodes(3);
        cluster.stopNode("worker-0");
        cluster.eraseDisk("worker-0");
        restartWorker("worker-0");
        cluster.stopNode("worker-1");
        for (Path path : cluster.listFiles("worker-1", "")) {
            if (Files.size(path) > 0) {
                flipBit(path);
            }
        }
        restartWorker("worker-1");
        cluster.stopNode("worker-2");
        flipBit(cluster.listFiles("worker-2", ".parquet").getFirst());
        restartWorker("worker-2");

        assertThat(listSplits()).allMatch(split -> getHolders(split).size() == 2);
        cluster.stopNode("worker-0");
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void scanOfADamagedCopyNamesTheFileAndTheCopyIsRepaired() throws IOException {
        cluster.startNodes(3);
        Split split = listSplits().getFirst();
        String workerId = getHolders(split).getFirst();
        Path copy = cluster.listFiles(workerId, "%016x.parquet".formatted(split.fileId()))
                .getFirst();
        byte[] original = Files.readAllBytes(copy);
        flipBit(copy);

        assertFails(() -> cluster.readTable("t"), ErrorCode.DATA_CORRUPT, "t/part-0.parquet");

        waitUntil("the copy is repaired", () -> getHolders(split).contains(workerId));
        assertThat(copy).hasBinaryContent(original);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void lastCopyIsWithdrawnBeforeTheScanFailsAndDoesNotBlockARestart() throws IOException {
        cluster.setSetting("storage.recovery_timeout", "200ms");
        cluster.startNodes(3);
        Split split = listSplits().getFirst();
        String workerId = getHolders(split).getFirst();
        cluster.stopNode(getHolders(split).getLast());
        Files.delete(cluster.listFiles(workerId, "%016x.parquet".formatted(split.fileId()))
                .getFirst());

        assertFails(() -> cluster.readTable("t"), ErrorCode.DATA_UNAVAILABLE, "t/part-0.parquet");

        assertThat(getHolders(split)).isEmpty();
        cluster.stopNode(workerId);
        restartWorker(workerId);
        assertThat(listSplits()).hasSize(FILE_COUNT);
    }

    @Test
    void replicasOfALostWorkerAreRestoredAndRemovedWhenItReturns() {
        cluster.setSetting("storage.restore_delay", "0");
        cluster.setSetting("storage.report_interval", "50ms");
        cluster.startNodes(3);
        cluster.stopNode("worker-2");

        waitUntil(
                "every file has two holders",
                () -> listSplits().stream().allMatch(split -> getHolders(split).size() == 2));
        assertThat(cluster.listFiles("worker-0", ".parquet")).hasSize(FILE_COUNT);
        restartWorker("worker-2");
        waitUntil("unneeded copies are deleted", () -> countCopies() == 2 * FILE_COUNT);
    }

    @Test
    void theRepairRateLimitsAServingWorkerButNotOneThatCatchesUp() throws IOException {
        cluster.setSetting("storage.repair_rate", "1B");
        cluster.startNodes(3);
        Split split = listSplits().getFirst();
        String workerId = getHolders(split).getFirst();
        flipBit(cluster.listFiles(workerId, "%016x.parquet".formatted(split.fileId()))
                .getFirst());
        assertFails(() -> cluster.readTable("t"), ErrorCode.DATA_CORRUPT, "t/part-0.parquet");

        waitUntil(
                "a repair has begun", () -> !cluster.listFiles(workerId, ".tmp").isEmpty());
        assertThat(getHolders(split)).doesNotContain(workerId);

        cluster.stopNode(workerId);
        restartWorker(workerId);
        assertThat(getHolders(split)).contains(workerId);
    }

    @Test
    void lostCopiesOfAPinnedVersionAreRestored() throws IOException {
        cluster.startNodes(3);
        try (TableSnapshot pinned = cluster.getWriter().pinTables()) {
            changeTable(Action.REPLACE, "t", 1_000);
            for (String workerId : List.of("worker-0", "worker-1", "worker-2")) {
                cluster.stopNode(workerId);
                cluster.eraseDisk(workerId);
                restartWorker(workerId);
            }
            assertThat(cluster.readTable(pinned, "t")).isEqualTo(createRows(0));
        }
    }

    @Test
    void pinnedVersionOutlivesAReplacementOnEveryCoordinator() {
        cluster.startNodes(3);
        CoordinatorStorage reader = cluster.addCoordinator("coordinator-1");
        TableSnapshot pinned = reader.pinTables();

        changeTable(Action.REPLACE, "T", 1_000);

        try (TableSnapshot current = reader.pinTables()) {
            assertThat(cluster.readTable(current, "t")).isEqualTo(createRows(1_000));
        }
        changeTable(Action.ADD, "u", 2_000);
        assertThat(countCopies()).isEqualTo(3 * 2 * FILE_COUNT);
        assertThat(cluster.readTable(pinned, "t")).isEqualTo(createRows(0));
        PlanNode.Scan oldScan = StorageCluster.createScan(pinned, "t", null);
        try (TableSnapshot later = reader.pinTables()) {
            assertThat(later.listSplits(oldScan)).isEqualTo(pinned.listSplits(oldScan));
        }
        pinned.close();
        cluster.changeTable(WRITER, new TableChange(Action.DROP, "u", null));
        waitUntil("unneeded copies are deleted", () -> countCopies() == 2 * FILE_COUNT);
        assertThat(listTableNames(reader)).containsExactly("t");
        assertThat(cluster.listFiles(WRITER, ".parquet")).isEmpty();
    }

    @Test
    void replacedFilesStayUntilADisconnectedCoordinatorReturns() {
        cluster.startNodes(3);
        cluster.addCoordinator("coordinator-1");
        cluster.stopNode("coordinator-1");

        changeTable(Action.REPLACE, "t", 1_000);
        changeTable(Action.REPLACE, "t", 2_000);
        assertThat(countCopies()).isEqualTo(3 * 2 * FILE_COUNT);

        cluster.addCoordinator("coordinator-1");
        waitUntil("unneeded copies are deleted", () -> countCopies() == 2 * FILE_COUNT);
    }

    @Test
    void aRestartedWorkerKeepsReplacedFilesForADisconnectedCoordinator() {
        cluster.setSetting("storage.report_interval", "50ms");
        cluster.startNodes(3);
        cluster.addCoordinator("coordinator-1");
        var coordinatorAddresses = cluster.listCoordinatorAddresses();
        cluster.stopNode("coordinator-1");
        changeTable(Action.REPLACE, "t", 1_000);

        cluster.stopNode("worker-0");
        cluster.startWorker("worker-0", coordinatorAddresses);
        cluster.waitUntilCaughtUp("worker-0");

        assertThat(countCopies()).isEqualTo(2 * 2 * FILE_COUNT);
        cluster.addCoordinator("coordinator-1");
        waitUntil("unneeded copies are deleted", () -> countCopies() == 2 * FILE_COUNT);
    }

    @Test
    void confirmedChangeSurvivesOldDisksAndARepeatedImport() throws IOException {
        cluster.copyDisk(WRITER, "old-coordinator");
        cluster.copyDisk("worker-0", "old-worker");
        cluster.startNodes(3);
        changeTable(Action.REPLACE, "t", 1_000);
        cluster.close();
        cluster.eraseDisk(WRITER);
        cluster.eraseDisk("worker-0");
        cluster.copyDisk("old-coordinator", WRITER);
        cluster.copyDisk("old-worker", "worker-0");

        CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);
        cluster.startWorker("worker-0");
        cluster.startWorker("worker-1");
        assertFails(coordinator::pinTables, ErrorCode.BUSY, "worker-2] do not respond");
        waitUntil(
                "the coordinator has adopted the later catalog of worker-1",
                () -> cluster.readGroupId(WRITER).equals(cluster.readGroupId("worker-1")));
        assertFails(coordinator::pinTables, ErrorCode.BUSY, "[worker-2] do not respond");
        cluster.startWorker("worker-2");
        StorageCluster.waitForLease(coordinator);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(1_000));

        cluster.close();
        cluster.eraseDisk(WRITER);
        cluster.importTables(3, 2);
        cluster.startNodes(3);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(1_000));
    }

    @Test
    void concurrentChangesOnTwoCoordinatorsAllTakeEffect() {
        cluster.startNodes(3);
        CoordinatorStorage other = cluster.addCoordinator("coordinator-1");
        Source source = new Source(writeTable(root.resolve("source"), 0).toString(), false, 0);

        List<CompletableFuture<TableList>> changes = IntStream.range(0, 6)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> cluster.changeTable(
                                "coordinator-" + index % 2, new TableChange(Action.ADD, "u" + index, source)),
                        BlockingTasks::start))
                .toList();

        Futures.whenAllEnd(changes).join();
        assertThat(listTableNames(other))
                .hasSize(7)
                .isEqualTo(listTableNames(cluster.getWriter()))
                .allSatisfy(name -> assertThat(cluster.readTable(name)).isEqualTo(createRows(0)));
    }

    @Test
    void aRecoveryWithoutTheOnlyCurrentVoterDeletesNoFileOfTheLostChange() throws IOException {
        List<String> restoredIds = List.of(WRITER, "worker-0", "worker-1");
        for (String id : restoredIds) {
            cluster.copyDisk(id, "old-" + id);
        }
        cluster.startNodes(3);
        List<Path> earlierFiles = cluster.listFiles("worker-2", ".index");
        changeTable(Action.ADD, "lost", 1_000);
        List<Path> lostFiles = new ArrayList<>(cluster.listFiles("worker-2", ".index"));
        lostFiles.removeAll(earlierFiles);
        cluster.close();
        for (String id : restoredIds) {
            cluster.eraseDisk(id);
            cluster.copyDisk("old-" + id, id);
        }
        CoordinatorStorage coordinator = cluster.startCoordinator(WRITER);
        WORKERS.subList(0, 2).forEach(cluster::startWorker);
        assertFails(coordinator::pinTables, ErrorCode.BUSY, "zaffre cluster recover");

        assertThat(cluster.call(WRITER, CatalogAdministration.RECOVER_CLUSTER, Empty.INSTANCE))
                .isEqualTo(new CatalogAdministration.Recovery(true, restoredIds));

        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
        restartWorker("worker-2");
        cluster.changeTable(WRITER, new TableChange(Action.DROP, "t", null));
        waitUntil("the dropped table is deleted", () -> earlierFiles.stream().noneMatch(Files::exists));
        assertThat(cluster.listFiles("worker-2", ".index")).isNotEmpty().isEqualTo(lostFiles);
    }

    @Test
    void aDiskOfAStartedBackupDoesNotRollBackAStoppedCluster() throws IOException {
        List<String> nodeIds = List.of(WRITER, "worker-0", "worker-1", "worker-2");
        for (String id : nodeIds) {
            cluster.copyDisk(id, "backup/" + id);
        }
        StorageCluster backup = new StorageCluster(root.resolve("backup"));
        Files.createDirectories(backup.getDataDirectory());
        backup.importTables(3, 2);
        cluster.startNodes(3);
        changeTable(Action.ADD, "u", 1_000);
        cluster.close();
        cluster.eraseDisk("worker-2");
        cluster.copyDisk("backup/worker-2", "worker-2");

        cluster.importTables(3, 2);

        cluster.startNodes(3);
        assertThat(cluster.readTable("u")).isEqualTo(createRows(1_000));
    }

    @Test
    void aManifestThatCannotBeDecodedIsNotCommitted() throws IOException {
        cluster.startNodes(3);
        byte[] blob = encodeUndecodableManifest();

        try (WriteTransaction transaction =
                cluster.getWriter().getStatementWriter().createTransaction()) {
            WriteTransaction.Ticket ticket = transaction.createTicket();
            transaction.beginChange(ticket);
            Operation creation = (_, update) -> {
                update.getNewBlobs().put(ContentHash.compute(blob), blob);
                update.putEntry(EntryKind.TABLE, "wide", new TableEntry(1, List.of(ContentHash.compute(blob))));
            };
            assertThatThrownBy(() -> transaction.commitOperations(ticket, creation, Set.of(), _ -> {}))
                    .hasMessageContaining("Nothing was changed");
        }

        assertThat(listTableNames(cluster.getWriter())).containsExactly("t");
    }

    @Test
    void aStoredManifestThatCannotBeDecodedFailsOnlyItsTable() throws IOException {
        storeUndecodableTable("wide");
        cluster.importTables(3, 2);

        cluster.startNodes(3);

        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
        assertFails(() -> cluster.readTable("wide"), ErrorCode.DATA_CORRUPT, "manifest of table wide");
        changeTable(Action.REPLACE, "wide", 1_000);
        assertThat(cluster.readTable("wide")).isEqualTo(createRows(1_000));
    }

    @Test
    void aMissingManifestFailsOnlyItsTableWhoseFilesStayUntilItReturns() throws IOException {
        cluster.setSetting("storage.report_interval", "50ms");
        cluster.copyDisk("worker-0", "old-worker");
        List<Path> lostBlobs = Stream.concat(Stream.of(WRITER), WORKERS.stream())
                .flatMap(id -> cluster.listFiles(id, ".manifest").stream())
                .toList();
        for (Path path : lostBlobs) {
            Files.delete(path);
        }

        cluster.startNodes(3);

        changeTable(Action.ADD, "u", 1_000);
        assertThat(cluster.readTable("u")).isEqualTo(createRows(1_000));
        assertFails(() -> cluster.readTable("t"), ErrorCode.DATA_CORRUPT, "manifest of table t");
        cluster.stopNode("worker-0");
        for (Path path : cluster.listFiles("old-worker", ".manifest")) {
            Files.copy(path, root.resolve("worker-0/tables").resolve(path.getFileName()));
        }
        restartWorker("worker-0");
        waitUntil("the table is loaded", () -> catchThrowable(this::listSplits) == null);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void filesThatEveryWorkerSeesAreImportedOnce() {
        cluster.startNodes(3);
        Path directory = writeTable(root.resolve("shared"), 500);

        TableList list = cluster.changeTable(
                WRITER, new TableChange(Action.ADD, "u", new Source(directory.toString(), true, 2)));

        assertThat(list.tables().getLast().rowCount()).isEqualTo(FILE_COUNT * ROWS_PER_FILE);
        assertThat(cluster.readTable("u")).isEqualTo(createRows(500));
        waitUntil("unneeded copies are deleted", () -> countCopies() == 2 * 2 * FILE_COUNT);
    }

    @Test
    void invalidChangesAreRefusedAndChangeNothing() throws IOException {
        cluster.startNodes(3);
        cluster.addCoordinator("coordinator-1");
        Path bad = Files.createDirectory(root.resolve("bad"));
        Files.writeString(bad.resolve("a.parquet"), "text");
        TableChange replacement = new TableChange(Action.REPLACE, "t", new Source(bad.toString(), false, 0));

        assertFails(() -> changeTable(Action.ADD, "t", 1), ErrorCode.INVALID_REQUEST, "already exists");
        assertFails(() -> changeTable(Action.REPLACE, "u", 1), ErrorCode.INVALID_REQUEST, "does not exist");
        assertFails(() -> cluster.changeTable(WRITER, replacement), ErrorCode.DATA_CORRUPT, "t/a.parquet");

        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    @Test
    void aChangeWithoutAQuorumIsRefusedAndChangesNothing() {
        cluster.startNodes(3);
        cluster.stopNode("worker-1");
        cluster.stopNode("worker-2");

        assertFails(
                () -> cluster.changeTable(WRITER, new TableChange(Action.DROP, "t", null)),
                ErrorCode.BUSY,
                "no quorum");

        cluster.startWorker("worker-1");
        cluster.startWorker("worker-2");
        changeTable(Action.ADD, "u", 1_000);
        assertThat(cluster.readTable("t")).isEqualTo(createRows(0));
    }

    /** Adds a table to the catalog of the stopped cluster, as a release that did not decode its manifest first. */
    private void storeUndecodableTable(String name) throws IOException {
        String blobId = new StorageDirectory(root.resolve(WRITER)).writeBlob(encodeUndecodableManifest());
        cluster.writeTableEntry(name, new TableEntry(1, List.of(blobId)));
    }

    private void restartWorker(String id) {
        cluster.startWorker(id);
        cluster.waitUntilCaughtUp(id);
    }

    private void changeTable(Action action, String name, long firstId) {
        Path directory = writeTable(root.resolve("source-" + firstId), firstId);
        cluster.changeTable(WRITER, new TableChange(action, name, new Source(directory.toString(), false, 0)));
    }

    private List<Split> listSplits() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            PlanNode.Scan scan = StorageCluster.createScan(snapshot, "t", null);
            return snapshot.listSplits(scan);
        }
    }

    private List<String> getHolders(Split split) {
        return cluster.getWriter().getHolders(split.fileId());
    }

    private long countCopies() {
        return WORKERS.stream()
                .map(id -> cluster.listFiles(id, ".parquet"))
                .flatMap(List::stream)
                .count();
    }

    private static List<String> listTableNames(CoordinatorStorage coordinator) {
        try (TableSnapshot snapshot = coordinator.pinTables()) {
            return snapshot.listTables().stream().map(TableSchema::name).toList();
        }
    }

    private static Path writeTable(Path directory, long firstId) {
        for (int index = 0; index < FILE_COUNT; index++) {
            long start = firstId + index * ROWS_PER_FILE;
            DuckDb.writeParquet(
                    directory.resolve("part-" + index + ".parquet"),
                    "SELECT range AS id FROM range(%d, %d)".formatted(start, start + ROWS_PER_FILE));
        }
        return directory;
    }

    private static byte[] encodeUndecodableManifest() throws IOException {
        record OtherRoot(String unknownComponent) {}
        return MetadataCodec.encode(new OtherRoot("value"));
    }

    private static List<List<Long>> createRows(long firstId) {
        return LongStream.range(firstId, firstId + FILE_COUNT * ROWS_PER_FILE)
                .mapToObj(List::of)
                .toList();
    }

    private static void flipBit(Path path) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length / 3] ^= 1;
        Files.write(path, bytes);
    }

    private static void assertFails(ThrowingCallable action, ErrorCode code, String messagePart) {
        assertThatThrownBy(action)
                .hasMessageContaining(messagePart)
                .extracting(failure -> ZaffreException.from(failure).getCode())
                .isEqualTo(code);
    }
}
