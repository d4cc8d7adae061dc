package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.TaskGroup.Destination;
import dev.zaffre.dispatch.layout.TaskGroup.Input;
import dev.zaffre.dispatch.layout.TaskGroup.Route;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A task group that is placed. Every node places all groups of an attempt, and completes only its own. */
final class TaskGroupBuilder {
    final int workerIndex;
    final int taskCount;
    final Fragment fragment;
    final @Nullable PlanNode innerChain;
    final int firstTaskId;
    private Input input = Input.NONE;
    private @Nullable Hop output;
    private int firstInputIndex;
    private int consumerIndex = Hop.ALL_CONSUMERS;
    private @Nullable Hop inputHop;
    private List<TaskGroupBuilder> producers = List.of();
    private int primaryIndex;
    private @Nullable TaskGroupBuilder replayedGroup;

    /** Places tasks of {@code fragment}, or with an {@code innerChain} tasks between it and its consumer. */
    TaskGroupBuilder(
            int workerIndex, int firstTaskId, int taskCount, Fragment fragment, @Nullable PlanNode innerChain) {
        this.workerIndex = workerIndex;
        primaryIndex = workerIndex;
        this.firstTaskId = firstTaskId;
        this.taskCount = taskCount;
        this.fragment = fragment;
        this.innerChain = innerChain;
    }

    static int countTasks(List<TaskGroupBuilder> groups) {
        int taskCount = 0;
        for (TaskGroupBuilder group : groups) {
            taskCount += group.taskCount;
        }
        return taskCount;
    }

    /** Returns {@code groups} by the range at {@code depth} that their worker is in. */
    static Map<Range, List<TaskGroupBuilder>> groupByRange(List<TaskGroupBuilder> groups, WorkerGrid grid, int depth) {
        Map<Range, List<TaskGroupBuilder>> groupsByRange = new LinkedHashMap<>();
        Range range = new Range(0, 0);
        List<TaskGroupBuilder> members = new ArrayList<>();
        for (TaskGroupBuilder group : groups) {
            if (!range.contains(group.workerIndex)) {
                range = grid.findRange(depth, group.workerIndex);
                members = groupsByRange.computeIfAbsent(range, _ -> new ArrayList<>());
            }
            members.add(group);
        }
        return groupsByRange;
    }

    void setInput(Input streams, Hop hop, List<TaskGroupBuilder> hopProducers) {
        input = streams;
        inputHop = hop;
        producers = hopProducers;
    }

    @Nullable
    Hop getInputHop() {
        return inputHop;
    }

    List<TaskGroupBuilder> getProducers() {
        return producers;
    }

    /** Sets the worker that runs the corresponding group of the primary attempt. */
    void setPrimaryIndex(int index) {
        primaryIndex = index;
    }

    /** Makes the tasks repeat the output of {@code group} of the primary attempt. */
    void setReplayedGroup(TaskGroupBuilder group) {
        replayedGroup = group;
    }

    /** Returns the index, in the output hop, of the only consumer that the tasks have rows for, or {@link Hop#ALL_CONSUMERS}. */
    int getConsumerIndex() {
        return consumerIndex;
    }

    void setConsumerIndex(int index) {
        consumerIndex = index;
    }

    void setOutput(Hop hop, int inputIndex) {
        output = hop;
        firstInputIndex = inputIndex;
    }

    int getFirstInputIndex() {
        return firstInputIndex;
    }

    boolean isInner() {
        return innerChain != null;
    }

    boolean forwardsFrames() {
        return TaskGroup.forwardsFrames(getRoot(), input, output == null ? fragment.output() : output.output());
    }

    Destination toDestination() {
        return new Destination(workerIndex, firstTaskId, taskCount);
    }

    TaskGroup toGroup(TaskLayout.LocalInputs inputs, LayoutSpec spec, List<List<Literal>> rangeBounds) {
        Fragment root = spec.fragments().getLast();
        // The first frames of thousands of sorted ranges would wait in the coordinator's memory.
        boolean awaitsDemand = fragment.output() instanceof Output.Concatenate
                && spec.limits().sizesByCores()
                && firstInputIndex
                        >= Math.min(
                                ShuffleSize.CHEAP_STREAM_COUNT, spec.limits().maxStreamCount());
        // A group without input streams can run again if its output is not retained.
        int replayedTaskId = replayedGroup != null && (replayedGroup.inputHop != null || inputs.hasRetainedOutputs())
                ? replayedGroup.firstTaskId
                : TaskGroup.NO_TASK;
        boolean isScan = !isInner() && fragment.placement() == Placement.SOURCE && replayedTaskId == TaskGroup.NO_TASK;
        List<Integer> unhashedColumns =
                root.output() instanceof Output.Gather result ? result.unhashedColumns() : List.of();
        return new TaskGroup(
                fragment.id(),
                isInner(),
                !isInner()
                        && root.getSource() instanceof PlanNode.RemoteSource source
                        && source.fragmentIds().contains(fragment.id()),
                getRoot(),
                firstTaskId,
                taskCount,
                replayedTaskId,
                isScan ? inputs.selectSplits(fragment, primaryIndex) : AssignedSplits.NONE,
                input,
                findSourceWorkers(),
                output == null
                        ? Route.createForResult(unhashedColumns)
                        : output.toRoute(consumerIndex, firstInputIndex, rangeBounds, unhashedColumns, awaitsDemand));
    }

    private Map<Integer, Integer> findSourceWorkers() {
        Map<Integer, Integer> workersByInput = new HashMap<>();
        for (TaskGroupBuilder producer : producers) {
            if (producer.inputHop == null
                    && requireNonNull(inputHop).selectConsumers(producer.consumerIndex).stream()
                            .anyMatch(consumer -> consumer.firstTaskId == firstTaskId)) {
                workersByInput.put(producer.firstInputIndex, producer.workerIndex);
            }
        }
        return workersByInput;
    }

    private PlanNode getRoot() {
        return innerChain == null ? fragment.root() : innerChain;
    }
}
