package dev.zaffre.dispatch.layout;

import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects {@code producers} to one task, through inner nodes if that task would have too many streams. */
record GatherTree(TaskLayout layout, List<TaskGroupBuilder> producers, TaskGroupBuilder consumer) {
    /** With more rows than this in each stream, the bytes cost the coordinator more than the streams do. */
    private static final long MAX_FORWARDED_ROWS_PER_STREAM = 1_000;

    void connect() {
        Fragment fragment = producers.getFirst().fragment;
        Output output = fragment.output() instanceof Output.Gather ? new Output.Gather(null) : fragment.output();
        WorkerGrid grid = layout.getSpec().getGrid();
        PlanNode innerChain = chooseInnerChain(fragment, grid);
        List<TaskGroupBuilder> level = producers;
        for (int depth = Math.max(1, grid.getMaxDepth()); innerChain != null && depth > 0; depth--) {
            if (TaskGroupBuilder.countTasks(level) > grid.countRanges(depth)) {
                List<TaskGroupBuilder> parents = new ArrayList<>();
                TaskGroupBuilder.groupByRange(level, grid, depth)
                        .forEach((range, children) -> parents.add(addParent(range, children, innerChain, output)));
                level = parents;
            }
        }
        new Hop(output, List.of(consumer)).connect(level);
    }

    /** Returns the steps of the inner nodes; absent if the rows go straight to the consumer. */
    private @Nullable PlanNode chooseInnerChain(Fragment fragment, WorkerGrid grid) {
        PlanNode forwarder =
                new PlanNode.RemoteSource(List.of(), fragment.root().getOutputTypes());
        // A tree sends forwarded rows twice. A worker needs it nevertheless, because it has connections to few others.
        boolean forwards = grid.workerCount() > grid.fanIn()
                && (consumer.workerIndex != TaskLayout.COORDINATOR
                        || consumer.fragment.estimatedInputRowCount() / producers.size()
                                < MAX_FORWARDED_ROWS_PER_STREAM);
        return switch (fragment.output()) {
            case Output.Gather gather -> gather.combiner() == null && forwards ? forwarder : gather.combiner();
            case Output.Merge _ -> forwarder;
            default -> null;
        };
    }

    private TaskGroupBuilder addParent(
            Range range, List<TaskGroupBuilder> children, PlanNode innerChain, Output output) {
        if (TaskGroupBuilder.countTasks(children) == 1) {
            return children.getFirst();
        }
        LayoutSpec spec = layout.getSpec();
        int workerIndex =
                consumer.workerIndex == TaskLayout.COORDINATOR ? spec.findHead(range) : spec.findWorker(range, 0);
        TaskGroupBuilder parent =
                layout.addGroup(preferChild(workerIndex, children), 1, children.getFirst().fragment, innerChain);
        new Hop(output, List.of(parent)).connect(children);
        return parent;
    }

    /** Keeps a scan of few files on their workers, unless the parent must be in the consumer's column. */
    private int preferChild(int headIndex, List<TaskGroupBuilder> children) {
        boolean mayLeaveColumn =
                consumer.workerIndex == TaskLayout.COORDINATOR || layout.listNearWorkers(producers).length > 0;
        if (!mayLeaveColumn || children.stream().anyMatch(child -> child.workerIndex == headIndex)) {
            return headIndex;
        }
        int[] nearWorkers = layout.listNearWorkers(children);
        return nearWorkers.length == 0
                ? headIndex
                : nearWorkers[(int) (layout.getSpec().getColumn() * nearWorkers.length)];
    }
}
