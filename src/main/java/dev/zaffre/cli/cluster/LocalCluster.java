package dev.zaffre.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import dev.zaffre.cli.common.NodeDirectoryLock;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.PrivateDirectories;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.CatalogFile;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and stops the nodes of a cluster on this machine, with everything that it keeps in one state directory. */
public final class LocalCluster {
    private static final String HOST = "127.0.0.1";
    static final String SECRET_VARIABLE = "ZAFFRE_SECRET";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Path stateDirectory;

    public LocalCluster(Path stateDirectory) {
        this.stateDirectory = stateDirectory.toAbsolutePath().normalize();
    }

    /**
     * Starts every node, initializes a new cluster, imports the data through it and returns once all nodes serve. If a step fails,
     * it stops them all. Only a running cluster can give up nodes, so with fewer than before, it first starts and retires these.
     */
    public ClusterState start(ClusterOptions options, Consumer<String> warningHandler)
            throws IOException, InterruptedException {
        Files.createDirectories(stateDirectory);
        ClusterState cluster = startNodes(options, warningHandler);
        if (cluster.options().equals(options)) {
            return cluster;
        }
        stop();
        return startNodes(options, _ -> {});
    }

    /** Returns the nodes that run, including the retired ones, which {@code cluster.json} no longer lists. */
    private ClusterState startNodes(ClusterOptions options, Consumer<String> warningHandler)
            throws IOException, InterruptedException {
        List<StartingNode> startingNodes = new ArrayList<>();
        try {
            ClusterState cluster;
            ClusterSetup setup;
            try (FileChannel _ = lockState()) {
                requireStopped();
                requireSecret();
                setup = prepareCluster(options);
                cluster = setup.cluster();
                NodeLauncher launcher =
                        new NodeLauncher(cluster, cluster.options().workerCount());
                for (NodeEntry node : cluster.nodes()) {
                    startingNodes.add(launcher.launchNode(node));
                    cluster = cluster.withNode(startingNodes.getLast().entry());
                    cluster.write(stateDirectory);
                }
            }
            setup.waitForCatalog(startingNodes, START_TIMEOUT);
            awaitServing(startingNodes);
            setup.importTables(stateDirectory).forEach(warningHandler);
            List<String> retiredIds = setup.retireSurplusNodes();
            for (String id : retiredIds) {
                removeNode(id);
                warningHandler.accept(id + " was removed from the cluster. Its directory stays.");
            }
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            killAll(startingNodes);
            throw e;
        }
    }

    /** Chooses the nodes and writes {@code cluster.json}, while it holds the lock of each of their directories. */
    private ClusterSetup prepareCluster(ClusterOptions options) throws IOException {
        try (Closer locks = Closer.create()) {
            Map<String, Path> previousDirectories = mapPreviousDirectories();
            for (Map.Entry<String, Path> node : previousDirectories.entrySet()) {
                locks.register(NodeDirectoryLock.lockDirectory(node.getValue(), node.getKey()));
            }
            StoredCatalogs catalogs = new StoredCatalogs(previousDirectories);
            catalogs.requireVoterLogs();
            Set<String> drainedIds = catalogs.listDrainedWorkerIds();
            ClusterState previous = ClusterState.existsIn(stateDirectory) ? ClusterState.read(stateDirectory) : null;
            List<String> memberIds = (previous == null
                            ? previousDirectories.keySet().stream()
                            : previous.nodes().stream().map(NodeEntry::id))
                    .filter(id -> !catalogs.isEmpty() && !drainedIds.contains(id))
                    .toList();
            List<String> workerIds = chooseWorkerIds(memberIds, options.workerCount(), drainedIds);
            ClusterOptions startOptions = options.withNodeCounts(
                    Math.max(
                            options.coordinatorCount(),
                            selectIds(memberIds, Role.COORDINATOR).size()),
                    workerIds.size());
            ClusterState cluster = new ClusterState(planNodes(startOptions, workerIds), startOptions);
            for (NodeEntry node : cluster.nodes()) {
                if (!previousDirectories.containsKey(node.id())) {
                    locks.register(NodeDirectoryLock.lockDirectory(Path.of(node.directory()), node.id()));
                }
            }
            for (NodeEntry node : cluster.nodes()) {
                // A directory that the previous cluster lacks may be of a history that a restore has discarded.
                if (!catalogs.isEmpty() && !previousDirectories.containsKey(node.id())) {
                    new CatalogFile(new StorageDirectory(Path.of(node.directory()))).archiveFile();
                }
            }
            if (System.getenv(SECRET_VARIABLE) != null) {
                MoreFiles.touch(getSecretMarkerFile());
            }
            ClusterSetup setup = ClusterSetup.create(
                    cluster, options, previous == null ? null : previous.options(), catalogs.isEmpty());
            cluster.write(stateDirectory);
            return setup;
        }
    }

