package dev.zaffre.table.transaction;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.DiskOperations;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.ClientProbe;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients, workers and racks disappear around a table change. */
@Tag("slow")
class CommitSafetyTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    Path root;

    private StorageCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.setSetting("storage.report_interval", "50ms");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aChangeWhoseClientHasEndedDoesNotRemoveLaterRows() {
        cluster.startNodes(1);
        addTable("t", writeSource(1, 1));
        try (Transport client = TestNodes.startTransport("client")) {
            var probe = new CompletableFuture<Response<Empty>>();
            var _ = runUntilProbe(
                    client, probe, TableAdministration.APPEND_ROWS, new Append("t", writeSource(2, 1), "true", null));
        }

        cluster.call(WRITER, TableAdministration.APPEND_ROWS, new Append("t", writeSource(3, 1), null, null));

        waitUntil("the file of the aborted change is deleted", () -> countCopies("worker-0") == 2);
        assertThat(cluster.readTable("t")).hasToString("[[1], [3]]");
    }

    @Test
    void aResponseFromBeforeAConflictingCommitDoesNotPermitARetry() {
        cluster.startNodes(1);
        addTable("t", writeSource(1, 1));
        Source corrected = writeSource(3, 1);
        try (Transport client = TestNodes.startTransport("client")) {
            var probe = new CompletableFuture<Response<Empty>>();
            var change = runUntilProbe(
                    client,
                    probe,
                    TableAdministration.CHANGE_TABLE,
                    new TableChange(Action.REPLACE, "t", writeSource(2, 1)));
            cluster.changeTable(WRITER, new TableChange(Action.REPLACE, "t", corrected));
            probe.complete(Response.of(Empty.INSTANCE));

            assertThatThrownBy(change::join).hasMessageContaining("client");
        }
        waitUntil("the unused files are deleted", () -> countCopies("worker-0") == 1);
        assertThat(cluster.readTable("t")).hasToString("[[3]]");
    }

    @Test
    void theTablesAreNotListedWhileAChangeIsUndecided() {
        cluster.startNodes(2);
        waitForVoterCount(3);
        addTable("t", writeSource(1, 1));
        try (Transport client = TestNodes.startTransport("client")) {
            var probe = new CompletableFuture<Response<Empty>>();
            var change = runUntilProbe(
                    client, probe, TableAdministration.CHANGE_TABLE, new TableChange(Action.DROP, "t", null));
            StorageCluster.listWorkerIds(2).forEach(cluster::stopNode);
            probe.complete(Response.of(Empty.INSTANCE));
            assertThatThrownBy(change::join).hasMessageContaining("may take effect");

            var listing = client.connect(cluster.getWriterAddress())
                    .call(TableAdministration.LIST_TABLES, Empty.INSTANCE, TIMEOUT);

            assertThat(listing).failsWithin(Duration.ofMillis(500));
            StorageCluster.listWorkerIds(2).forEach(cluster::startWorker);
            assertThat(listing).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void anotherCoordinatorDoesNotListTheTablesWhileAChangeIsUndecided() {
        cluster.startNodes(3);
        waitForVoterCount(4);
        addTable("t", writeSource(1, 1));
        cluster.addCoordinator("coordinator-1");
        try (Transport client = TestNodes.startTransport("client")) {
            var probe = new CompletableFuture<Response<Empty>>();
            var _ = runUntilProbe(
                    client, probe, TableAdministration.CHANGE_TABLE, new TableChange(Action.DROP, "t", null));
            StorageCluster.listWorkerIds(3).forEach(cluster::stopNode);
            probe.complete(Response.of(Empty.INSTANCE));

            for (NodeAddress address : cluster.listCoordinatorAddresses()) {
                if (!address.equals(cluster.getWriterAddress())) {
                    assertThat(client.connect(address).call(TableAdministration.LIST_TABLES, Empty.INSTANCE, TIMEOUT))
                            .failsWithin(Duration.ofMillis(500));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitWaitsForTheLeaseOfALostCoordinator(boolean isDrop) {
        cluster.startNodes(3);
        waitForVoterCount(4);
        addTable("t", writeSource(1, 1));
        try (Transport client = TestNodes.startTransport("client")) {
            CoordinatorStorage lost = cluster.addCoordinator("coordinator-1");
            var probe = new CompletableFuture<Response<Empty>>();
            var change = isDrop
                    ? runUntilProbe(
                            client, probe, TableAdministration.CHANGE_TABLE, new TableChange(Action.DROP, "t", null))
                    : runUntilProbe(
                            client,
                            probe,
                            TableAdministration.APPEND_ROWS,
                            new Append("t", writeSource(2, 1), null, null));
            cluster.stopNode("coordinator-1");

            probe.complete(Response.of(Empty.INSTANCE));

            assertThat(change).succeedsWithin(TIMEOUT);
            assertThat(lost.hasLease()).isFalse();
        }
    }

    @Test
    void theFirstChangeKnowsAnAbsentWorker() {
        cluster.startNodes(2);
        waitForVoterCount(3);
        cluster.stopNode("worker-1");
        Source source = writeSource(1, 0);

        assertThatThrownBy(() -> addTable("t", source)).hasMessageContaining("Cannot store 2 replicas");
        assertThatThrownBy(() -> addTable("t", new Source(source.directory(), true, 1)))
                .hasMessageContaining("absent workers [worker-1]");
    }

    @Test
    void aWorkerThatJoinedAfterTheLastChangeIsKnownToALaterCoordinator() {
        cluster.startNodes(4);
        waitForVoterCount(5);
        Source source = writeSource(1, 0);
        addTable("t", source);
        cluster.startWorker("worker-4");
        cluster.waitUntilCaughtUp("worker-4");
        cluster.stopNode("worker-4");
        cluster.addCoordinator("coordinator-1");
        TableChange change = new TableChange(Action.ADD, "u", new Source(source.directory(), true, 0));

        assertThatThrownBy(() -> cluster.changeTable("coordinator-1", change))
                .hasMessageContaining("absent workers [worker-4]");
    }

    @Test
    void aTableIsNotCommittedToAWorkerThatWasStoppedAndDrained() {
        cluster.startNodes(3);
        waitForVoterCount(4);
        try (Transport client = TestNodes.startTransport("client")) {
            var probe = new CompletableFuture<Response<Empty>>();
            var change = runUntilProbe(
                    client,
                    probe,
                    TableAdministration.CHANGE_TABLE,
                    new TableChange(Action.ADD, "t", writeSource(1, 1)));
            String holderId = findHolderId();
            cluster.stopNode(holderId);
            cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange(holderId));
            probe.complete(Response.of(Empty.INSTANCE));

            assertThatThrownBy(change::join).hasMessageContaining("No live worker has a copy of t/a.parquet");
        }
        assertThat(cluster.call(WRITER, TableAdministration.LIST_TABLES, Empty.INSTANCE)
                        .tables())
                .isEmpty();
    }

    @Test
    void aFileThatWasStoredInOneRackGetsASecondRackOnceItIsConnected() {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(2);
        addTable("t", writeSource(1, 2));

        cluster.setSetting("node.rack", "b");
        cluster.startWorker("worker-2");

        waitUntil(
                "each rack has one copy",
                () -> countCopies("worker-2") == 1 && countCopies("worker-0", "worker-1") == 1);
        assertThat(cluster.readTable("t")).hasToString("[[1]]");
    }

    @Test
    void theChangesOfACoordinatorWithAStalledDiskFailUntilItRecovers() throws IOException {
        cluster.setSetting("storage.disk_timeout", "3s");
        cluster.startCoordinator(WRITER);
        cluster.setSetting("storage.disk_timeout", "10s");
        cluster.startWorker("worker-0");
        cluster.initializeCluster();
        TableChange change = new TableChange(Action.ADD, "t", writeSource(1, 1));
        Path tables = cluster.getNodeDirectory(WRITER).resolve("tables");

        try (Transport client = TestNodes.startTransport("client")) {
            CompletableFuture<?> pending =
                    runUntilProbe(client, new CompletableFuture<>(), TableAdministration.CHANGE_TABLE, change);
            DiskOperations.READS.trackCall(tables, () -> {
                assertThatThrownBy(pending::join).hasMessageContainingAll("may take effect", "has stalled");
                return assertThatThrownBy(() -> cluster.changeTable(WRITER, change))
                        .hasMessageContaining("has stalled")
                        .hasMessageNotContaining("may take effect");
            });
        }

        waitUntil("the disk has recovered", () -> !cluster.getWriter().hasOwnDiskStalled());
        cluster.changeTable(WRITER, change);
    }

    @Test
    void aRackRepairThatWaitsForItsRateDoesNotDelayADrain() {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(2);
        addTable("t", writeSource(1, 2));
        cluster.startWorker("worker-2");
        cluster.setSetting("node.rack", "b");
        cluster.setSetting("storage.repair_rate", "1B");
        cluster.startWorker("worker-3");
        waitForVoterCount(5);

        waitUntil(
                "the drain has ended",
                () -> cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-2"))
                                .queryCount()
                        == 0);

        assertThat(countCopies("worker-3")).isZero();
    }

    @Test
    void theCopiesToASecondRackAreLimitedByTheRepairRate() throws IOException {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(2);
        addTable("t", writeSource(1, 2));
        Duration minimumDuration = Duration.ofSeconds(25);
        long fileSize = Files.size(cluster.listFiles("worker-0", ".parquet").getFirst());
        cluster.setSetting("node.rack", "b");
        cluster.setSetting("storage.repair_rate", fileSize / minimumDuration.toSeconds() + "B");
        long startNanos = System.nanoTime();

        cluster.startWorker("worker-2");

        waitUntil("the second rack has a copy", () -> countCopies("worker-2") == 1);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(minimumDuration);
    }

    @Test
    void aSecondRackIsSentOnlyTheFilesThatItHasSpaceFor() {
        cluster.setSetting("node.rack", "a");
        cluster.startNodes(2);
        for (int id = 0; id < 4; id++) {
            addTable("t" + id, writeSource(id, 2));
        }
        cluster.setSetting("node.rack", "b");
        CompletableFuture<Integer> copyCount = new CompletableFuture<>();

        try (Transport _ = cluster.startCountingWorker("worker-2", 24 << 10, copyCount)) {
            assertThat(copyCount).succeedsWithin(TIMEOUT).isEqualTo(1);
        }
    }

    @Test
    void aStoppedWorkerIsNotDrainedWhileAnAssignedWorkerHasLostTheOnlyCopy() throws IOException {
        cluster.startNodes(3);
        addTable("t", writeSource(2, 1));
        String holderId = findHolderId();
        cluster.startWorker("worker-3");
        waitForVoterCount(5);
        cluster.stopNode(holderId);
        cluster.eraseDisk(holderId);
        cluster.startWorker(holderId);
        List.of(holderId, "worker-3").forEach(cluster::waitUntilCaughtUp);
        cluster.stopNode("worker-3");

        assertThatThrownBy(() -> cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-3")))
                .hasMessageContaining("no live worker has a copy");
    }

    @Test
    void anAbsentWorkerDoesNotLowerTheDefaultReplicaCount() {
        cluster.startNodes(3);
        waitForVoterCount(4);
        addTable("t", writeSource(1, 3));
        cluster.stopNode("worker-2");

        assertThatThrownBy(() -> cluster.changeTable(WRITER, new TableChange(Action.REPLACE, "t", writeSource(2, 0))))
                .hasMessageContaining("Cannot store 3 replicas");
    }

    @Test
    void aStoppedWorkerThatMayBeASubstituteWithTheLastCopyIsNotDrained() {
        cluster.startNodes(3);
        addTable("t", writeSource(1, 1));
        cluster.startWorker("worker-3");
        waitForVoterCount(5);
        cluster.waitUntilCaughtUp("worker-3");
        cluster.stopNode(findHolderId());
        cluster.stopNode("worker-3");

        assertThatThrownBy(() -> cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-3")))
                .hasMessageContaining("no live worker has a copy of t/a.parquet");
    }

    @Test
    void aSubstituteIsDrainedOnlyWhenTheAssignedWorkersHaveTheirCopies() throws IOException {
        cluster.setSetting("storage.restore_delay", "0");
        cluster.startNodes(3);
        waitForVoterCount(4);
        addTable("t", writeSource(1, 2));
        String assignedId = findHolderId();
        String substituteId = StorageCluster.listWorkerIds(3).stream()
                .filter(id -> countCopies(id) == 0)
                .findFirst()
                .orElseThrow();
        cluster.stopNode(assignedId);
        cluster.eraseDisk(assignedId);
        waitUntil("the substitute has a copy", () -> listHolderIds().contains(substituteId));
        WorkerChange drain = new WorkerChange(substituteId);

        try (var _ = cluster.startFullWorker(assignedId)) {
            assertThatThrownBy(() -> cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, drain))
                    .hasMessageContaining("No space left");
        }

        cluster.startWorker(assignedId);
        cluster.waitUntilCaughtUp(assignedId);
        cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, drain);
        cluster.stopNode(substituteId);
        waitUntil("both assigned workers have a copy", () -> listHolderIds().size() == 2);
    }

    @Test
    void aDrainEndsAlthoughEachAppendAssignsFilesToItsWorker() {
        cluster.startNodes(3);
        Source source = writeSourceFiles(3);
        addTable("t", source);
        AtomicInteger appendCount = new AtomicInteger();
        try (Transport client = TestNodes.startTransport("client")) {
            appendBeforeEachCommit(client, source, appendCount);
            client.connect(cluster.getWriterAddress())
                    .call(WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-2"), TIMEOUT)
                    .join();
        }
        assertThat(appendCount).hasValueLessThan(10);
        cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-2"));
        cluster.stopNode("worker-2");

        assertThat(cluster.readTable("t")).hasSize(3 * (1 + appendCount.get()));
    }

    @Test
    void aDrainEndsAlthoughAnAppendPrecedesEachOfItsCommits() {
        cluster.startNodes(3);
        Source source = writeSource(1, 1);
        addTable("t", source);
        AtomicInteger appendCount = new AtomicInteger();
        try (Transport client = TestNodes.startTransport("client")) {
            appendBeforeEachCommit(client, source, appendCount);
            String holderId = findHolderId();
            client.connect(cluster.getWriterAddress())
                    .call(WorkerAdministration.DRAIN_WORKER, new WorkerChange(holderId), TIMEOUT)
                    .join();
            // As the command does, because the last append may have given the worker a file.
            cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange(holderId));
            cluster.stopNode(holderId);
        }

        assertThat(appendCount).hasValueLessThan(10);
        assertThat(cluster.readTable("t")).hasSize(1 + appendCount.get());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdditionOfAWorkerEndsAlthoughAnAppendPrecedesEachOfItsCommits(boolean wasDrained) {
        int fileCount = 7;
        cluster.startNodes(2);
        Source source = writeSourceFiles(fileCount);
        addTable("t", source);
        cluster.startWorker("worker-2");
        cluster.waitUntilCaughtUp("worker-2");
        if (wasDrained) {
            cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-2"));
        }
        AtomicInteger appendCount = new AtomicInteger();
        try (Transport client = TestNodes.startTransport("client")) {
            appendBeforeEachCommit(client, source, appendCount);
            assertThat(client.connect(cluster.getWriterAddress())
                            .call(WorkerAdministration.ADD_WORKER, new WorkerChange("worker-2"), TIMEOUT)
                            .join()
                            .fileCount())
                    .isGreaterThanOrEqualTo(fileCount / 3);
        }

        assertThat(appendCount).hasValueLessThan(10);
        assertThat(cluster.readTable("t")).hasSize(fileCount * (1 + appendCount.get()));
    }

    @Test
    void aDrainBesideAnAppendIsRefusedAfterAConcurrentDrain() {
        cluster.startNodes(3);
        addTable("t", writeSource(1, 2));
        String holderId = findHolderId();
        String otherId = holderId.equals("worker-0") ? "worker-1" : "worker-0";
        Append append = new Append("t", writeSource(2, 2), null, null);
        AtomicInteger probeCount = new AtomicInteger();
        try (Transport client = TestNodes.startTransport("client")) {
            new BlockingHandlers(client, Thread::startVirtualThread).register(ClientProbe.PROBE_CLIENT, (_, _) -> {
                switch (probeCount.incrementAndGet()) {
                    case 1 -> cluster.call(WRITER, TableAdministration.APPEND_ROWS, append);
                    case 2 -> cluster.call(WRITER, WorkerAdministration.DRAIN_WORKER, new WorkerChange(otherId));
                    default -> {}
                }
                return Empty.INSTANCE;
            });

            assertThatThrownBy(() -> client.connect(cluster.getWriterAddress())
                            .call(WorkerAdministration.DRAIN_WORKER, new WorkerChange(holderId), TIMEOUT)
                            .join())
                    .hasMessageContaining("needs 2 replicas");
        }

        cluster.call(WRITER, TableAdministration.APPEND_ROWS, new Append("t", writeSource(3, 2), null, null));
        assertThat(cluster.readTable("t")).hasSize(3);
    }

    @Test
    void anAddedWorkerGetsItsShareOfFilesThatWereRewrittenMeanwhile() {
        cluster.startNodes(2);
        Path directory = root.resolve("source");
        for (int index = 0; index < 6; index++) {
            DuckDb.writeParquet(directory.resolve(index + ".parquet"), "SELECT range AS id FROM range(2)");
        }
        addTable("t", new Source(directory.toString(), false, 1));
        cluster.startWorker("worker-2");
        cluster.waitUntilCaughtUp("worker-2");
        AtomicInteger probeCount = new AtomicInteger();
        try (Transport client = TestNodes.startTransport("client")) {
            new BlockingHandlers(client, Thread::startVirtualThread).register(ClientProbe.PROBE_CLIENT, (_, _) -> {
                if (probeCount.incrementAndGet() == 1) {
                    cluster.call(
                            WRITER, TableAdministration.DELETE_ROWS, new TableAdministration.Deletion("t", "id = 0"));
                }
                return Empty.INSTANCE;
            });

            assertThat(client.connect(cluster.getWriterAddress())
                            .call(WorkerAdministration.ADD_WORKER, new WorkerChange("worker-2"), TIMEOUT)
                            .join()
                            .fileCount())
                    .isEqualTo(2);
        }

        assertThat(cluster.readTable("t")).hasSize(6);
    }

    /** Appends {@code source} before each of the first nine probes of {@code client} is answered. */
    private void appendBeforeEachCommit(Transport client, Source source, AtomicInteger appendCount) {
        client.registerHandler(
                ClientProbe.PROBE_CLIENT,
                (_, _, _) -> CompletableFuture.supplyAsync(
                        () -> {
                            if (appendCount.incrementAndGet() < 10) {
                                cluster.call(
                                        WRITER,
                                        TableAdministration.APPEND_ROWS,
                                        new Append("t", source, null, appendCount.toString()));
                            }
                            return Response.of(Empty.INSTANCE);
                        },
                        Thread::startVirtualThread));
    }

    private List<String> listHolderIds() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            Split split = snapshot.listAllSplits(StorageCluster.createScan(snapshot, "t", null))
                    .getFirst();
            return cluster.getWriter().getHolders(split.fileId());
        }
    }

    private String findHolderId() {
        return StorageCluster.listWorkerIds(3).stream()
                .filter(id -> countCopies(id) == 1)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the pending call once its first probe waits for {@code firstResponse}. A second probe finds the client gone. */
    private <H> CompletableFuture<?> runUntilProbe(
            Transport client, CompletableFuture<Response<Empty>> firstResponse, RequestType<H, ?> type, H request) {
        CompletableFuture<Boolean> probed = new CompletableFuture<>();
        client.registerHandler(ClientProbe.PROBE_CLIENT, (connection, _, _) -> {
            if (!probed.complete(true)) {
                connection.close("the client has ended");
                return new CompletableFuture<>();
            }
            return firstResponse;
        });
        CompletableFuture<?> call = client.connect(cluster.getWriterAddress()).call(type, request, TIMEOUT);
        waitUntil("the change is about to commit", () -> probed.isDone() || call.isDone());
        return call;
    }

    private void waitForVoterCount(int voterCount) {
        waitUntil(
                "every voter has the group",
                () -> Stream.concat(Stream.of(WRITER), StorageCluster.listWorkerIds(voterCount - 1).stream())
                        .allMatch(id -> listVoterIds(id).size() == voterCount));
    }

    private List<String> listVoterIds(String nodeId) {
        var stored = new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(nodeId))).readGroup();
        return stored == null ? List.of() : stored.group().listVoterIds();
    }

    private Source writeSource(int id, int replicaCount) {
        Path directory = root.resolve("source-" + id);
        DuckDb.writeParquet(directory.resolve("a.parquet"), "SELECT " + id + " AS id");
        return new Source(directory.toString(), false, replicaCount);
    }

    /** Returns a source with one replica, whose {@code fileCount} files have one row each. */
    private Source writeSourceFiles(int fileCount) {
        Source source = writeSource(1, 1);
        for (int index = 1; index < fileCount; index++) {
            DuckDb.writeParquet(Path.of(source.directory(), index + ".parquet"), "SELECT 1 AS id");
        }
        return source;
    }

    private void addTable(String name, Source source) {
        cluster.changeTable(WRITER, new TableChange(Action.ADD, name, source));
    }

    private int countCopies(String... workerIds) {
        return Stream.of(workerIds)
                .mapToInt(id -> cluster.listFiles(id, ".index").size())
                .sum();
    }
}
