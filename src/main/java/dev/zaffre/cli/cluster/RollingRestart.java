package dev.zaffre.cli.cluster;

import dev.zaffre.bench.history.Fault;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Restarts the nodes of a local cluster by SIGTERM and with this release, as an operator would for an upgrade. */
public final class RollingRestart {
    private RollingRestart() {}

    /** Restarts a rack at a time, or without racks a worker, once the previous ones serve again. */
    public static void restartWorkers(Path stateDirectory) throws IOException {
        restartNodes(stateDirectory, RollingRestart::groupWorkers);
    }

    /** Restarts the workers, and then one coordinator or lookup simulator at a time. */
    public static void restartAllNodes(Path stateDirectory) throws IOException {
        restartNodes(stateDirectory, RollingRestart::groupAllNodes);
    }

    /** Returns the nodes that restart together, in order. */
    static List<List<NodeEntry>> groupAllNodes(ClusterState state) {
        return Stream.concat(
                        groupWorkers(state).stream(),
                        state.nodes().stream()
                                .filter(node -> node.role() != Role.WORKER)
                                .map(List::of))
                .toList();
    }

    private static List<List<NodeEntry>> groupWorkers(ClusterState state) {
        ClusterOptions options = state.options();
        return List.copyOf(state.getNodes(Role.WORKER).stream()
                .collect(Collectors.groupingBy(
                        worker -> options.rackCount() == 0 ? worker.id() : options.getRack(worker.id()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    }

    private static void restartNodes(Path stateDirectory, Function<ClusterState, List<List<NodeEntry>>> groupNodes)
            throws IOException {
        LocalCluster cluster = new LocalCluster(stateDirectory);
        cluster.requireSecret();
        groupNodes.apply(ClusterState.read(stateDirectory)).forEach(nodes -> restartTogether(cluster, nodes));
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
