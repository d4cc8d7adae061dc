package dev.zaffre.cli;

import static dev.zaffre.testing.ZaffreCommand.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.NodeProcess;
import dev.zaffre.cli.cluster.NodeProcess.State;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandIT {
    @TempDir
    private static Path dataDirectory;

    @TempDir
    private Path stateDirectory;

    @BeforeAll
    static void generateDataset() throws IOException {
        new DatasetGenerator(new DatasetSpec(1, 100_000, 5000, 10_000), Shard.WHOLE).generate(dataDirectory, 2);
    }

    @AfterEach
    void stopCluster() throws Exception {
        runCluster("stop").assertSuccess();
    }

    @Test
    void servesTheWorkloadAcrossRestartsOfANodeAndOfTheCluster() throws Exception {
        startCluster("customer_id").assertSuccess();
        assertThat(run("bench", "single", "--state-dir", stateDirectory, "--runs=1", "--rows=20000")
                        .assertSuccess())
                .contains("9 checked against the oracle, 0 wrong");
        assertThat(startCluster("customer_id").errorOutput()).contains("already running");

        NodeEntry oldWorker = readFirstWorker();
        assertThat(runWorkerIn(oldWorker, "worker-0").errorOutput()).contains("Another process already runs worker-0");
        sendSignal("KILL", oldWorker);
        assertThat(runWorkerIn(oldWorker, "worker0").errorOutput()).contains("belongs to node worker-0");
        assertThat(Path.of(oldWorker.directory(), "native-libraries")).isNotEmptyDirectory();
        Files.move(Path.of(oldWorker.directory()), stateDirectory.resolve("lost-disk"));
        assertThat(runCluster("status").output()).containsPattern("worker-0 +\\| stopped");
        run("cluster", "restart-node", "worker-0", "--state-dir", stateDirectory)
                .assertSuccess();
        assertThat(readFirstWorker().pid()).isNotEqualTo(oldWorker.pid());
        assertThat(readFirstWorker().httpUrl()).isEqualTo(oldWorker.httpUrl());
        runCluster("status").assertSuccess();
        assertSalesAreCounted();

        sendSignal("STOP", readFirstWorker());
        assertThat(runCluster("status").output()).containsPattern("worker-0 +\\| paused");
        runCluster("stop").assertSuccess();
        assertAllStopped();
        Files.setPosixFilePermissions(Path.of(oldWorker.directory()), PosixFilePermissions.fromString("rwxr-xr-x"));
        startCluster("customer_id").assertSuccess();
        assertSalesAreCounted();
        assertStateIsPrivate();
        assertResultIsReadableAfterSigterm();
    }

    @Test
    void aNodeThatFailsToStartReportsItsErrorAndStopsTheOthers() throws Exception {
        ZaffreCommand start = startCluster("missing_column");

        assertThat(start.exitCode()).isOne();
        assertThat(start.errorOutput())
                .contains("lookup-simulator-0 failed to start", "missing_column")
                .doesNotContain("\tat ");
        assertAllStopped();
        assertStopSparesAProcessThatReusedANodesPid();
    }

    private void assertStopSparesAProcessThatReusedANodesPid() throws Exception {
        Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
        try {
            Path file = stateDirectory.resolve("cluster.json");
            Files.writeString(
                    file, Files.readString(file).replaceAll("\"pid\" : \\d+", "\"pid\" : " + unrelatedProcess.pid()));
            assertThat(readFirstWorker().pid()).isEqualTo(unrelatedProcess.pid());

            runCluster("stop").assertSuccess();

            assertThat(unrelatedProcess.isAlive()).isTrue();
        } finally {
            unrelatedProcess.destroy();
        }
    }

    private ZaffreCommand startCluster(String keyColumn) throws Exception {
        return run(
                "cluster",
                "start",
                "--data",
                dataDirectory,
                "--state-dir",
                stateDirectory,
                "--port=0",
                "--workers=2",
                "--lookup-table=customer_profile:" + keyColumn);
    }

    private static ZaffreCommand runWorkerIn(NodeEntry owner, String id) throws Exception {
        return run("worker", "--id", id, "--directory", owner.directory());
    }

    private ZaffreCommand runCluster(String command) throws Exception {
        return run("cluster", command, "--state-dir", stateDirectory);
    }

    private void assertSalesAreCounted() throws Exception {
        Object url = ClusterState.read(stateDirectory).getCoordinatorUrls().getFirst();
        assertThat(run("sql", "--url", url, "--format=csv", "--execute", "SELECT count(*) AS n FROM sales")
                        .assertSuccess())
                .isEqualTo("n\n100000\n");
        URI flightUrl = ClusterState.read(stateDirectory)
                .getNodes(Role.COORDINATOR)
                .getFirst()
                .flightUrl();
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:arrow-flight-sql://" + flightUrl.getAuthority() + "?useEncryption=false");
                ResultSet rows = connection.createStatement().executeQuery("SELECT count(*) FROM sales")) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getLong(1)).isEqualTo(100_000);
        }
    }

    private void assertResultIsReadableAfterSigterm() throws Exception {
        ClusterState state = ClusterState.read(stateDirectory);
        NodeEntry coordinator = state.getNodes(Role.COORDINATOR).getFirst();
        NodeProcess process = new NodeProcess(coordinator);
        try (ZaffreClient client = new ZaffreClient(state.getCoordinatorUrls());
                Query query = client.submit(QueryRequest.of("SELECT sale_id FROM sales\n-- \"\033[2J"))) {
            sendSignal("TERM", coordinator);
            Polling.waitUntil("the coordinator is not ready", () -> process.probeState() != State.SERVING);

            QueryRows.assertFailure(ErrorCode.BUSY, () -> client.submit(QueryRequest.of("SELECT 1")));
            List<String> rows = new ArrayList<>();
            QueryRows.appendRemainingPages(query, rows);
            assertThat(rows).hasSize(100_000);
        }
        Polling.waitUntil("the coordinator has exited", () -> process.probeState() == State.STOPPED);
        assertThat(Files.readAllLines(Path.of(coordinator.logFile())))
                .filteredOn(line -> line.contains("SELECT sale_id FROM sales --"))
                .singleElement(InstanceOfAssertFactories.STRING)
                .containsPattern("query=\\w{8} user=anonymous state=SPOOLED rows=100000 .* elapsed_ms=\\d")
                .endsWith("sql=\"SELECT sale_id FROM sales -- \\\"\\u001b[2J\"");
    }

    private void assertAllStopped() throws Exception {
        assertThat(runCluster("status").output().lines().skip(2)).hasSize(4).allMatch(line -> line.contains("stopped"));
    }

    private NodeEntry readFirstWorker() throws IOException {
        return ClusterState.read(stateDirectory).getNodes(Role.WORKER).getFirst();
    }

    private static void sendSignal(String signal, NodeEntry node) throws Exception {
        assertThat(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + node.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    private void assertStateIsPrivate() throws IOException, InterruptedException {
        List<String> command = List.of("find", stateDirectory.toString(), "-mindepth", "1", "-perm", "/077");
        assertThat(ZaffreCommand.runProgram(command, Map.of()).output()).isEmpty();
    }
}
