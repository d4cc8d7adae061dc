package dev.zaffre.cli.cluster;

import static dev.zaffre.cli.cluster.VersionCheckingLoad.FACT_ROW_COUNT;
import static dev.zaffre.cli.cluster.VersionCheckingLoad.queryVersions;
import static dev.zaffre.cli.cluster.VersionCheckingLoad.writeDimension;
import static dev.zaffre.cli.cluster.VersionCheckingLoad.writeFact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.cli.cluster.VersionCheckingLoad.Versions;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the tables, the workers and the disks of one cluster of processes while queries run. */
class ClusterChangeIT {
    private static final Versions REPLACED = new Versions(2, 2);

    @TempDir
    Path root;

    @AfterEach
    void stopCluster() throws Exception {
        run("cluster", "stop");
    }

    @Test
    void noChangeLosesAQueryOrAConfirmedTable() throws Exception {
        writeFact(root.resolve("data/fact"), 1);
        writeDimension(root.resolve("data/dimension"), 1);
        run(
                        "cluster",
                        "start",
                        "--data",
                        root.resolve("data"),
                        "--port=0",
                        "--coordinators=2",
                        "--set=node.warm_up=0",
                        "--set=spool.memory_limit=2MB",
                        "--set=spool.disk_limit=2MB",
                        // With more spill space, a coordinator takes an export's rows and releases its workers.
                        "--set=execution.spill_limit=2MB",
                        "--set=storage.restore_delay=2s",
                        "--set=storage.report_interval=500ms")
                .assertSuccess();
        Directories.copyTree(getDirectory("worker-2"), root.resolve("old-disk"));

        try (VersionCheckingLoad load = new VersionCheckingLoad(getUrls(), new Versions(1, 1))) {
            changeTables(load);
            addAndDrainWorkers();
        }
        killEveryNodeAndEraseTheWriter();
        try (VersionCheckingLoad _ = new VersionCheckingLoad(getUrls(), REPLACED)) {
            restartWorkersWithBadDisks();
        }
        loseWorkersPermanently();
    }

    private void changeTables(VersionCheckingLoad load) throws Exception {
        Path dimension = writeDimension(root.resolve("dimension-2"), 2);
        run("table", "replace", "dimension", "--data", dimension).assertSuccess();
        load.confirmVersions(new Versions(1, 2));
        run("table", "add", "dropped", "--data", dimension).assertSuccess();
        try (ZaffreClient client = new ZaffreClient(getUrls().subList(1, 2));
                Query export = client.submit(QueryRequest.of("SELECT version, text FROM fact"))) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendPage(export, rows, 10);
            run("table", "replace", "fact", "--data", writeFact(root.resolve("fact-2"), 2))
                    .assertSuccess();
            load.confirmVersions(REPLACED);
            run("table", "drop", "dropped").assertSuccess();
            QueryRows.appendRemainingPages(export, rows);
            assertThat(rows.stream()
                            .distinct()
                            .filter(row -> row.startsWith("[1,"))
                            .count())
                    .isEqualTo(FACT_ROW_COUNT)
                    .isEqualTo(rows.size());
        }
    }

    /** The order of an aggregation's rows differs between attempts, so the export could not be resumed. */
    private void addAndDrainWorkers() throws Exception {
        assertThat(run("cluster", "add-worker").assertSuccess()).containsPattern("worker-3 serves [67] files");
        try (ZaffreClient client = new ZaffreClient(getUrls().subList(1, 2));
                Query export = client.submit(QueryRequest.of("SELECT text, max(id) FROM fact GROUP BY text"))) {
            List<String> rows = new ArrayList<>();
            QueryRows.appendPage(export, rows, 10);
            assertThat(run("cluster", "drain", "worker-0", "--timeout=0").errorOutput())
                    .contains("worker-0 still runs");

            NodeEntry worker = readState().getNode("worker-0");
            QueryRows.appendRemainingPages(export, rows);
            assertThat(rows.stream().distinct().count())
                    .isEqualTo(FACT_ROW_COUNT)
                    .isEqualTo(rows.size());
            run("cluster", "drain", "worker-0").assertSuccess();
            assertThat(new NodeProcess(worker).isRunning()).isFalse();
        }
        assertThat(readState().getNodes(Role.WORKER))
                .map(NodeEntry::id)
                .containsExactly("worker-1", "worker-2", "worker-3");
    }

    private void killEveryNodeAndEraseTheWriter() throws Exception {
        List<Callable<String>> restarts = new ArrayList<>();
        for (NodeEntry node : readState().nodes()) {
            killNode(node.id());
            restarts.add(() -> run("cluster", "restart-node", node.id()).assertSuccess());
        }
        Directories.deleteTree(getDirectory("coordinator-0"));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> restart : executor.invokeAll(restarts)) {
                restart.get();
            }
        }
        assertThat(run("table", "list").assertSuccess())
                .containsPattern("(?m)^fact .* 2 of 2$")
                .doesNotContain("dropped");
    }

    /** Each worker is killed as soon as the previous one serves, so that one must have all of its files again. */
    private void restartWorkersWithBadDisks() throws Exception {
        killNode("worker-1");
        Directories.deleteTree(getDirectory("worker-1"));
        run("cluster", "restart-node", "worker-1").assertSuccess();
        killNode("worker-2");
        Directories.copyTree(root.resolve("old-disk"), getDirectory("worker-2"));
        run("cluster", "restart-node", "worker-2").assertSuccess();
        killNode("worker-3");
        Directories.corruptTree(getDirectory("worker-3"), new Random(1));
        run("cluster", "restart-node", "worker-3").assertSuccess();
    }

    private void loseWorkersPermanently() throws Exception {
        killNode("worker-1");
        Polling.waitUntil("replicas are restored", () -> !listTables().contains("1 of 2"));
        killNode("worker-2");
        try (ZaffreClient client = new ZaffreClient(getUrls())) {
            assertThat(queryVersions(client)).isEqualTo(REPLACED);
        }
    }

    private String listTables() {
        try {
            return run("table", "list").assertSuccess();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private void killNode(String id) throws Exception {
        NodeEntry node = readState().getNode(id);
        new NodeProcess(node).sendSignal("KILL");
        NodeProcess.stopAll(List.of(node));
    }

    private ZaffreCommand run(Object... arguments) throws IOException, InterruptedException {
        return ZaffreCommand.run(Stream.concat(Stream.of(arguments), Stream.of("--state-dir=" + root.resolve("state")))
                .toArray());
    }

    private ClusterState readState() throws IOException {
        return ClusterState.read(root.resolve("state"));
    }

    private List<URI> getUrls() throws IOException {
        return readState().getCoordinatorUrls();
    }

    private Path getDirectory(String nodeId) throws IOException {
        return Path.of(readState().getNode(nodeId).directory());
    }
}
