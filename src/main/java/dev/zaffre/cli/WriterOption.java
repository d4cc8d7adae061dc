package dev.zaffre.cli;

import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.NodeProcess;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The coordinator that changes tables and their placement, in a local cluster or at an address. */
final class WriterOption {
    Duration silenceTimeout = CoordinatorClient.SILENCE_TIMEOUT;

    @Option(names = "--state-dir", paramLabel = "DIR", description = "A local cluster; replaces --coordinator.")
    @Nullable
    Path stateDirectory;

    @Option(names = "--coordinator", paramLabel = "HOST:PORT", description = "The RPC address of any coordinator.")
    @Nullable
    NodeAddress coordinator;

    @Mixin
    SecretOption secret;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "Connect with TLS, and trust these PEM certificates. Default: a local cluster's tls.ca_file.")
    @Nullable
    Path caFile;

    <H, R> R call(RequestType<H, R> type, H request, Duration timeout) throws IOException {
        return createClient().call(type, request, timeout);
    }

    /** See {@link CoordinatorClient#requestChange}. */
    <H, R> R requestChange(RequestType<H, R> type, H request) throws IOException {
        return createClient().requestChange(type, request);
    }

    CoordinatorClient createClient() throws IOException {
        Path file = caFile == null && stateDirectory != null
                ? ClusterState.read(stateDirectory).options().getCaFile()
                : caFile;
        return new CoordinatorClient(findCoordinator(), secret.readSecret(), file, silenceTimeout);
    }

    private NodeAddress findCoordinator() throws IOException {
        if (coordinator != null && stateDirectory == null) {
            return coordinator;
        }
        if (coordinator != null || stateDirectory == null) {
            throw Arguments.createError("Specify either --state-dir or --coordinator");
        }
        List<NodeEntry> coordinators =
                ClusterState.readRunningCluster(stateDirectory).getNodes(Role.COORDINATOR);
        return NodeAddress.parse(
                Collections.min(coordinators, Comparator.comparing(node -> new NodeProcess(node).probeState()))
                        .rpcAddress());
    }
}