    /** Returns the existing directories of the nodes in {@code cluster.json}, or without that file of all nodes, by id. */
    private Map<String, Path> mapPreviousDirectories() throws IOException {
        Map<String, Path> directories = new TreeMap<>();
        Path nodesDirectory = stateDirectory.resolve("nodes");
        if (Files.isDirectory(nodesDirectory)) {
            MoreFiles.listFiles(nodesDirectory)
                    .forEach(path -> directories.put(path.getFileName().toString(), path));
        }
        directories.keySet().removeIf(id -> !id.matches("(coordinator|worker)-\\d+"));
        if (ClusterState.existsIn(stateDirectory)) {
            directories
                    .keySet()
                    .retainAll(ClusterState.read(stateDirectory).getUrlsByNode().keySet());
        }
        return directories;
    }

    /** Returns the empty file that exists if the nodes were started with a secret. */
    private Path getSecretMarkerFile() {
        return stateDirectory.resolve("requires-secret");
    }

    /** A node inherits the secret from this process, and without one it accepts any connection. */
    void requireSecret() {
        if (Files.exists(getSecretMarkerFile()) && System.getenv(SECRET_VARIABLE) == null) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The cluster in " + stateDirectory + " was started with a secret, but " + SECRET_VARIABLE
                            + " is not set. To start it without one, stop it and delete " + getSecretMarkerFile());
        }
    }

    /**
     * Replaces the process of a node, which may be running, paused or dead. Waits until the new one serves, or only lacks a
     * quorum of the catalog, so that stopped nodes can be restarted one at a time.
     */
    public NodeEntry restartNode(String id) throws IOException, InterruptedException {
        ClusterState.read(stateDirectory).getNode(id);
        StartingNode startingNode = relaunchNode(id);
        ClusterState cluster = ClusterState.read(stateDirectory);
        awaitServing(List.of(startingNode), node -> lacksQuorum(cluster, node));
        return startingNode.entry();
    }

    /** It is synchronized because a file lock excludes only other processes. */
    private synchronized StartingNode relaunchNode(String id) throws IOException, InterruptedException {
        try (FileChannel _ = lockState()) {
            ClusterState cluster = ClusterState.read(stateDirectory);
            NodeEntry node = cluster.getNode(id);
            requireSecret();
            NodeProcess.stopAll(List.of(node));
            node.listPorts().forEach(Ports::requireFree);
            StartingNode startingNode = new NodeLauncher(cluster, countActiveWorkers(cluster)).launchNode(node);
            cluster.withNode(startingNode.entry()).write(stateDirectory);
            return startingNode;
        }
    }

    /** Starts one more worker, which has no files yet, and waits until it has joined. If it fails, it is removed. */
    public NodeEntry startWorker() throws IOException, InterruptedException {
        StartingNode startingNode = launchWorker();
        try {
            awaitServing(List.of(startingNode));
            return startingNode.entry();
        } catch (IOException e) {
            removeNode(startingNode.entry().id());
            throw e;
        }
    }

    private synchronized StartingNode launchWorker() throws IOException {
        try (FileChannel _ = lockState()) {
            ClusterState previous = ClusterState.read(stateDirectory);
            requireSecret();
            List<NodeEntry> nodes = new ArrayList<>(previous.nodes());
            Set<Integer> reservedPorts =
                    nodes.stream().flatMap(node -> node.listPorts().stream()).collect(Collectors.toSet());
            List<Integer> ports = Ports.chooseAdditionalPorts(previous.options().firstPort(), reservedPorts, 2);
            String id = chooseWorkerIds(
                            Lists.transform(nodes, NodeEntry::id),
                            previous.options().workerCount() + 1,
                            Set.of())
                    .getLast();
            NodeEntry node = planNode(previous.options(), id, Role.WORKER, ports.getFirst(), ports.getLast(), null);
            try (Closeable _ = NodeDirectoryLock.lockDirectory(
                    PrivateDirectories.createDirectory(Path.of(node.directory())), id)) {
                new CatalogFile(new StorageDirectory(Path.of(node.directory()))).archiveFile();
            }
            nodes.add(node);
            ClusterState cluster = previous.withNodes(nodes);
            StartingNode startingNode = new NodeLauncher(cluster, 0).launchNode(node);
            cluster.withNode(startingNode.entry()).write(stateDirectory);
            return startingNode;
        }
    }

    /** Ends the process of a node, if it has one, and removes it from {@code cluster.json}. Its directory stays. */
    public synchronized void removeNode(String id) throws IOException, InterruptedException {
        try (FileChannel _ = lockState()) {
            ClusterState cluster = ClusterState.read(stateDirectory);
            List<NodeEntry> removedNodes = cluster.nodes().stream()
                    .filter(node -> node.id().equals(id))
                    .toList();
            NodeProcess.stopAll(removedNodes);
            cluster.withNodes(cluster.nodes().stream()
                            .filter(node -> !removedNodes.contains(node))
                            .toList())
                    .write(stateDirectory);
        }
    }

    /** Waits until a concurrent start has launched its nodes. */
    public synchronized void stop() throws IOException, InterruptedException {
        try (FileChannel _ = Files.exists(getStateLockFile()) ? lockState() : null) {
            NodeProcess.stopAll(ClusterState.read(stateDirectory).nodes());
        }
    }

    private Path getStateLockFile() {
        return stateDirectory.resolve("cluster.lock");
    }

    /** Serializes the launchers that change {@code cluster.json}. Closing the channel releases the lock. */
    private FileChannel lockState() throws IOException {
        FileChannel channel = FileChannel.open(getStateLockFile(), CREATE, WRITE);
        channel.lock();
        return channel;
    }

    private void requireStopped() throws IOException {
        if (ClusterState.existsIn(stateDirectory)
                && ClusterState.read(stateDirectory).nodes().stream()
                        .anyMatch(node -> new NodeProcess(node).isRunning())) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "A cluster is already running in " + stateDirectory + ". Stop it with 'zaffre cluster stop'.");
        }
    }

    /** The nodes' HTTP ports come first, in the order of the nodes, then their RPC ports, then the Flight ports. */
    private List<NodeEntry> planNodes(ClusterOptions options, List<String> workerIds) {
        int nodeCount = Stream.of(Role.values()).mapToInt(options::countNodes).sum();
        List<Integer> ports =
                Ports.choosePorts(options.firstPort(), 2 * nodeCount + options.countNodes(Role.COORDINATOR));
        List<NodeEntry> nodes = new ArrayList<>();
        for (Role role : Role.values()) {
            for (int index = 0; index < options.countNodes(role); index++) {
                String id = role == Role.WORKER ? workerIds.get(index) : role.createId(index);
                Integer flightPort = role == Role.COORDINATOR ? ports.get(2 * nodeCount + index) : null;
                nodes.add(planNode(
                        options, id, role, ports.get(nodes.size()), ports.get(nodeCount + nodes.size()), flightPort));
            }
        }
        return nodes;
    }

    private NodeEntry planNode(
            ClusterOptions options, String id, Role role, int httpPort, int rpcPort, @Nullable Integer flightPort) {
        Path caFile = options.getCaFile();
        return new NodeEntry(
                        id,
                        role,
                        0,
                        URI.create((caFile == null ? "http://" : "https://") + HOST + ":" + httpPort),
                        flightPort == null
                                ? null
                                : URI.create((caFile == null ? "grpc://" : "grpc+tls://") + HOST + ":" + flightPort),
                        "",
                        HOST + ":" + rpcPort,
                        "",
                        caFile == null ? null : caFile.toString())
                .withStateDirectory(stateDirectory);
    }

    /** Returns the workers among {@code memberIds}, which have the files, and then the lowest unused ids up to {@code minCount}. */
    private static List<String> chooseWorkerIds(List<String> memberIds, int minCount, Set<String> drainedIds) {
        List<String> workerIds = selectIds(memberIds, Role.WORKER);
        return Stream.concat(
                        workerIds.stream(),
                        IntStream.range(0, minCount + drainedIds.size()).mapToObj(Role.WORKER::createId))
                .filter(id -> !drainedIds.contains(id))
                .distinct()
                .limit(Math.max(minCount, workerIds.size()))
                .toList();
    }

    private static List<String> selectIds(List<String> nodeIds, Role role) {
        return nodeIds.stream().filter(id -> id.startsWith(role.getName())).toList();
    }

    /** Returns whether a node that has started can only be waiting for other nodes, which are stopped or paused. */
    private static boolean lacksQuorum(ClusterState cluster, NodeEntry node) {
        return new NodeProcess(node).isLive()
                && cluster.getNodes(Role.COORDINATOR).stream()
                        .map(NodeProcess::new)
                        .noneMatch(process -> process.isActive() && process.isHealthy())
                && !cluster.nodes().stream()
                        .filter(other -> other.role() != Role.LOOKUP_SIMULATOR
                                && !other.id().equals(node.id()))
                        .map(NodeProcess::new)
                        .allMatch(NodeProcess::isActive);
    }

    /** A restarted coordinator must not wait for workers that are down. */
    private static int countActiveWorkers(ClusterState cluster) {
        return (int) cluster.getNodes(Role.WORKER).stream()
                .map(NodeProcess::new)
                .filter(NodeProcess::isActive)
                .count();
    }

    private static void awaitServing(List<StartingNode> nodes) throws IOException, InterruptedException {
        awaitServing(nodes, _ -> false);
    }

    /** Stops waiting for a node once {@code isBlocked} has held for {@link #QUORUM_TIMEOUT}. */
    private static void awaitServing(List<StartingNode> nodes, Predicate<NodeEntry> isBlocked)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (StartingNode awaitedNode : nodes) {
            NodeEntry entry = awaitedNode.entry();
            long unblockedNanos = System.nanoTime();
            while (!new NodeProcess(entry).isHealthy()) {
                if (!isBlocked.test(entry)) {
                    unblockedNanos = System.nanoTime();
                } else if (System.nanoTime() - unblockedNanos > QUORUM_TIMEOUT.toNanos()) {
                    break;
                }
                for (StartingNode node : nodes) {
                    node.requireAlive();
                }
                if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                    throw new IOException("%s does not serve after %d s (log: %s)"
                            .formatted(entry.id(), START_TIMEOUT.toSeconds(), entry.logFile()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private static void killAll(List<StartingNode> nodes) {
        nodes.forEach(node -> node.process().destroyForcibly());
        nodes.forEach(node -> node.process().onExit().join());
    }
}
