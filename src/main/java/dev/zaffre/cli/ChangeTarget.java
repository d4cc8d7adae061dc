package dev.zaffre.cli;

import com.google.common.collect.Streams;
import dev.zaffre.bench.change.TableClient;
import dev.zaffre.bench.change.TransactionClient;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.common.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The coordinators through which a benchmark changes tables, and the directory of the changes' files. */
final class ChangeTarget {
    @Option(
            names = "--coordinator",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "For table changes: the RPC addresses of the first one or more of --url.")
    List<NodeAddress> rpcAddresses = new ArrayList<>();

    @Option(
            names = "--change-dir",
            paramLabel = "DIR",
            description = "The files of table changes, which each --coordinator reads."
                    + " Default: 'changes' in --state-dir, or else in the working directory.")
    @Nullable
    Path directory;

    @Mixin
    SecretOption secret;

    Path resolveDirectory(BenchTarget target) {
        if (directory != null) {
            return directory;
        }
        return target.stateDirectory == null ? Path.of("changes") : target.stateDirectory.resolve("changes");
    }

    List<TableClient> createClients(BenchTarget target) throws IOException {
        List<URI> urls = target.resolveCluster().coordinatorUrls();
        List<NodeAddress> addresses = target.stateDirectory == null
                ? rpcAddresses
                : ClusterState.readRunningCluster(target.stateDirectory).getNodes(Role.COORDINATOR).stream()
                        .map(node -> NodeAddress.parse(node.rpcAddress()))
                        .toList();
        if (addresses.size() > urls.size()) {
            throw Arguments.createError(
                    "--coordinator has " + addresses.size() + " addresses, but --url has only " + urls.size());
        }
        Path caFile = target.resolveCaFile();
        ClientSecurity security =
                new ClientSecurity(target.clientOptions.readSecurity().token(), caFile);
        return Streams.zip(urls.stream(), addresses.stream(), (url, address) -> createClient(url, address, caFile))
                .<TableClient>map(commands -> new TransactionClient(commands, security))
                .toList();
    }

    private TableClient createClient(URI url, NodeAddress address, @Nullable Path caFile) {
        WriterOption writer = new WriterOption();
        writer.coordinator = address;
        writer.secret = secret;
        writer.caFile = caFile;
        return new RpcTableClient(url.resolve("/"), writer);
    }
}
