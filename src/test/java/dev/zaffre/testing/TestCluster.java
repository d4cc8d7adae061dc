package dev.zaffre.testing;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Node;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.Coordinator;
import dev.zaffre.simulator.LookupSimulator;
import dev.zaffre.storage.LocalImport;
import dev.zaffre.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** A coordinator, workers and a lookup simulator in this process, on real sockets. */
public final class TestCluster implements AutoCloseable {
    public static final String COORDINATOR = "coordinator-0";

    private static final String SIMULATOR = "lookup-simulator-0";

    private final Path stateDirectory;
    private final Map<String, String> settings = new HashMap<>(Map.of("node.cpu_count", "2", "node.memory", "2GB"));
    private final SequencedMap<String, Node> nodes = new LinkedHashMap<>();

    private TestCluster(Path stateDirectory) {
        this.stateDirectory = stateDirectory;
    }

    /** Starts a cluster with two replicas of each file; {@code lookupTables} are given as NAME:KEY_COLUMN. */
    public static TestCluster start(
            Path dataDirectory,
            Path stateDirectory,
            int workerCount,
            List<String> lookupTables,
            Map<String, String> settings) {
        TestCluster cluster = new TestCluster(stateDirectory);
        cluster.settings.put("coordinator.minimum_workers", String.valueOf(workerCount));
        cluster.settings.putAll(settings);
        Map<String, Path> workerDirectories = new LinkedHashMap<>();
        for (int index = 0; index < workerCount; index++) {
            workerDirectories.put("worker-" + index, cluster.getDirectory("worker-" + index));
        }
        new LocalImport(workerDirectories, List.of(cluster.getDirectory(COORDINATOR)), Math.min(2, workerCount))
                .importTables(
                        dataDirectory,
                        lookupTables.stream()
                                .map(spec -> spec.split(":", -1)[0])
                                .collect(Collectors.toSet()));
        if (!lookupTables.isEmpty()) {
            Node simulator =
                    new LookupSimulator(cluster.createOptions(SIMULATOR, List.of()), dataDirectory, lookupTables, 0, 1);
            cluster.nodes.put(SIMULATOR, simulator);
            cluster.settings.put("lookup.endpoints", simulator.getRpcAddress().toString());
        }
        cluster.nodes.put(COORDINATOR, new Coordinator(cluster.createOptions(COORDINATOR, List.of()), 0));
        workerDirectories.keySet().forEach(cluster::createWorker);
        cluster.nodes.keySet().forEach(cluster::waitUntilHealthy);
        return cluster;
    }

    public String getUrl() {
        return nodes.get(COORDINATOR).getHttpUrl();
    }

    public String getFlightUrl() {
        return ((Coordinator) nodes.get(COORDINATOR)).getFlightUrl();
    }

    public Path getDirectory(String nodeId) {
        try {
            return Files.createDirectories(stateDirectory.resolve(nodeId));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the sum of a metric over the running nodes that export it. */
    public long sumMetric(String name) {
        return nodes.values().stream()
                .mapToLong(node ->
                        NodeEndpoints.readMetric(node.getHttpUrl(), name).orElse(0L))
                .sum();
    }

    /** Closes a node's sockets without telling its peers. */
    public void stopNode(String nodeId) {
        nodes.remove(nodeId).close();
    }

    public void startWorker(String nodeId) {
        createWorker(nodeId);
        waitUntilHealthy(nodeId);
    }

    @Override
    public void close() {
        nodes.reversed().values().forEach(Node::close);
    }

    private void createWorker(String nodeId) {
        nodes.put(
                nodeId,
                new Worker(createOptions(nodeId, List.of(nodes.get(COORDINATOR).getRpcAddress()))));
    }

    private NodeOptions createOptions(String nodeId, List<NodeAddress> coordinators) {
        return new NodeOptions(
                nodeId,
                getDirectory(nodeId),
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                null,
                coordinators,
                new Configuration(settings));
    }

    private void waitUntilHealthy(String nodeId) {
        Polling.waitUntil(nodeId + " is healthy", () -> {
            try {
                return !NodeEndpoints.fetchText(nodes.get(nodeId).getHttpUrl() + "/health")
                        .isEmpty();
            } catch (UncheckedIOException _) {
                return false;
            }
        });
    }
}
