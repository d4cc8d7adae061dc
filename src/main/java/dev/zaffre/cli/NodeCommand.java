package dev.zaffre.cli;

import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.NodeProcess;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.cli.common.NodeDirectoryLock;
import dev.zaffre.common.Node;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.Coordinator;
import dev.zaffre.execution.ThreadPriorities;
import dev.zaffre.simulator.LookupSimulator;
import dev.zaffre.worker.CrashLog;
import dev.zaffre.worker.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until the process is signalled or the node is drained. */
@Command(showDefaultValues = true, sortOptions = false)
abstract class NodeCommand implements Callable<Integer> {
    @Option(names = "--id", required = true, description = "The node's name, unique in the cluster.")
    String id;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The node's private disk.")
    Path directory;

    @Option(
            names = "--bind-host",
            paramLabel = "HOST",
            description = "Any address but loopback requires a secret and TLS.")
    String bindHost = "127.0.0.1";

    @Option(
            names = "--advertised-host",
            paramLabel = "HOST",
            description = "Where other nodes connect. Default: the bind host, or this machine's name for a wildcard.")
    @Nullable
    String advertisedHost;

    @Option(names = "--http-port", paramLabel = "P", description = "Metrics, health and the client API.")
    int httpPort = 8470;

    @Option(names = "--rpc-port", paramLabel = "P", description = "Connections from other nodes.")
    int rpcPort = 8480;

    @Mixin
    SecretOption secret;

