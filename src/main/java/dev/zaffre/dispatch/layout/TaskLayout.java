package dev.zaffre.dispatch.layout;

import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The tasks of one attempt, and the nodes that run them. It depends on their specifications alone. */
public final class TaskLayout {
    /** The worker index of the root task. */
    public static final int COORDINATOR = -1;

    /** What the tasks of one node can read. */
    @FunctionalInterface
    public interface LocalInputs {
        LocalInputs NONE = (_, _) -> AssignedSplits.NONE;

        /** Returns the node's part of the splits of {@code fragment} that the primary attempt reads on {@code primaryIndex}. */
        AssignedSplits selectSplits(Fragment fragment, int primaryIndex);

        /** Returns whether the primary attempt has started on the node, and retains its output. */
        default boolean hasRetainedOutputs() {
            return false;
        }
    }

    private final LayoutSpec spec;
    private final List<TaskGroupBuilder> builders = new ArrayList<>();
    private final Map<Integer, Integer> primaryInputsByInput;
    private int nextTaskId;

    public TaskLayout(LayoutSpec spec) {
        this.spec = spec;
        primaryInputsByInput = Map.of();
        var _ = addFragment(spec.fragments().getLast());
    }

    /** Creates the layout of a backup of {@code primary}. */
    public TaskLayout(TaskLayout primary, BackupSpec backup) {
        spec = primary.spec;
        TaskGroupBuilder root = primary.builders.stream()
                .filter(builder -> builder.workerIndex == COORDINATOR)
                .findFirst()
                .orElseThrow();
        primaryInputsByInput = new BackupLayout(this, backup).addGroups(root);
    }

    /** Returns the inputs of a backup's root task that no task produces, with the inputs of the primary root task that they repeat. */
    public Map<Integer, Integer> getPrimaryInputsByInput() {
        return primaryInputsByInput;
    }

    /** Returns whether a worker runs a relay, a reducer or another task that reads streams. */
    public boolean hasConsumerOnWorker() {
        return builders.stream()
                .anyMatch(builder -> builder.workerIndex != COORDINATOR && builder.getInputHop() != null);
    }

    public LayoutSpec getSpec() {
        return spec;
    }

    /** Returns the indexes of the workers that have a task. */
    public BitSet findWorkers() {
        BitSet workers = new BitSet();
        for (TaskGroupBuilder builder : builders) {
            if (builder.workerIndex != COORDINATOR) {
                workers.set(builder.workerIndex);
            }
        }
        return workers;
    }

    /** Returns the number of partitions into which the output of {@code producer} is cut. */
    public int countPartitions(Fragment producer) {
        return builders.stream()
                .filter(builder -> !builder.isInner()
                        && builder.fragment.getSource() instanceof PlanNode.RemoteSource source
                        && source.fragmentIds().contains(producer.id()))
                .mapToInt(builder -> builder.taskCount)
                .sum();
    }

    /**
     * Returns the groups of one node.
     *
     * @param boundsByFragment the bounds between the partitions of each range output; none if it has no rows
     */
    public List<TaskGroup> listGroups(
            int workerIndex, LocalInputs inputs, Map<Integer, List<List<Literal>>> boundsByFragment) {
        List<TaskGroup> groups = new ArrayList<>();
        for (TaskGroupBuilder builder : builders) {
            if (builder.workerIndex == workerIndex) {
                groups.add(
                        builder.toGroup(inputs, spec, boundsByFragment.getOrDefault(builder.fragment.id(), List.of())));
            }
        }
        return groups;
    }

    TaskGroupBuilder addGroup(int workerIndex, int taskCount, Fragment fragment, @Nullable PlanNode innerChain) {
        builders.add(new TaskGroupBuilder(workerIndex, nextTaskId, taskCount, fragment, innerChain));
        nextTaskId += taskCount;
        return builders.getLast();
    }

    /** Returns the workers of {@code column} in {@code count} rows from {@code firstRow} on. Spare rows replace slow workers. */
    int[] selectInColumn(List<Range> rows, int firstRow, int count, ToIntFunction<Range> column) {
        int[] workerIndexes = new int[count];
        int selectedCount = 0;
        for (int step = 0; selectedCount < count; step++) {
            int workerIndex = column.applyAsInt(rows.get((firstRow + step) % rows.size()));
            if (!spec.workers().isSlow(workerIndex) || rows.size() - step == count - selectedCount) {
                workerIndexes[selectedCount++] = workerIndex;
            }
        }
        return workerIndexes;
    }

    /**
     * Returns the workers of a few {@code producers} that can also run their consumers, so that a small query starts on no further
     * worker. It is empty if there are more producers than one task has streams from.
     */
    int[] listNearWorkers(List<TaskGroupBuilder> producers) {
        WorkerStates workers = spec.workers();
        return producers.size() > spec.limits().fanIn()
                ? new int[0]
                : producers.stream()
                        .mapToInt(producer -> producer.workerIndex)
                        .filter(index -> workers.shares()[index] == WorkerStates.FULL_SHARE && !workers.isSlow(index))
                        .distinct()
                        .toArray();
    }

    /** Places a fragment and everything that feeds it, and returns its own groups. */
    private List<TaskGroupBuilder> addFragment(Fragment fragment) {
        if (!(fragment.getSource() instanceof PlanNode.RemoteSource source)) {
            return fragment.placement() == Placement.SOURCE
                    ? addScan(fragment)
                    : List.of(addSingleTask(fragment, new int[0]));
        }
        List<TaskGroupBuilder> producers = new ArrayList<>();
        for (int fragmentId : source.fragmentIds()) {
            producers.addAll(addFragment(spec.fragments().get(fragmentId)));
        }
        if (fragment.placement() == Placement.PARTITIONED) {
            return new Shuffle(this, producers, fragment).addReducers();
        }
        TaskGroupBuilder consumer = addSingleTask(fragment, listNearWorkers(producers));
        new GatherTree(this, producers, consumer).connect();
        return List.of(consumer);
    }

    private List<TaskGroupBuilder> addScan(Fragment fragment) {
        byte[] taskCounts = Objects.requireNonNull(spec.scansByFragment().get(fragment.id()))
                .taskCounts();
        List<TaskGroupBuilder> groups = new ArrayList<>();
        for (int workerIndex = 0; workerIndex < taskCounts.length; workerIndex++) {
            if (taskCounts[workerIndex] > 0) {
                groups.add(addGroup(workerIndex, taskCounts[workerIndex], fragment, null));
            }
        }
        return groups.isEmpty() ? List.of(addSingleTask(fragment, new int[0])) : groups;
    }

    /** Prefers one of {@code nearWorkers}. */
    private TaskGroupBuilder addSingleTask(Fragment fragment, int[] nearWorkers) {
        if (fragment.placement() == Placement.ROOT) {
            return addGroup(COORDINATOR, 1, fragment, null);
        }
        double fraction = spec.drawFraction(2 + fragment.id());
        List<Range> rows = spec.getGrid().listRows();
        int workerIndex = nearWorkers.length > 0
                ? nearWorkers[(int) (fraction * nearWorkers.length)]
                : selectInColumn(rows, (int) (fraction * rows.size()), 1, row -> spec.findWorker(row, 0))[0];
        return addGroup(spec.workersByFragment().getOrDefault(fragment.id(), workerIndex), 1, fragment, null);
    }
}
