package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives the tasks of a backup attempt from those of the primary attempt.
 *
 * <p>A hop is affected if one of its ends is on a replaced worker or follows an affected hop. All consumers of an affected
 * hop run again, so they read the same execution of each producer. Its other producers replay their retained output, and
 * the groups that feed those take no part.
 */
final class BackupLayout {
    private final TaskLayout layout;
    private final BackupSpec backup;
    private final WorkerGrid grid;

    /** The grid rows of the replaced workers. A replaced relay may not have started the primary attempt on its row. */
    private final BitSet affectedWorkers = new BitSet();

    private final IdentityHashMap<Hop, Boolean> isAffectedByHop = new IdentityHashMap<>();
    private final Map<Integer, TaskGroupBuilder> copiesByTaskId = new HashMap<>();

    /** Adds the groups to {@code layout}. */
    BackupLayout(TaskLayout layout, BackupSpec backup) {
        this.layout = layout;
        this.backup = backup;
        grid = layout.getSpec().getGrid();
        for (int workerIndex : backup.replacedWorkers()) {
            Range gridRow = grid.findRange(1, workerIndex);
            affectedWorkers.set(gridRow.start(), gridRow.end());
        }
    }

    /** Adds the groups that produce the output of {@code group} of the primary attempt, and all that feed them. */
    List<TaskGroupBuilder> addReplacement(TaskGroupBuilder group) {
        Hop input = group.getInputHop();
        if (input != null && isAffected(group)) {
            if (!copiesByTaskId.containsKey(group.firstTaskId)) {
                copyHop(input, group.getProducers());
            }
            return List.of(requireNonNull(copiesByTaskId.get(group.firstTaskId)));
        }
        if (!backup.replacedWorkers().contains(group.workerIndex)) {
            TaskGroupBuilder replay = addCopy(group, group.workerIndex, group.taskCount);
            replay.setReplayedGroup(group);
            return List.of(replay);
        }
        List<TaskGroupBuilder> scans = new ArrayList<>();
        for (BackupSpec.ReplicaScan scan : backup.replicaScans()) {
            if (scan.fragmentId() == group.fragment.id() && scan.replacedIndex() == group.workerIndex) {
                scans.add(addCopy(group, scan.workerIndex(), scan.taskCount()));
            }
        }
        // Constant rows, and a scan without splits, need no replica.
        return scans.isEmpty() ? List.of(addMovedCopy(group)) : scans;
    }

    private void copyHop(Hop hop, List<TaskGroupBuilder> producers) {
        List<TaskGroupBuilder> consumers = new ArrayList<>();
        for (TaskGroupBuilder consumer : hop.consumers()) {
            consumers.add(addMovedCopy(consumer));
            copiesByTaskId.put(consumer.firstTaskId, consumers.getLast());
        }
        List<TaskGroupBuilder> replacements = new ArrayList<>();
        producers.forEach(producer -> replacements.addAll(addReplacement(producer)));
        hop.withConsumers(consumers).connect(replacements);
    }

    private boolean isAffected(TaskGroupBuilder group) {
        Hop input = group.getInputHop();
        if (input == null) {
            return isOnAffectedNode(group);
        }
        Boolean isAffected = isAffectedByHop.get(input);
        if (isAffected == null) {
            isAffected = backup.shift() > 0
                    || input.consumers().stream().anyMatch(this::isOnAffectedNode)
                    || group.getProducers().stream().anyMatch(this::isAffected);
            isAffectedByHop.put(input, isAffected);
        }
        return isAffected;
    }

    private boolean isOnAffectedNode(TaskGroupBuilder group) {
        return group.workerIndex == TaskLayout.COORDINATOR || affectedWorkers.get(group.workerIndex);
    }

    private TaskGroupBuilder addMovedCopy(TaskGroupBuilder group) {
        boolean isMoved = group.workerIndex != TaskLayout.COORDINATOR
                && (backup.shift() > 0 || backup.replacedWorkers().contains(group.workerIndex));
        return addCopy(group, isMoved ? findSubstitute(group.workerIndex) : group.workerIndex, group.taskCount);
    }

    private TaskGroupBuilder addCopy(TaskGroupBuilder group, int workerIndex, int taskCount) {
        TaskGroupBuilder copy = layout.addGroup(workerIndex, taskCount, group.fragment, group.innerChain);
        copy.setPrimaryIndex(group.workerIndex);
        copy.setConsumerIndex(group.getConsumerIndex());
        return copy;
    }

    /** The substitute is in the same grid row if possible, and the same in every query, so that its connections stay open. */
    private int findSubstitute(int workerIndex) {
        Range gridRow = grid.findRange(1, workerIndex);
        Range range = gridRow.size() > 1 ? gridRow : new Range(0, grid.workerCount());
        int distance = 1 + (range.size() / 2 + backup.shift()) % Math.max(1, range.size() - 1);
        return layout.getSpec()
                .workers()
                .withoutWorkers(backup.replacedWorkers())
                .findWorker(range, workerIndex - range.start() + distance, WorkerStates.AVOIDED);
    }
}
