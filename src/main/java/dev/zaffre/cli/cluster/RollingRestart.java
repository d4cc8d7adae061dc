package dev.zaffre.cli.cluster;

import dev.zaffre.bench.history.Fault;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Restarts the nodes of a local cluster by SIGTERM and with this release, as an operator would for an upgrade. */
public final class RollingRestart {
    private RollingRestart() {}

    /** Restarts a rack at a time, or without racks a worker, once the previous ones serve again. */
    public static void restartWorkers(Path stateDirectory) throws IOException {
        LocalCluster cluster = new LocalCluster(stateDirectory);
        cluster.requireSecret();
        ClusterState state = ClusterState.read(stateDirectory);
        ClusterOptions options = state.options();
        state.getNodes(Role.WORKER).stream()
                .collect(Collectors.groupingBy(
                        worker -> options.rackCount() == 0 ? worker.id() : options.getRack(worker.id()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .forEach(workers -> restartTogether(cluster, workers));
    }

    /** Restarts the workers, and then one coordinator at a time. */
    public static void restartAllNodes(Path stateDirectory) throws IOException {
        restartWorkers(stateDirectory);
        for (NodeEntry coordinator : ClusterState.read(stateDirectory).getNodes(Role.COORDINATOR)) {
            restartTogether(new LocalCluster(stateDirectory), List.of(coordinator));
        }
    }

    private static void restartTogether(LocalCluster cluster, List<NodeEntry> nodes) {
        List<CompletableFuture<NodeEntry>> restarts =
                nodes.stream().map(node -> startRestart(cluster, node)).toList();
        Futures.getResult(CompletableFuture.allOf(restarts.toArray(CompletableFuture[]::new)));
    }

    private static CompletableFuture<NodeEntry> startRestart(LocalCluster cluster, NodeEntry node) {
        CompletableFuture<NodeEntry> restart = new CompletableFuture<>();
        BlockingTasks.start(() -> {
            try {
                new NodeProcess(node).shutDown(Fault.SHUTDOWN_TIMEOUT);
                restart.complete(cluster.restartNode(node.id()));
            } catch (IOException | InterruptedException | RuntimeException e) {
                restart.completeExceptionally(e);
            }
        });
        return restart;
    }
}
