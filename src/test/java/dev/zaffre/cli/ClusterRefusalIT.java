package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.RetailTable;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.FaultInjector;
import dev.zaffre.cli.cluster.FaultSchedule;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.cli.common.NodeDirectoryLock;
import dev.zaffre.testing.ZaffreCommand;
import java.io.Closeable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that would harm a local cluster. They share one cluster, because its start takes most of the time. */
class ClusterRefusalIT {
    private final SoftAssertions softly = new SoftAssertions();

    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path stateDirectory;

    @AfterEach
    void stopCluster() throws Exception {
        runCommand("cluster", "stop").assertSuccess();
    }

    @Test
    void unsafeCommandsChangeNothing() throws Exception {
        new DatasetGenerator(new DatasetSpec(1, 1, 1, 1), Shard.WHOLE)
                .generate(Set.of(RetailTable.STORE), dataDirectory, 1);
        startCluster().assertSuccess();
        checkFaultsSpareUserData();
        runCommand("cluster", "drain", "worker-0").assertSuccess();
        stopCluster();
        checkStartBesideARunningNode();

        startCluster().assertSuccess();
        softly.assertThat(ClusterState.read(stateDirectory).getNodes(Role.WORKER))
                .map(NodeEntry::id)
                .containsExactly("worker-1", "worker-2");
        checkLaunchedNodesKeepTheCatalog();
        stopCluster();
        checkFewerWorkersKeepEveryFile();
        stopCluster();
        softly.assertThat(ZaffreCommand.run("cluster", "restart-node", "coordinator-0", "--state-dir", stateDirectory)
                        .errorOutput())
                .contains("ZAFFRE_SECRET is not set");
        softly.assertThat(ZaffreCommand.run(
                                "cluster", "start", "--data", dataDirectory, "--port=0", "--state-dir", stateDirectory)
                        .errorOutput())
                .contains("ZAFFRE_SECRET is not set");
        softly.assertAll();
    }

    private void checkFaultsSpareUserData() throws Exception {
        Path backup = Files.createDirectories(stateDirectory.resolve("snapshots/backup"));
        FaultSchedule.Options options = new FaultSchedule.Options(
                1, List.of(Fault.Kind.PAUSE), List.of(Fault.Target.WORKER), List.of(), Duration.ZERO, Duration.ZERO);
        new FaultInjector(stateDirectory, options, /* isOverlapping= */ false, _ -> {}).close();
        softly.assertThat(backup).exists();

        runCommand("table", "replace", "store", "--data", dataDirectory.resolve("store"), "--replicas=1")
                .assertSuccess();
        ZaffreCommand bench = runCommand(
                "bench",
                "faults",
                "--history",
                stateDirectory.resolve("history.jsonl"),
                "--warm-up=0s",
                "--duration=1s",
                "--fault-gap=1h");
        softly.assertThat(bench.errorOutput()).contains("need 2 live copies of every file, but table store has 1");
    }

    /** The added worker gets the directory of the drained one. */
    private void checkLaunchedNodesKeepTheCatalog() throws Exception {
        Path catalogFile = stateDirectory.resolve("nodes/worker-0/tables/catalog");
        byte[] catalog = Files.readAllBytes(catalogFile);
        runCommand("cluster", "add-worker").assertSuccess();
        softly.assertThat(catalogFile.resolveSibling("catalog.old")).hasBinaryContent(catalog);
    }

    /** A command has replaced the table, with one replica. */
    private void checkFewerWorkersKeepEveryFile() throws Exception {
        ZaffreCommand start = runCommand(
                "cluster", "start", "--data", dataDirectory, "--port=0", "--workers=1", "--set=node.warm_up=0");
        start.assertSuccess();
        softly.assertThat(start.errorOutput()).contains("worker-2 was removed", "worker-0 was removed");
        softly.assertThat(ClusterState.read(stateDirectory).getNodes(Role.WORKER))
                .hasSize(1);
        softly.assertThat(runCommand("table", "list").assertSuccess()).contains("1 of 1");
    }

    private void checkStartBesideARunningNode() throws Exception {
        Path catalogFile = stateDirectory.resolve("nodes/coordinator-0/tables/catalog");
        byte[] catalog = Files.readAllBytes(catalogFile);
        try (Closeable _ = NodeDirectoryLock.lockDirectory(stateDirectory.resolve("nodes/worker-1"), "worker-1")) {
            assertThat(startCluster().errorOutput()).contains("Another process already runs worker-1");
        }
        softly.assertThat(catalogFile).hasBinaryContent(catalog);
    }

    private ZaffreCommand startCluster() throws Exception {
        return runCommand(
                "cluster", "start", "--data", dataDirectory, "--port=0", "--workers=2", "--set=node.warm_up=0");
    }

    private ZaffreCommand runCommand(Object... arguments) throws Exception {
        return ZaffreCommand.runWithEnvironment(
                Map.of("ZAFFRE_SECRET", "the secret of this test"),
                Stream.concat(Stream.of(arguments), Stream.of("--state-dir=" + stateDirectory))
                        .toArray());
    }
}
