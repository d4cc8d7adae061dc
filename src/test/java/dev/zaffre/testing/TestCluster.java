package dev.zaffre.testing;

import dev.zaffre.cli.cluster.EmbeddedCluster;
import dev.zaffre.coordinator.Coordinator;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An embedded cluster of small nodes that waits until they serve. */
public final class TestCluster extends EmbeddedCluster {
    private final Map<String, String> coordinatorSettings;

    private TestCluster(Path stateDirectory, Map<String, String> settings, Map<String, String> coordinatorSettings) {
        super(stateDirectory, null, settings);
        this.coordinatorSettings = coordinatorSettings;
    }

    /** Starts a cluster with two replicas of each file; {@code lookupTables} are given as NAME:KEY_COLUMN. */
    public static TestCluster start(
            Path dataDirectory,
            Path stateDirectory,
            int workerCount,
            List<String> lookupTables,
            Map<String, String> settings) {
        return start(dataDirectory, stateDirectory, workerCount, lookupTables, settings, Map.of());
    }

    /** As the other overload, with {@code coordinatorSettings} for the coordinator alone. */
    public static TestCluster start(
            Path dataDirectory,
            Path stateDirectory,
            int workerCount,
            List<String> lookupTables,
            Map<String, String> settings,
            Map<String, String> coordinatorSettings) {
        Map<String, String> allSettings = new HashMap<>(Map.of(
                "node.cpu_count",
                "2",
                "node.memory",
                "2GB",
                "coordinator.minimum_workers",
                String.valueOf(workerCount)));
        allSettings.putAll(settings);
        TestCluster cluster = new TestCluster(stateDirectory, allSettings, coordinatorSettings);
        cluster.startNodes(dataDirectory, workerCount, lookupTables);
        cluster.listNodeIds().forEach(cluster::waitUntilHealthy);
        return cluster;
    }

    public String getFlightUrl() {
        return ((Coordinator) getNode(COORDINATOR)).getFlightUrl();
    }

    /** Returns a metric of one node, or 0 if that does not export it. */
    public long readMetric(String nodeId, String name) {
        return NodeEndpoints.readMetric(getNode(nodeId).getHttpUrl(), name).orElse(0L);
    }

    public long sumMetric(String name) {
        return listNodeIds().stream()
                .mapToLong(nodeId -> readMetric(nodeId, name))
                .sum();
    }

    public void startWorker(String nodeId) {
        createWorker(nodeId);
        waitUntilHealthy(nodeId);
    }

    public boolean isHealthy(String nodeId) {
        try {
            return !NodeEndpoints.fetchText(getNode(nodeId).getHttpUrl() + "/health")
                    .isEmpty();
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    @Override
    protected Map<String, String> getSettings(String nodeId) {
        Map<String, String> nodeSettings = new HashMap<>(super.getSettings(nodeId));
        if (nodeId.equals(COORDINATOR)) {
            nodeSettings.putAll(coordinatorSettings);
        }
        return nodeSettings;
    }

    private void waitUntilHealthy(String nodeId) {
        Polling.waitUntil(nodeId + " is healthy", () -> isHealthy(nodeId));
    }
}
