package dev.zaffre.cli.cluster;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Node;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.Coordinator;
import dev.zaffre.simulator.LookupSimulator;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.transport.tls.TlsSettings;
import dev.zaffre.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A coordinator, workers and a lookup simulator in this process, on loopback sockets. Not thread-safe. */
public class EmbeddedCluster implements AutoCloseable {
    public static final String COORDINATOR = "coordinator-0";

    private static final String SIMULATOR = "lookup-simulator-0";
    private static final String HOST = "127.0.0.1";

    private final Path stateDirectory;
    private final @Nullable String secret;
    private final Map<String, String> settings;
    private final SequencedMap<String, Node> nodesById = new LinkedHashMap<>();

    public EmbeddedCluster(Path stateDirectory, @Nullable String secret, Map<String, String> settings) {
        this.stateDirectory = stateDirectory;
        this.secret = secret;
        this.settings = new HashMap<>(settings);
    }

    /**
     * Starts the nodes, initializes the cluster if it is new, and imports the tables with up to two replicas.
     *
     * @param lookupTables given as NAME:KEY_COLUMN
     */
    public void startNodes(Path dataDirectory, int workerCount, List<String> lookupTables) {
        List<String> workerIds =
                IntStream.range(0, workerCount).mapToObj(Role.WORKER::createId).toList();
        Set<String> lookupTableNames =
                lookupTables.stream().map(table -> table.split(":", -1)[0]).collect(Collectors.toSet());
        if (!lookupTables.isEmpty()) {
            nodesById.put(
                    SIMULATOR,
                    new LookupSimulator(createOptions(SIMULATOR, List.of()), dataDirectory, lookupTables, 0, 1));
            settings.put("lookup.endpoints", getNode(SIMULATOR).getRpcAddress().toString());
        }
        nodesById.put(COORDINATOR, new Coordinator(createOptions(COORDINATOR, List.of()), 0));
        workerIds.forEach(this::createWorker);
        CoordinatorClient coordinator = new CoordinatorClient(
                getNode(COORDINATOR).getRpcAddress(),
                secret,
                new Configuration(settings).get(TlsSettings.CA_FILE).orElse(null),
                CoordinatorClient.SILENCE_TIMEOUT);
        coordinator.initializeCluster();
        coordinator.importTables(
                new DirectoryImport.Request(dataDirectory, lookupTableNames, workerIds, Math.min(2, workerCount)));
    }

    /** Starts a worker on the directory that {@code nodeId} had before, if any. */
    public void createWorker(String nodeId) {
        nodesById.put(
                nodeId,
                new Worker(createOptions(nodeId, List.of(getNode(COORDINATOR).getRpcAddress()))));
    }

    /** Closes a node's sockets without telling its peers. */
    public void stopNode(String nodeId) {
        Node node = getNode(nodeId);
        node.close();
        // Another thread may have started a successor meanwhile.
        nodesById.remove(nodeId, node);
    }

    public Node getNode(String nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId), () -> "Node " + nodeId + " is not running");
    }

    public List<String> listNodeIds() {
        return List.copyOf(nodesById.keySet());
    }

    public String getUrl() {
        return getNode(COORDINATOR).getHttpUrl();
    }

    /** The caller closes the client. */
    public ZaffreClient createClient() {
        return new ZaffreClient(List.of(URI.create(getUrl())));
    }

    public Path getDirectory(String nodeId) {
        try {
            return Files.createDirectories(stateDirectory.resolve(nodeId));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        nodesById.reversed().values().forEach(Node::close);
    }

    protected Map<String, String> getSettings(String nodeId) {
        return settings;
    }

    private NodeOptions createOptions(String nodeId, List<NodeAddress> coordinators) {
        return new NodeOptions(
                nodeId,
                getDirectory(nodeId),
                HOST,
                HOST,
                0,
                0,
                secret,
                coordinators,
                new Configuration(getSettings(nodeId)));
    }
}
