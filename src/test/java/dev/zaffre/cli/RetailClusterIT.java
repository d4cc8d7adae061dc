package dev.zaffre.cli;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.zaffre.testing.TestAuthority;
import dev.zaffre.testing.ZaffreCommand;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/retail-cluster} with a host list whose only machine is this one. */
class RetailClusterIT {
    private static final List<String> ROLES = List.of("coordinator", "lookup", "worker", "worker", "client");
    private static final int PORTS_PER_NODE = 3;

    private final int firstPort = ThreadLocalRandom.current()
            .ints(10_000, 32_000)
            .filter(port ->
                    IntStream.range(port, port + PORTS_PER_NODE * ROLES.size()).allMatch(RetailClusterIT::isFree))
            .findFirst()
            .orElseThrow();

    private final List<String> settings = new ArrayList<>();

    @TempDir
    private Path directory;

    @BeforeEach
    void writeHostListAndSecret() throws IOException {
        Files.write(
                directory.resolve("hosts"),
                ROLES.stream().map(role -> "127.0.0.1 " + role).toList());
        Files.writeString(directory.resolve("secret"), "the secret of this test");
    }

    @Test
    void anExportOfLocallyGeneratedShardsOutlivesEveryWorker() throws Exception {
        new TestAuthority(directory)
                .issueSettings()
                .forEach((key, value) -> settings.addAll(List.of("--set", key + "=" + value)));
        try {
            runStep("--set", "node.warm_up=0", "start").assertSuccess();
            assertThat(runStep("load").assertSuccess()).containsPattern("sales .* 40000 .* 2 of 2");

            Process bench = new ProcessBuilder(createCommand("bench", "worker-loss"))
                    .redirectErrorStream(true)
                    .start();
            try (BufferedReader output = bench.inputReader(UTF_8)) {
                assertThat(output.readLine()).startsWith("SPOOLED");
                killNode("worker-0");
                killNode("worker-1");

                assertThat(output.readAllAsString()).contains("1 checked against the oracle, 0 wrong");
                assertThat(bench.waitFor()).isZero();
            } finally {
                bench.destroy();
            }
        } finally {
            runStep("stop").assertSuccess();
        }
        waitUntil("the coordinator's port is free", () -> isFree(firstPort));
    }

    @Test
    void appendsEachRangeOfDatesOnceAndKeepsOnlyItsSourceFiles() throws Exception {
        settings.addAll(List.of("--last-days", "4", "--set", "node.warm_up=0"));
        try {
            runStep("--dates", "2026-12-28..2026-12-29", "start").assertSuccess();
            runStep("--dates", "2026-12-28..2026-12-29", "load").assertSuccess();
            runStep("--dates", "2026-12-30..2026-12-31", "generate").assertSuccess();
            runStep("--dates", "2026-12-30..2026-12-31", "load").assertSuccess();
            runStep("--dates", "2026-12-30..2026-12-31", "load").assertSuccess();

            String sql = "SELECT count(DISTINCT sale_date), count(*) - count(DISTINCT sale_id) FROM sales";
            assertThat(runStep("sql", "--format", "csv", "--execute", sql).assertSuccess())
                    .contains("\n4,0\n");
            assertThat(directory.resolve("worker-0/data-2026-12-28..2026-12-29"))
                    .doesNotExist();
        } finally {
            runStep("stop").assertSuccess();
        }
    }

    @Test
    void namesTheLineWithAnUnknownRoleInAFileFromWindows() throws Exception {
        Files.writeString(directory.resolve("hosts"), "\uFEFF127.0.0.1 lookup # comment\r\n\r\n127.0.0.1 wroker");

        ZaffreCommand command = runStep("start");

        assertThat(command.exitCode()).isOne();
        assertThat(command.errorOutput()).contains("'127.0.0.1 wroker'");
    }

    @Test
    void anInvalidSettingFailsStartAndLoadAtOnce() throws Exception {
        assertThat(runStep("--set", "a.b=1", "start").errorOutput()).contains("Unknown configuration key 'a.b'");
        assertThat(runStep("load").errorOutput()).contains("coordinator-0 is not running");
    }

    @Test
    void otherDatasetOptionsDoNotRequireDeletingTheStoredTables() throws Exception {
        for (String nodeId : List.of("coordinator-0", "lookup-0", "worker-0", "worker-1", "client-0")) {
            Files.writeString(Files.createDirectory(directory.resolve(nodeId)).resolve("generated"), "--seed 2");
        }

        assertThat(runStep("generate").errorOutput()).contains("Keep " + directory.resolve("coordinator-0/state"));
    }

    private void killNode(String nodeId) throws IOException {
        long pid = Long.parseLong(
                Files.readString(directory.resolve(nodeId).resolve("pid")).strip());
        ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    }

    private ZaffreCommand runStep(String... arguments) throws IOException, InterruptedException {
        return ZaffreCommand.runProgram(createCommand(arguments), Map.of());
    }

    private List<String> createCommand(String... arguments) {
        Stream<Object> options = Stream.of(
                "bin/retail-cluster",
                "--hosts",
                directory.resolve("hosts"),
                "--host",
                "127.0.0.1",
                "--directory",
                directory,
                "--secret-file",
                directory.resolve("secret"),
                "--port",
                firstPort,
                "--sales-rows-per-worker",
                20_000,
                "--product-rows",
                1000,
                "--customer-rows",
                1000);
        return Streams.concat(options.map(String::valueOf), settings.stream(), Stream.of(arguments))
                .toList();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException _) {
            return false;
        }
    }
}
