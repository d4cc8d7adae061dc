package dev.zaffre.coordinator.stage;

import dev.zaffre.common.Work;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.attempt.RootTask;
import dev.zaffre.coordinator.scheduling.ClusterView;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.layout.ReadUnit;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Split;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A root task that ends once every worker of its attempt has sent its output, with the splits that those workers have read. */
final class SimulatedRoot implements RootTask {
    private final ControlSimulation simulation;
    private final ClusterView view;
    private final AttemptSpec spec;
    private final Duration scanTime;
    private final Supplier<FrameSink> openSink;
    private final BitSet workers;
    private final BitSet pendingWorkers;
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private final Map<String, Integer> indexesByWorkerId = new HashMap<>();

    /** For a backup, the attempt whose retained outputs it replays. */
    private final @Nullable SimulatedRoot primary;

    private final BitSet startedWorkers = new BitSet();
    private final BitSet replayingWorkers = new BitSet();
    private final BitSet scannedWorkers = new BitSet();
    private final List<SimulatedRoot> backups = new ArrayList<>();

    SimulatedRoot(
            ControlSimulation simulation,
            ClusterView currentView,
            TaskLayout layout,
            AttemptSpec spec,
            Supplier<FrameSink> openSink) {
        this.simulation = simulation;
        this.spec = spec;
        this.openSink = openSink;
        primary =
                spec.backup() == null ? null : simulation.getRoot(spec.backup().primaryAttemptId());
        view = primary == null ? currentView : primary.view;
        scanTime = Duration.ofMillis(spec.workload().application());
        workers = layout.findWorkers();
        pendingWorkers = (BitSet) workers.clone();
        view.getMembers().forEach(member -> indexesByWorkerId.put(member.getId(), indexesByWorkerId.size()));
        if (primary != null) {
            primary.backups.add(this);
        }
    }

    int findIndex(String workerId) {
        return indexesByWorkerId.getOrDefault(workerId, WorkerStates.NO_WORKER);
    }

    String getWorkerId(int workerIndex) {
        return view.getMembers().get(workerIndex).getId();
    }

    boolean hasTask(String workerId) {
        return indexesByWorkerId.containsKey(workerId) && workers.get(findIndex(workerId));
    }

    boolean isBackup() {
        return primary != null;
    }

    boolean retainsOutputs() {
        return spec.retainsOutputs();
    }

    /** Returns the time of the worker's scan. In a backup, a worker that has started the primary attempt replays its own splits. */
    Duration startWorker(int workerIndex) {
        startedWorkers.set(workerIndex);
        if (primary == null || !primary.startedWorkers.get(workerIndex)) {
            return scanTime;
        }
        replayingWorkers.set(workerIndex);
        return spec.backup().replicaScans().stream().anyMatch(scan -> scan.workerIndex() == workerIndex)
                ? scanTime
                : Duration.ZERO;
    }

    void receiveOutput(int workerIndex) {
        scannedWorkers.set(workerIndex);
        finishIfComplete(workerIndex);
        backups.forEach(backup -> backup.finishIfComplete(workerIndex));
    }

    private void finishIfComplete(int workerIndex) {
        boolean isReplayReady = !replayingWorkers.get(workerIndex) || primary.scannedWorkers.get(workerIndex);
        if (!pendingWorkers.get(workerIndex) || !scannedWorkers.get(workerIndex) || !isReplayReady || end.isDone()) {
            return;
        }
        pendingWorkers.clear(workerIndex);
        if (pendingWorkers.isEmpty()) {
            FrameSink sink = openSink.get();
            try {
                sink.finish(SplitCoverage.ofScan(0, collectSplits()));
                if (sink.flush() == null) {
                    outcome.complete(null);
                    end.complete(null);
                }
            } catch (ZaffreException e) {
                outcome.completeExceptionally(e);
            }
        }
    }

    /** A split whose reader has no task in the primary attempt, or was replaced without a replica, is missing from the result. */
    private SplitSet collectSplits() {
        Set<Integer> replaced = primary == null ? Set.of() : spec.backup().replacedWorkers();
        WorkerStates states = spec.layout().workers();
        SplitSet splits = SplitSet.EMPTY;
        for (Split split : simulation.listSplits(
                (PlanNode.Scan) spec.layout().fragments().getFirst().getSource())) {
            List<Integer> holders = simulation.listHolders((int) split.fileId()).stream()
                    .map(this::findIndex)
                    .toList();
            List<Integer> members = holders.stream()
                    .filter(index -> index != WorkerStates.NO_WORKER)
                    .toList();
            ReadUnit unit = ReadUnit.of(split, FileDistribution.NO_BUCKET, false, Map.of());
            int reader = new SplitAssignment(states, states.chooseHolder(members, unit), replaced)
                    .chooseReader(members, unit);
            // An inner task of the primary attempt that a backup replays has the rows of workers without a part in that
            // backup.
            if (reader != WorkerStates.NO_WORKER
                    && (workers.get(reader) || (primary != null && primary.workers.get(reader)))) {
                splits = splits.add(SplitSet.ofRange(split.id(), split.id() + 1));
            }
        }
        return splits;
    }

    @Override
    public CompletableFuture<Void> start() {
        return outcome;
    }

    @Override
    public CompletableFuture<?> bufferOutputs(Set<Integer> fragmentIds) {
        throw new UnsupportedOperationException("A simulated result has no rows");
    }

    @Override
    public CompletableFuture<Void> readAhead() {
        throw new UnsupportedOperationException("A simulated result has no rows");
    }

    @Override
    public void markDelivering() {
        throw new UnsupportedOperationException("A simulated result has no rows");
    }

    @Override
    public void cancel() {
        simulation.clock.execute(() -> end.complete(null));
    }

    @Override
    public CompletableFuture<Void> getEnd() {
        return end;
    }

    @Override
    public Usage observeUsage() {
        return Usage.NONE;
    }

    @Override
    public Usage getUsage() {
        return Usage.NONE;
    }

    @Override
    public Work getProducerWork() {
        return Work.NONE;
    }
}
