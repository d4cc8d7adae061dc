package dev.zaffre.coordinator.scheduling;

import static java.util.Objects.requireNonNull;

import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where an attempt runs, and how its control messages travel.
 *
 * @param workers the members of {@code view} that have a task in {@code layout}
 * @param dispatchSpec the specification whose grid and column relay the control messages
 * @param batched whether the attempt's small messages wait to share packets with those of others
 */
public record AttemptPlacement(
        ClusterView view,
        TaskLayout layout,
        List<WorkerSession> workers,
        LayoutSpec dispatchSpec,
        boolean batched,
        Map<Integer, ScanPlacement> scansByFragment) {
    /** The replicas of a replaced worker have this many times its tasks in all, because they start late. */
    private static final int REPLICA_TASK_FACTOR = 2;

    /** Returns the scans that read the splits of {@code replacedWorkers}; absent if no other worker can do their work. */
    public @Nullable List<BackupSpec.ReplicaScan> placeReplicaScans(Set<Integer> replacedWorkers) {
        LayoutSpec spec = layout.getSpec();
        WorkerStates states = spec.workers();
        if (IntStream.range(0, states.shares().length).filter(states::isHealthy).allMatch(replacedWorkers::contains)) {
            return null;
        }
        List<BackupSpec.ReplicaScan> replicaScans = new ArrayList<>();
        for (Map.Entry<Integer, ScanSpec> entry : spec.scansByFragment().entrySet()) {
            ScanPlacement scan = requireNonNull(scansByFragment.get(entry.getKey()));
            for (int replacedIndex : replacedWorkers) {
                int taskCount = REPLICA_TASK_FACTOR * entry.getValue().taskCounts()[replacedIndex];
                Set<Integer> replicas = taskCount == 0
                        ? Set.of()
                        : scan.findReplicas(
                                view.getMembers().get(replacedIndex).getId(),
                                new SplitAssignment(states, replacedIndex, replacedWorkers));
                if (replicas == null) {
                    return null;
                }
                replicas.forEach(replica -> replicaScans.add(new BackupSpec.ReplicaScan(
                        entry.getKey(),
                        replacedIndex,
                        replica,
                        Math.min(states.taskLimits()[replica], Math.ceilDiv(taskCount, replicas.size())))));
            }
        }
        return replicaScans;
    }

    /** A backup is late already, so its messages wait for no others and pass no relay. */
    public AttemptPlacement placeBackup(BackupSpec backup) {
        return new AttemptPlacement(
                view, new TaskLayout(layout, backup), dispatchSpec.withoutRelays(), false, scansByFragment);
    }

    AttemptPlacement(
            ClusterView view,
            TaskLayout layout,
            LayoutSpec dispatchSpec,
            boolean batched,
            Map<Integer, ScanPlacement> scansByFragment) {
        this(
                view,
                layout,
                layout.findWorkers().stream().mapToObj(view.getMembers()::get).toList(),
                dispatchSpec,
                batched,
                scansByFragment);
    }
}
