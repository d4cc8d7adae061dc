package dev.zaffre.coordinator.write;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.SmallDisk;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rack a has the three workers of a {@link WriteCluster}. Rewrites, drains and repairs keep each row in rack b too. */
@Tag("slow")
final class RackRewriteTest {
    private static final String CREATION =
            "CREATE TABLE t WITH (distribute_by = 'range(id)', file_rows = 1000) AS SELECT id, 0 AS batch FROM generate_series(1, 5000) s(id)";
    private static final String ALTERATION =
            "ALTER TABLE t SET (distribute_by = '', cluster_by = 'id', file_rows = 100000)";
    private static final String RENAMING = "ALTER TABLE t RENAME COLUMN batch TO other";
    private static final String DELETION = "DELETE FROM t WHERE id = 7";
    private static final String UPDATE = "UPDATE t SET id = -id WHERE id = 7";
    private static final String MERGE =
            "MERGE INTO t USING (SELECT 7 AS id) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET id = -7";

    @TempDir
    Path root;

    private final Map<String, Worker> secondRack = new HashMap<>();
    private WriteCluster cluster;
    private SmallDisk disk;
    private String diskTimeout = "10s";

    @AfterEach
    void stopCluster() throws IOException {
        secondRack.values().forEach(Worker::close);
        cluster.close();
        if (disk != null) {
            disk.close();
        }
    }

