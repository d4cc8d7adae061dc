package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the tasks of a backup attempt from those of the primary attempt.
 *
 * <p>A hop is affected if one of its ends is on a replaced worker or follows an affected hop. All consumers of an affected
 * hop run again, so they read the same execution of each producer. Its other producers replay their retained output, and
 * the groups that feed those take no part.
 *
 * <p>The root task needs no replay of a stream that has arrived, and reads the producers of an affected relay directly. So a backup
 * for one straggler involves only its grid row and its replicas, on their connections to the coordinator.
 */
final class BackupLayout {
    private final TaskLayout layout;
    private final BackupSpec backup;
    private final WorkerGrid grid;

    /** The grid rows of the replaced workers. A replaced relay may not have started the primary attempt on its row. */
    private final BitSet affectedWorkers = new BitSet();

    private final IdentityHashMap<Hop, Boolean> isAffectedByHop = new IdentityHashMap<>();
    private final Map<Integer, TaskGroupBuilder> copiesByTaskId = new HashMap<>();

    /** The groups of the primary attempt whose streams have arrived, by the placeholders that are connected for them. */
    private final Map<TaskGroupBuilder, TaskGroupBuilder> receivedGroups = new HashMap<>();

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

    /** Adds all groups. Returns the input indexes of the root task that repeat inputs of {@code primaryRoot}, with the indexes of those. */
    Map<Integer, Integer> addGroups(TaskGroupBuilder primaryRoot) {
        var _ = addReplacement(primaryRoot);
        Map<Integer, Integer> primaryInputsByInput = new HashMap<>();
        receivedGroups.forEach((placeholder, group) -> {
            for (int index = 0; index < group.taskCount; index++) {
                primaryInputsByInput.put(placeholder.getFirstInputIndex() + index, group.getFirstInputIndex() + index);
            }
        });
        return primaryInputsByInput;
    }

    /** Adds the groups that produce the output of {@code group} of the primary attempt, and all that feed them. */
    private List<TaskGroupBuilder> addReplacement(TaskGroupBuilder group) {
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
        TaskGroupBuilder first = hop.consumers().getFirst();
        for (TaskGroupBuilder producer : producers) {
            if (first.workerIndex != TaskLayout.COORDINATOR) {
                replacements.addAll(addReplacement(producer));
            } else if (canReuseStreams(producer)) {
                replacements.add(new TaskGroupBuilder(
                        TaskLayout.COORDINATOR, TaskGroup.NO_TASK, producer.taskCount, producer.fragment, null));
                receivedGroups.put(replacements.getLast(), producer);
            } else {
                bypassRelays(producer, first).forEach(source -> replacements.addAll(addReplacement(source)));
            }
        }
        hop.withConsumers(consumers).connect(replacements);
    }

    /** A consumer of an affected shuffle must not be reused, because the other consumers read another execution of its producers. */
    private boolean canReuseStreams(TaskGroupBuilder producer) {
        return IntStream.range(0, producer.taskCount)
                        .allMatch(index -> backup.receivedInputs().contains(producer.getFirstInputIndex() + index))
                && (!isAffected(producer) || sharesNoProducer(producer));
    }

    private static boolean sharesNoProducer(TaskGroupBuilder group) {
        Hop input = group.getInputHop();
        return input == null
                || (input.consumers().size() == 1
                        && group.getProducers().stream().allMatch(BackupLayout::sharesNoProducer));
    }

    /** Returns {@code group}, or its producers if it is an affected relay whose input {@code root} can read. */
    private Stream<TaskGroupBuilder> bypassRelays(TaskGroupBuilder group, TaskGroupBuilder root) {
        // Only the frames for a forwarding task have the row hashes that a forwarding root task needs.
        return group.isInner() && isAffected(group) && (group.forwardsFrames() || !root.forwardsFrames())
                ? group.getProducers().stream().flatMap(producer -> bypassRelays(producer, root))
                : Stream.of(group);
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
        return addCopy(
                group,
                isMoved ? findReplica(group).orElseGet(() -> findSubstitute(group.workerIndex)) : group.workerIndex,
                group.taskCount);
    }

    /** Returns a worker that repeats a scan whose only consumer was {@code group}, on the same worker. */
    private OptionalInt findReplica(TaskGroupBuilder group) {
        Hop input = group.getInputHop();
        // A replica has no connections to the row or the column of the replaced worker.
        if (input == null
                || input.consumers().size() > 1
                || group.isInner()
                || group.getProducers().stream().anyMatch(TaskGroupBuilder::isInner)) {
            return OptionalInt.empty();
        }
        return backup.replicaScans().stream()
                .filter(scan -> scan.replacedIndex() == group.workerIndex
                        && group.getProducers().stream()
                                .anyMatch(producer -> producer.fragment.id() == scan.fragmentId()))
                .mapToInt(BackupSpec.ReplicaScan::workerIndex)
                .skip(backup.shift())
                .findFirst();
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
