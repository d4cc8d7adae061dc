package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.ZaffreCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeWarmUpIT {
    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path stateDirectory;

    @AfterEach
    void stopCluster() throws Exception {
        ZaffreCommand.run("cluster", "stop", "--state-dir", stateDirectory).assertSuccess();
    }

    @Test
    void aWorkerStoresFilesButIsNotReadyDuringItsWarmUp() throws Exception {
        DuckDb.writeParquet(dataDirectory.resolve("t/a.parquet"), "SELECT range AS x FROM range(101)");
        ZaffreCommand.run(
                        "cluster",
                        "start",
                        "--data=" + dataDirectory,
                        "--state-dir=" + stateDirectory,
                        "--port=0",
                        "--workers=2",
                        "--set=node.cpu_count=1")
                .assertSuccess();
        ClusterState cluster = ClusterState.read(stateDirectory);
        NodeEntry worker = cluster.getNodes(Role.WORKER).getFirst();
        ProcessHandle original = ProcessHandle.of(worker.pid()).orElseThrow();
        List<String> arguments = List.of(original.info().arguments().orElseThrow());
        assertThat(arguments)
                .as("the default of a small node on a shared machine")
                .contains("--set=node.warm_up=0s");
        original.destroyForcibly();
        original.onExit().join();

        Stream<String> warmUpArguments = arguments.stream()
                .dropWhile(argument -> !argument.equals("worker"))
                .map(argument -> argument.replace("warm_up=0s", "warm_up=1h"));
        Process restarted = new ProcessBuilder(
                        Stream.concat(Stream.of("bin/zaffre"), warmUpArguments).toList())
                .redirectErrorStream(true)
                .redirectOutput(stateDirectory.resolve("restarted.log").toFile())
                .start();
        try {
            String url = cluster.getCoordinatorUrls().getFirst().resolve("/").toString();
            Polling.waitUntil(
                    "the worker has joined",
                    () -> NodeEndpoints.fetchText(url + "v1/cluster").contains("WARMING_UP"));

            ZaffreCommand.run(
                            "table",
                            "append",
                            "t",
                            "--data",
                            dataDirectory.resolve("t"),
                            "--request-id=1",
                            "--state-dir",
                            stateDirectory)
                    .assertSuccess();

            assertThat(ZaffreCommand.run("table", "list", "--state-dir", stateDirectory)
                            .assertSuccess())
                    .contains("2 of 2");
            assertThat(ZaffreCommand.run("sql", "--url", url, "--execute", "SELECT sum(x) FROM t")
                            .assertSuccess())
                    .contains("10100");
            assertThat(NodeEndpoints.fetchText(worker.httpUrl() + "/health/live"))
                    .isEqualTo("{\"ready\":false}");
        } finally {
            restarted.destroyForcibly().waitFor();
        }
    }
}
