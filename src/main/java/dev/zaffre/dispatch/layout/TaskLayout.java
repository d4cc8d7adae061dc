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
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The tasks of one attempt, and the nodes that run them. It depends on its {@link LayoutSpec} alone. */
public final class TaskLayout {
    /** The worker index of the root task. */
    public static final int COORDINATOR = -1;

    private final LayoutSpec spec;
    private final List<GroupDraft> drafts = new ArrayList<>();
    private int nextTaskId;

    public TaskLayout(LayoutSpec spec) {
        this.spec = spec;
        var _ = addFragment(spec.fragments().getLast());
    }

    public LayoutSpec getSpec() {
        return spec;
    }

    /** Returns the indexes of the workers that have a task. */
    public BitSet findWorkers() {
        BitSet workers = new BitSet();
        for (GroupDraft draft : drafts) {
            if (draft.workerIndex != COORDINATOR) {
                workers.set(draft.workerIndex);
            }
        }
        return workers;
    }

    /** Returns the number of partitions into which the output of {@code producer} is cut. */
    public int countPartitions(Fragment producer) {
        return drafts.stream()
                .filter(draft -> !draft.isInner()
                        && draft.fragment.getSource() instanceof PlanNode.RemoteSource source
                        && source.fragmentIds().contains(producer.id()))
                .mapToInt(draft -> draft.taskCount)
                .sum();
    }

    /**
     * Returns the groups of one node.
     *
     * @param splits gives that node's splits of a SOURCE fragment
     * @param boundsByFragment the bounds between the partitions of each range output; none if it has no rows
     */
    public List<TaskGroup> listGroups(
            int workerIndex,
            Function<Fragment, AssignedSplits> splits,
            Map<Integer, List<List<Literal>>> boundsByFragment) {
        List<TaskGroup> groups = new ArrayList<>();
        for (GroupDraft draft : drafts) {
            if (draft.workerIndex == workerIndex) {
                groups.add(draft.toGroup(splits, boundsByFragment.getOrDefault(draft.fragment.id(), List.of())));
            }
        }
        return groups;
    }

    GroupDraft addDraft(int workerIndex, int taskCount, Fragment fragment, @Nullable PlanNode innerChain) {
        drafts.add(new GroupDraft(workerIndex, nextTaskId, taskCount, fragment, innerChain));
        nextTaskId += taskCount;
        return drafts.getLast();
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

    /** Places a fragment and everything that feeds it, and returns its own groups. */
    private List<GroupDraft> addFragment(Fragment fragment) {
        if (!(fragment.getSource() instanceof PlanNode.RemoteSource source)) {
            return fragment.placement() == Placement.SOURCE ? addScan(fragment) : List.of(addSingleTask(fragment));
        }
        List<GroupDraft> producers = new ArrayList<>();
        for (int fragmentId : source.fragmentIds()) {
            producers.addAll(addFragment(spec.fragments().get(fragmentId)));
        }
        if (fragment.placement() == Placement.PARTITIONED) {
            return new Shuffle(this, producers, fragment).addReducers();
        }
        GroupDraft consumer = addSingleTask(fragment);
        new GatherTree(this, producers, consumer).connect();
        return List.of(consumer);
    }

    private List<GroupDraft> addScan(Fragment fragment) {
        byte[] taskCounts = Objects.requireNonNull(spec.scansByFragment().get(fragment.id()))
                .taskCounts();
        List<GroupDraft> groups = new ArrayList<>();
        for (int workerIndex = 0; workerIndex < taskCounts.length; workerIndex++) {
            if (taskCounts[workerIndex] > 0) {
                groups.add(addDraft(workerIndex, taskCounts[workerIndex], fragment, null));
            }
        }
        return groups.isEmpty() ? List.of(addSingleTask(fragment)) : groups;
    }

    private GroupDraft addSingleTask(Fragment fragment) {
        if (fragment.placement() == Placement.ROOT) {
            return addDraft(COORDINATOR, 1, fragment, null);
        }
        List<Range> rows = spec.getGrid().listRows();
        int firstRow = (int) (spec.drawFraction(2 + fragment.id()) * rows.size());
        int workerIndex = selectInColumn(rows, firstRow, 1, row -> spec.findWorker(row, 0))[0];
        return addDraft(spec.workersByFragment().getOrDefault(fragment.id(), workerIndex), 1, fragment, null);
    }
}
