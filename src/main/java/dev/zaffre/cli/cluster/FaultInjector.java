package dev.zaffre.cli.cluster;

import dev.zaffre.bench.audit.HistoryRecorder.FaultSource;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Kind;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.cli.cluster.FaultSchedule.PlannedFault;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Injects the faults of a schedule into a local cluster. A fault waits until the previous one has ended, or with
 * {@code isOverlapping} only for the previous one that hit the same role, so a worker's fault always spares a replica.
 */
public final class FaultInjector implements FaultSource, AutoCloseable {
    private final Path stateDirectory;
    private final LocalCluster localCluster;
    private final Path snapshotDirectory;
    private final FaultSchedule schedule;
    private final boolean isOverlapping;
    private final Consumer<Fault> faults;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    /** The last fault of each role, which yields whether its nodes recovered. */
    private final Map<Role, Future<Boolean>> lastFaults = new EnumMap<>(Role.class);

    /** The cluster must be idle, because OLD_DISK needs a copy of the nodes' directories. */
    public FaultInjector(
            Path stateDirectory, FaultSchedule.Options options, boolean isOverlapping, Consumer<Fault> faults)
            throws IOException {
        this.stateDirectory = stateDirectory;
        this.isOverlapping = isOverlapping;
        this.faults = faults;
        localCluster = new LocalCluster(stateDirectory);
        if (options.kinds().stream().anyMatch(kind -> kind != Kind.PAUSE)) {
            localCluster.requireSecret();
        }
        ClusterState cluster = ClusterState.read(stateDirectory);
        schedule = new FaultSchedule(cluster, options);
        snapshotDirectory = Files.createTempDirectory(stateDirectory, "fault-snapshots-");
        if (options.kinds().contains(Kind.OLD_DISK)) {
            for (NodeEntry node : cluster.nodes()) {
                Directories.copyTree(Path.of(node.directory()), snapshotDirectory.resolve(node.id()));
            }
        }
    }

    /** Stops early if a node does not recover, because the next fault might hit the last replica. */
    @Override
    public void injectFaults(Duration duration) throws InterruptedException {
        long endMs = HistoryClock.getMillis() + duration.toMillis();
        while (true) {
            PlannedFault fault = schedule.drawFault();
            List<Role> roles = isOverlapping ? FaultSchedule.getRoles(fault.target()) : List.of(Role.values());
            if (!awaitRecovery(roles) || HistoryClock.getMillis() + fault.gap().toMillis() >= endMs) {
                break;
            }
            Thread.sleep(fault.gap());
            Future<Boolean> recovery = executor.submit(() -> injectFault(fault));
            roles.forEach(role -> lastFaults.put(role, recovery));
        }
        awaitRecovery(List.of(Role.values()));
    }

    @Override
    public void close() throws IOException {
        executor.close();
        Directories.deleteTree(snapshotDirectory);
    }

    private boolean awaitRecovery(List<Role> roles) throws InterruptedException {
        boolean hasRecovered = true;
        for (Role role : roles) {
            Future<Boolean> recovery = lastFaults.get(role);
            hasRecovered &= recovery == null || awaitResult(recovery);
        }
        return hasRecovered;
    }

    private boolean injectFault(PlannedFault fault) throws InterruptedException {
        long startMs = HistoryClock.getMillis();
        List<Callable<@Nullable String>> tasks = fault.nodeIds().stream()
                .<Callable<@Nullable String>>map(nodeId -> () -> tryFault(fault, nodeId))
                .toList();
        String error = null;
        for (Future<@Nullable String> task : executor.invokeAll(tasks)) {
            error = error == null ? awaitResult(task) : error;
        }
        faults.accept(new Fault(fault.kind(), fault.target(), fault.nodeIds(), Interval.since(startMs), error));
        return error == null;
    }

    /** Returns null once the node serves again, or else the reason why it does not. */
    private @Nullable String tryFault(PlannedFault fault, String nodeId) throws InterruptedException {
        try {
            NodeEntry node = ClusterState.read(stateDirectory).getNode(nodeId);
            NodeProcess process = new NodeProcess(node);
            switch (fault.kind()) {
                case PAUSE -> process.sendSignal("STOP");
                case TERMINATE -> process.shutDown(Fault.SHUTDOWN_TIMEOUT);
                default -> process.sendSignal("KILL");
            }
            Thread.sleep(fault.duration());
            if (fault.kind() == Kind.PAUSE) {
                process.sendSignal("CONT");
            } else {
                NodeProcess.stopAll(List.of(node));
                changeDirectory(fault, node);
                localCluster.restartNode(nodeId);
            }
            return null;
        } catch (IOException | ZaffreException e) {
            return e.toString();
        }
    }

    private void changeDirectory(PlannedFault fault, NodeEntry node) throws IOException {
        Path directory = Path.of(node.directory());
        switch (fault.kind()) {
            case EMPTY_DISK -> Directories.deleteTree(directory);
            case OLD_DISK -> Directories.copyTree(snapshotDirectory.resolve(node.id()), directory);
            case CORRUPT_DISK -> Directories.corruptTree(directory, new SplittableRandom(fault.seed()));
            default -> {}
        }
    }

    private static <T extends @Nullable Object> T awaitResult(Future<T> future) throws InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("Cannot inject a fault", e.getCause());
        }
    }
}