    @Option(
            names = "--coordinators",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The RPC addresses of all coordinators.")
    List<NodeAddress> coordinators = new ArrayList<>();

    @Mixin
    SettingsOption settings;

    final CompletableFuture<Void> jitWarmUp = new CompletableFuture<>();

    abstract Node startNode(NodeOptions options) throws IOException;

    Duration getWarmUpDuration(NodeOptions options) {
        return options.configuration().get(NodeSettings.WARM_UP);
    }

    void runWarmUp(Path warmUpDirectory, Duration duration) throws IOException, InterruptedException {
        JitWarmUp.run(warmUpDirectory, Role.COORDINATOR, duration, () -> false);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.requireRange("--http-port", httpPort, 0, Arguments.LAST_PORT);
        Arguments.requireRange("--rpc-port", rpcPort, 0, Arguments.LAST_PORT);
        NodeOptions options = createOptions();
        try (Closeable _ = NodeDirectoryLock.lockDirectory(directory, id)) {
            runUntilDrained(options);
        }
        System.out.println(id + " is drained and exits");
        return ExitCode.OK;
    }

    NodeOptions createOptions() throws IOException {
        return new NodeOptions(
                id,
                directory,
                bindHost,
                resolveAdvertisedHost(),
                rpcPort,
                httpPort,
                secret.readSecret(),
                coordinators,
                settings.parseConfiguration());
    }

    private void runUntilDrained(NodeOptions options) throws IOException, InterruptedException {
        // The codecs extract their native libraries there, and a killed process cannot delete them.
        System.setProperty(
                "aircompressor.tmpdir",
                ScratchDirectories.prepareDirectory(directory.resolve("native-libraries"), "*")
                        .toString());
        Files.deleteIfExists(NodeProcess.getImmediateStopFile(directory));
        List<CompletableFuture<?>> drains = new ArrayList<>();
        for (NodeOptions nodeOptions : listNodes(options)) {
            drains.add(runNode(nodeOptions));
        }
        warmUp(options);
        jitWarmUp.complete(null);
        drains.forEach(CompletableFuture::join);
    }

    /** Returns the options of each node of this process. */
    List<NodeOptions> listNodes(NodeOptions options) throws IOException {
        return List.of(options);
    }

    /** Starts a node, and returns a future that completes when it is drained. */
    private CompletableFuture<?> runNode(NodeOptions options) throws IOException {
        Node node = startNode(options);
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> stopNode(node, options.configuration().get(NodeSettings.SHUTDOWN_TIMEOUT))));
        String flight =
                node instanceof Coordinator coordinator ? ", " + coordinator.getFlightUrl() + " (Flight SQL)" : "";
        System.out.println(options.nodeId() + " listens on " + node.getHttpUrl() + " (HTTP)" + flight + " and "
                + node.getRpcAddress() + " (RPC)");
        return node.whenDrained();
    }

    private void stopNode(Node node, Duration timeout) {
        try (node) {
            CompletableFuture<?> workEnd = node.beginShutdown();
            if (!Files.exists(NodeProcess.getImmediateStopFile(directory))) {
                System.out.println(id + " takes no new work, and exits within " + timeout.toSeconds() + " s");
                workEnd.completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
                        .join();
            }
        }
    }

    /** The warm-up writes files, and a node whose disk is full can serve without it. */
    private void warmUp(NodeOptions options) throws InterruptedException {
        Duration duration = getWarmUpDuration(options);
        Path warmUpDirectory = options.directory().resolve("warm-up");
        try {
            if (duration.isPositive()) {
                runWarmUp(warmUpDirectory, duration);
            }
        } catch (IOException | UncheckedIOException | ZaffreException e) {
            System.err.println("Starting without the warm-up in " + warmUpDirectory + ": " + e.getMessage());
        }
    }

    private String resolveAdvertisedHost() throws IOException {
        if (advertisedHost != null) {
            return advertisedHost;
        }
        return InetAddress.getByName(bindHost).isAnyLocalAddress()
                ? InetAddress.getLocalHost().getHostName()
                : bindHost;
    }

    @Command(name = "coordinator", description = "Run a coordinator in the foreground.")
    static final class CoordinatorCommand extends NodeCommand {
        @Option(names = "--flight-port", paramLabel = "P", description = "Arrow Flight SQL.")
        int flightPort = 8490;

        @Override
        Node startNode(NodeOptions options) {
            Arguments.requireRange("--flight-port", flightPort, 0, Arguments.LAST_PORT);
            return new Coordinator(options, flightPort, jitWarmUp);
        }
    }

    @Command(name = "worker", description = "Run a worker in the foreground.")
    static class WorkerCommand extends NodeCommand {
        @Option(
                names = "--count",
                paramLabel = "N",
                description = "For scale tests: run workers ID-0 to ID-(N-1) in this process, on free ports.")
        @Nullable
        Integer count;

        private final List<Worker> startedWorkers = new ArrayList<>();

        @Override
        List<NodeOptions> listNodes(NodeOptions options) throws IOException {
            if (count == null) {
                return List.of(options);
            }
            Arguments.requireRange("--count", count, 1, 1000);
            List<NodeOptions> workers = new ArrayList<>();
            for (int index = 0; index < count; index++) {
                String workerId = id + "-" + index;
                workers.add(new NodeOptions(
                        workerId,
                        Files.createDirectories(directory.resolve(workerId)),
                        bindHost,
                        options.advertisedHost(),
                        0,
                        0,
                        options.secret(),
                        coordinators,
                        options.configuration()));
            }
            return workers;
        }

        @Override
        Node startNode(NodeOptions options) {
            if (coordinators.isEmpty()) {
                throw Arguments.createError("A worker requires --coordinators");
            }
            ThreadPriorities.enablePriorities();
            startedWorkers.add(new Worker(options, jitWarmUp));
            return startedWorkers.getLast();
        }

        @Override
        void runWarmUp(Path warmUpDirectory, Duration duration) throws IOException, InterruptedException {
            startedWorkers.forEach(worker -> worker.whenImagesLoaded().join());
            JitWarmUp.run(
                    warmUpDirectory,
                    Role.WORKER,
                    duration,
                    () -> startedWorkers.stream().anyMatch(Worker::isServingQueries));
            ThreadPriorities.enableBursts();
        }
    }

    /** The JVM of a crashing worker starts it through bin/zaffre, with that worker's arguments. */
    @Command(name = "report-crash", hidden = true, description = "Report a worker's crash.log to the coordinators.")
    static final class ReportCrashCommand extends WorkerCommand {
        @Override
        public Integer call() throws IOException {
            // The worker's port must stay free for its restart.
            rpcPort = 0;
            CrashLog.reportCrash(createOptions());
            return ExitCode.OK;
        }
    }

    @Command(name = "lookup-simulator", description = "Run a lookup simulator in the foreground.")
    static final class SimulatorCommand extends NodeCommand {
        @Option(names = "--data", required = true, paramLabel = "DIR", description = "One subdirectory per table.")
        Path dataDirectory;

        @Option(
                names = "--lookup-table",
                required = true,
                paramLabel = "NAME:KEY_COLUMN",
                description = "A table to serve.")
        List<String> tables;

        @Option(
                names = "--shard",
                paramLabel = "I/N",
                description = "This node's index in lookup.endpoints, and their count.")
        Shard shard = Shard.WHOLE;

        @Override
        Duration getWarmUpDuration(NodeOptions options) {
            return Duration.ZERO;
        }

        @Override
        Node startNode(NodeOptions options) throws IOException {
            return new LookupSimulator(options, dataDirectory, tables, shard.index(), shard.count());
        }
    }
}
