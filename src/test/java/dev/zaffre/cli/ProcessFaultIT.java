package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.ProcessCluster;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults that only a real process can have. Without hedging, each loss of a worker ends the query's only attempt. */
class ProcessFaultIT {
    private static final int FILE_COUNT = 24;
    private static final int ROWS_PER_FILE = 100_000;

    @TempDir
    Path root;

    private ProcessCluster cluster;
    private ClusterState state;

    @BeforeEach
    void startCluster() throws Exception {
        for (int index = 0; index < FILE_COUNT; index++) {
            DuckDb.writeParquet(
                    root.resolve("data/t/" + index + ".parquet"),
                    "SELECT range + %d AS x FROM range(%d)".formatted(index, ROWS_PER_FILE));
        }
        cluster = ProcessCluster.startWithoutSimulator(
                root.resolve("data"),
                root.resolve("state"),
                "--workers=3",
                "--replicas=3",
                "--set=node.cpu_count=1",
                "--set=query.hedging=off",
                "--set=storage.compaction_interval=1h");
        state = ClusterState.read(root.resolve("state"));
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.stop();
    }

    @Test
    void aSoleCoordinatorRefusesNoStatementAfterALongPause() throws Exception {
        long pid = state.getNodes(Role.COORDINATOR).getFirst().pid();
        sendSignal("STOP", pid);
        Thread.sleep(Duration.ofSeconds(12));
        sendSignal("CONT", pid);

        assertThat(QueryRows.fetchCount(cluster.getClient(), "SELECT count(x + 1) FROM t"))
                .isEqualTo(FILE_COUNT * ROWS_PER_FILE);
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aQueryInWhoseTasksTwoWorkersHaveCrashedIsNotRetriedAgain() throws Exception {
        List<NodeEntry> workers = state.getNodes(Role.WORKER);
        String endlessSql = "SELECT max(md5(repeat(CAST(x AS VARCHAR), 100000))) FROM t";
        try (Query query = cluster.getClient().submit(QueryRequest.of(endlessSql))) {
            for (NodeEntry worker : workers.subList(0, 2)) {
                sendSignal("SEGV", waitForRunningExecutionThread(worker));
                ProcessHandle.of(worker.pid())
                        .ifPresent(process -> process.onExit().join());
                // The first worker is not restarted until its crash is known.
                if (worker.equals(workers.getFirst())) {
                    Path log =
                            Path.of(state.getNodes(Role.COORDINATOR).getFirst().logFile());
                    Polling.waitUntil(
                            "the crash is reported", () -> readFile(log).contains("has crashed in attempt"));
                }
                cluster.restartNode(worker);
                assertThat(Path.of(worker.directory(), "last-crash.log")).exists();
            }
            sendSignal("KILL", waitForRunningExecutionThread(workers.getLast()));

            assertThatThrownBy(() -> QueryRows.appendPage(query, new ArrayList<>(), 1))
                    .hasMessageContaining("worker-0 and worker-1 have crashed in tasks of this query");
        }
        assertThat(QueryRows.fetchCount(cluster.getClient(), "SELECT count(x + 1) FROM t"))
                .isEqualTo(FILE_COUNT * ROWS_PER_FILE);
    }

    /** Between two tasks, the thread still has the name of an earlier attempt, so this waits until it has computed for a while. */
    private static long waitForRunningExecutionThread(NodeEntry worker) throws IOException {
        Path thread = findExecutionThread(worker);
        long startTicks = readUserTicks(thread);
        Polling.waitUntil(worker.id() + " runs a task", () -> readUserTicks(thread) > startTicks + 100);
        return Long.parseLong(thread.getFileName().toString());
    }

    private static Path findExecutionThread(NodeEntry worker) throws IOException {
        return MoreFiles.listFiles(Path.of("/proc/" + worker.pid() + "/task")).stream()
                .filter(thread -> readStatus(thread).contains("(execution-0"))
                .findFirst()
                .orElseThrow();
    }

    private static long readUserTicks(Path thread) {
        String status = readStatus(thread);
        return Long.parseLong(Splitter.on(' ')
                .splitToList(status.substring(status.indexOf(')')))
                .get(12));
    }

    private static String readStatus(Path thread) {
        return readFile(thread.resolve("stat"));
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException _) {
            // A thread may have ended since its listing.
            return "";
        }
    }

    /** Linux delivers a signal for the id of a running thread to that thread. */
    private static void sendSignal(String name, long id) throws Exception {
        ZaffreCommand.runProgram(List.of("kill", "-" + name, Long.toString(id)), Map.of())
                .assertSuccess();
    }
}
