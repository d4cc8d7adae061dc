package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.cli.cluster.ClusterOptions;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.LocalCluster;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.common.Json;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.TableList;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinator's process is a shell with its arguments and its lock file. Its RPC port answers independently. */
class StateDirectoryTest {
    private static final String NODE_ID = "coordinator-0";

    @AutoClose
    private final Transport transport = TestNodes.startTransport(NODE_ID);

    @TempDir
    private Path root;

    private Path stateDirectory;
    private Path nodeDirectory;
    private Process process;

    @BeforeEach
    void startCoordinator() throws IOException {
        new BlockingHandlers(transport, Thread::startVirtualThread)
                .register(TableAdministration.LIST_TABLES, (_, _) -> new TableList(List.of()));
        stateDirectory = root.resolve("state");
        nodeDirectory = Files.createDirectories(stateDirectory.resolve("nodes", NODE_ID));
        process = new ProcessBuilder(
                        "bash",
                        "-c",
                        "exec 9>\"$0\"; echo; read",
                        nodeDirectory.resolve(NODE_ID + ".node-lock").toString(),
                        "--directory=" + nodeDirectory,
                        "--id=" + NODE_ID)
                .start();
        assertThat(process.getInputStream().read()).isEqualTo('\n');
        writeState(process.pid());
    }

    @AfterEach
    void stopCoordinator() {
        process.destroyForcibly().onExit().join();
    }

    @Test
    void aStoppedClusterIsNotConfusedWithAnotherOneOnItsPort() throws IOException {
        assertThat(listTables(stateDirectory).tables()).isEmpty();
        stopCoordinator();

        assertThatThrownBy(() -> listTables(stateDirectory)).hasMessageContaining("No coordinator runs");
    }

    @Test
    void aCopyDoesNotAddressTheOriginal() throws Exception {
        Path copy = root.resolve("copy");
        assertThat(new ProcessBuilder("cp", "-al", stateDirectory.toString(), copy.toString())
                        .start()
                        .waitFor())
                .isZero();

        assertThatThrownBy(() -> listTables(copy)).hasMessageContaining("No coordinator runs");
        new LocalCluster(copy).stop();
        assertThat(process.isAlive()).isTrue();
    }

    @Test
    void aSymbolicLinkAddressesTheSameCluster() throws Exception {
        Path link = Files.createSymbolicLink(root.resolve("link"), stateDirectory);

        assertThat(listTables(link).tables()).isEmpty();
        assertStopEndsProcess(link);
    }

    @Test
    void theNodesFollowARenamedStateDirectory() throws Exception {
        Path renamed = Files.move(stateDirectory, root.resolve("renamed"));

        NodeEntry node = ClusterState.read(renamed).nodes().getFirst();
        assertThat(List.of(node.directory(), node.logFile())).allMatch(path -> path.startsWith(renamed + "/"));
        assertThatThrownBy(() -> listTables(renamed)).hasMessageContaining("No coordinator runs");
        assertStopEndsProcess(renamed);
    }

    @Test
    void stopEndsANodeWhosePidWasNotRecorded() throws Exception {
        writeState(0);

        assertStopEndsProcess(stateDirectory);
    }

    @Test
    void theStateFileIsPrivateWhateverTheUmask() throws Exception {
        new LocalCluster(stateDirectory).removeNode("worker-0");

        assertThat(Files.getPosixFilePermissions(stateDirectory.resolve("cluster.json")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void theStateFileAndItsDirectoryAreSynced() throws Exception {
        Path recordingFile = root.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new LocalCluster(stateDirectory).removeNode("worker-0");
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> String.valueOf(event.getString("path")))
                .anyMatch(path -> path.startsWith(stateDirectory + "/cluster.json"))
                .contains(stateDirectory.toString());
    }

    private void assertStopEndsProcess(Path directory) throws Exception {
        new LocalCluster(directory).stop();
        Polling.waitUntil("the process has exited", () -> !process.isAlive());
    }

    private static TableList listTables(Path directory) throws IOException {
        WriterOption writer = new WriterOption();
        writer.secret = new SecretOption();
        writer.stateDirectory = directory;
        return writer.call(TableAdministration.LIST_TABLES, Empty.INSTANCE, TableCommand.LIST_TIMEOUT);
    }

    private void writeState(long pid) throws IOException {
        String address = transport.getAddress().toString();
        NodeEntry node = new NodeEntry(
                NODE_ID,
                Role.COORDINATOR,
                pid,
                URI.create("http://" + address),
                null,
                nodeDirectory.toString(),
                address,
                stateDirectory.resolve("logs", NODE_ID + ".log").toString(),
                null);
        ClusterOptions options =
                new ClusterOptions("", 1, 0, 1, 0, List.of(), 1, Map.of(), Map.of(), null, null, "", false, 0);
        Files.writeString(
                stateDirectory.resolve("cluster.json"), Json.formatText(new ClusterState(List.of(node), options)));
    }
}