    @Test
    void nothingMovesRowsOutOfAFullRack() throws IOException, SQLException {
        startCluster();
        startOnSmallDisk("worker-3");
        startInSecondRack("worker-4");
        cluster.fetchRows(CREATION);
        cluster.fetchRows(
                "CREATE TABLE u WITH (distribute_by = 'range(id)', file_rows = 1000) AS SELECT id FROM t LIMIT 0");
        disk.fillSpace(1 << 20);

        assertThat(listFileIds("t", "worker-4")).isNotEmpty();
        assertThatThrownBy(() -> drainWorker("worker-4")).hasMessageContaining("space");

        disk.releaseSpace();
        waitUntil("the drain succeeds", () -> tryDrainWorker("worker-4"));
        disk.fillSpace(1 << 20);
        waitUntil(
                "the replaced files are deleted",
                () -> listFileIds("t", "worker-3").size() == cluster.countFiles("t"));
        Set<Long> fileIds = listFileIds("t", "worker-3");
        for (String sql : List.of(ALTERATION, RENAMING, "DELETE FROM t WHERE id = 7", "UPDATE t SET batch = 1")) {
            QueryRows.assertFailure(ErrorCode.DISK_FULL, () -> cluster.fetchRows(sql));
        }
        // The background visits t in the same round as u, or earlier.
        cluster.fetchRows("INSERT INTO t SELECT 6 * id, 1 FROM generate_series(1, 800) s(id)");
        Set<Long> tailIds;
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "BEGIN; INSERT INTO u SELECT id FROM generate_series(1, 800) s(id)");
            tailIds = listFileIds("u", "worker-0", "worker-1", "worker-2");
            SqlSessions.execute(session, "COMMIT");
        }
        waitUntil(
                "the tail of u is distributed",
                () -> !listFileIds("u", "worker-0", "worker-1", "worker-2").containsAll(tailIds));
        drainWorker("worker-0");

        assertThat(listFileIds("t", "worker-3")).isEqualTo(fileIds);
        List.of("worker-1", "worker-2").forEach(cluster.nodes::stopNode);
        assertThat(cluster.fetchRows("SELECT count(*) FROM t WHERE batch = 0")).containsExactly("[5000]");
    }

    @Test
    void aDiskThatHasFilledSinceItsLastProbeIsReportedAsFull() throws IOException {
        startCluster();
        diskTimeout = "1h";
        startOnSmallDisk("worker-3");
        cluster.fetchRows(CREATION);
        disk.fillSpace(1 << 20);

        QueryRows.assertFailure(ErrorCode.DISK_FULL, () -> cluster.fetchRows("DELETE FROM t WHERE id = 7"));
    }

    @Test
    @ExpectedToFail("The full rack cannot keep the input files in place of the rewritten ones")
    void oneFullDiskFailsNoRowChange() throws IOException {
        startCluster();
        startOnSmallDisk("worker-3");
        cluster.fetchRows(CREATION);
        disk.fillSpace(1 << 20);

        assertThat(cluster.fetchRows("DELETE FROM t WHERE id = 7")).containsExactly("[1]");
    }

    @Test
    void noRewriteLeavesRowsInOneRackWhileTheSecondRackIsAbsent() throws IOException {
        startCluster();
        startInSecondRack("worker-3");
        cluster.fetchRows(CREATION);
        List<String> storedRows = cluster.fetchRows("SELECT * FROM t ORDER BY id");
        secondRack.remove("worker-3").close();

        for (String sql : List.of(ALTERATION, RENAMING, DELETION, UPDATE, MERGE)) {
            QueryRows.assertFailure(ErrorCode.DATA_UNAVAILABLE, () -> cluster.fetchRows(sql));
        }

        assertThat(cluster.fetchRows("SELECT * FROM t ORDER BY id")).isEqualTo(storedRows);
        drainWorker("worker-3");
        cluster.fetchRows(DELETION);
        cluster.fetchRows(ALTERATION);
        assertThat(cluster.fetchRows("SELECT count(*) FROM t")).containsExactly("[4999]");
    }

    @ParameterizedTest
    @ValueSource(strings = {ALTERATION, RENAMING, DELETION, UPDATE, MERGE})
    void aRewriteWaitsForARestartOfTheSecondRackWithoutDelayingInserts(String sql) throws IOException {
        startCluster();
        startInSecondRack("worker-3");
        cluster.fetchRows(CREATION);
        secondRack.remove("worker-3").close();
        Set<Long> inputIds = listFileIds("t", "worker-0", "worker-1", "worker-2");

        try (Query rewrite = cluster.client.submit(QueryRequest.of(sql))) {
            waitUntil(
                    "an output is written",
                    () -> !inputIds.containsAll(listFileIds("t", "worker-0", "worker-1", "worker-2")));
            cluster.fetchRows("INSERT INTO t VALUES (0, 1)");
            startInSecondRack("worker-3");
            QueryRows.appendRemainingPages(rewrite, new ArrayList<>());
        }

        assertThat(cluster.fetchRows("SELECT count(*) FROM t"))
                .containsExactly(sql.equals(DELETION) ? "[5000]" : "[5001]");
    }

    @Test
    void aCommitWaitsForARestartOfTheSecondRackWithoutDelayingInserts() throws IOException, SQLException {
        startCluster();
        startInSecondRack("worker-3");
        cluster.fetchRows(CREATION);

        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "BEGIN; " + UPDATE);
            secondRack.remove("worker-3").close();
            int copyCount = countCopiesInFirstRack();
            FutureTask<Boolean> commit = new FutureTask<>(() -> {
                SqlSessions.execute(session, "COMMIT");
                return true;
            });
            Thread.ofVirtual().start(commit);
            waitUntil("the commit has copied an output", () -> countCopiesInFirstRack() > copyCount);
            cluster.fetchRows("INSERT INTO t VALUES (0, 1)");
            startInSecondRack("worker-3");

            assertThat(commit).succeedsWithin(Duration.ofMinutes(1));
        }

        assertThat(cluster.fetchRows("SELECT count(*), min(id) FROM t")).containsExactly("[5001,-7]");
    }

    @Test
    void aMergeWithFilesOfOneRackIsCopiedToTheSecondBeforeItsCommit() throws IOException {
        startCluster();
        startInSecondRack("worker-3");
        cluster.fetchRows(CREATION);
        secondRack.remove("worker-3").close();
        for (int id = 1; id <= 3; id++) {
            cluster.fetchRows("INSERT INTO t VALUES (" + id + ", 1)");
        }
        startInSecondRack("worker-3", /* repairRate= */ "1B");

        cluster.fetchRows(ALTERATION);

        WriteCluster.WORKER_IDS.forEach(cluster.nodes::stopNode);
        assertThat(cluster.fetchRows("SELECT count(*) FROM t WHERE batch = 0")).containsExactly("[5000]");
    }

    @Test
    void theFilesOfBucketsGetASecondRackAlthoughOneOfItsWorkersStaysAbsent() throws IOException {
        startCluster();
        List.of("worker-3", "worker-4").forEach(this::startInSecondRack);
        cluster.fetchRows("CREATE TABLE t (id bigint) WITH (distribute_by = 'hash(id)', file_rows = 1000)");
        List.of("worker-3", "worker-4").forEach(id -> secondRack.remove(id).close());
        cluster.fetchRows("INSERT INTO t SELECT * FROM generate_series(1, 20000)");
        // The other two workers of rack a keep the catalog's quorum.
        cluster.nodes.stopNode("worker-2");

        startInSecondRack("worker-3");

        waitUntil(
                "the second rack has every file",
                () -> listFileIds("t", "worker-3").size() == cluster.countFiles("t"));
    }

    @Test
    void aLayoutChangeMergesFilesWhoseFirstWorkerIsLost() throws IOException {
        startCluster();
        cluster.fetchRows(CREATION.replace("5000", "20000"));
        cluster.nodes.stopNode("worker-0");

        cluster.fetchRows(ALTERATION);

        assertThat(cluster.fetchRows("SELECT count(*), sum(id)::bigint FROM t")).containsExactly("[20000,200010000]");
        assertThat(cluster.countFiles("t")).isLessThanOrEqualTo(4);
    }

    private int countCopiesInFirstRack() {
        return WriteCluster.WORKER_IDS.stream()
                .mapToInt(id -> listFileIds("t", id).size())
                .sum();
    }

    private void startCluster() throws IOException {
        cluster = new WriteCluster(root, Map.of("node.rack", "a", "storage.restore_delay", "1h"));
    }

    private void startOnSmallDisk(String workerId) throws IOException {
        disk = new SmallDisk(root.resolve("mount"), "size=64m");
        Files.createSymbolicLink(
                cluster.nodes.getDirectory(workerId).resolve("tables"),
                Files.createDirectory(disk.getPath().resolve("tables")));
        startInSecondRack(workerId);
    }

    private void startInSecondRack(String workerId) {
        startInSecondRack(workerId, "8MB");
    }

    private void startInSecondRack(String workerId, String repairRate) {
        Worker worker = new Worker(new NodeOptions(
                workerId,
                cluster.nodes.getDirectory(workerId),
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                null,
                List.of(cluster.nodes.getNode(TestCluster.COORDINATOR).getRpcAddress()),
                new Configuration(Map.of(
                        "node.rack",
                        "b",
                        "node.cpu_count",
                        "2",
                        "node.memory",
                        "2GB",
                        "storage.report_interval",
                        "200ms",
                        "storage.disk_timeout",
                        diskTimeout,
                        "storage.repair_rate",
                        repairRate))));
        secondRack.put(workerId, worker);
        waitUntil(workerId + " is active", () -> isActive(workerId));
    }

    private boolean isActive(String workerId) {
        try {
            return cluster.fetchRows("SELECT lower(state) FROM system.nodes WHERE node_id = '" + workerId + "'")
                    .contains("[\"active\"]");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void drainWorker(String workerId) {
        cluster.startCommand(WorkerAdministration.DRAIN_WORKER, new WorkerChange(workerId))
                .join();
    }

    /** A worker reports its free space only every few seconds. */
    private boolean tryDrainWorker(String workerId) {
        return cluster.startCommand(WorkerAdministration.DRAIN_WORKER, new WorkerChange(workerId))
                .handle((_, failure) -> failure == null)
                .join();
    }

    private Set<Long> listFileIds(String tableName, String... workerIds) {
        return cluster.listCopies(tableName, List.of(workerIds)).stream()
                .map(copy -> copy.file().id())
                .collect(Collectors.toSet());
    }
}
