package dev.zaffre.dispatch;

import com.google.common.math.LongMath;
import dev.zaffre.common.Futures;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.OutputBuffers;
import dev.zaffre.execution.Task;
import dev.zaffre.memory.SpillSpace;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the spill space that an attempt may still need on this node, and runs its tasks until that bound is small;
 * journal/results-above-the-spool.md. Thread-safe once all groups are added.
 */
final class SpillGrowth {
    /** {@code growthBytes} completes when every task only emits rows. */
    private record Group(int fragmentId, OutputBuffers output, CompletableFuture<Long> growthBytes) {
        long computeMaxGrowth() {
            if (output.whenComplete().isDone()) {
                return 0;
            }
            return growthBytes.getNow(Long.MAX_VALUE);
        }

        CompletableFuture<?> whenGrowthEnds() {
            return CompletableFuture.anyOf(
                    output.whenComplete(),
                    growthBytes.thenCompose(byteCount ->
                            byteCount == 0 ? CompletableFuture.completedFuture(null) : output.whenComplete()));
        }
    }

    private final SpillSpace.Account account;
    private final List<Group> groups = new ArrayList<>();

    SpillGrowth(SpillSpace.Account account) {
        this.account = account;
    }

    /** Adds a group that accumulates rows, before its {@code tasks} start. */
    void addGroup(TaskGroup group, OutputBuffers output, List<Task> tasks) {
        // Measuring would slow every scan, and a recursion is not bounded by its input.
        List<PlanNode> steps = group.root().listSteps();
        boolean isMeasured = steps.stream()
                .noneMatch(step -> step instanceof PlanNode.Scan || step instanceof PlanNode.RecursionStart);
        CompletableFuture<Long> growthBytes =
                isMeasured ? CompletableFuture.completedFuture(0L) : new CompletableFuture<>();
        if (isMeasured) {
            for (Task task : tasks) {
                growthBytes = growthBytes.thenCombine(task.addInputMeter(steps).whenEmitting(), Long::sum);
            }
        }
        groups.add(new Group(group.fragmentId(), output, growthBytes));
    }

    /** Returns the bytes that the tasks may add to their memory or spill files, which is Long.MAX_VALUE while that is unknown. */
    long computeMaxGrowth() {
        return groups.stream().mapToLong(Group::computeMaxGrowth).reduce(0, LongMath::saturatedAdd);
    }

    /** Returns a future that completes when the tasks need no more spill space. */
    CompletableFuture<?> whenComplete() {
        return Futures.whenAllEnd(groups.stream().map(Group::whenGrowthEnds).toList());
    }

    /**
     * Lets the tasks of {@code fragmentIds} spill their output, so that they continue although their consumer is blocked. The future
     * completes when they have read their input and the node has room for their further growth, or else when they have ended.
     */
    CompletableFuture<?> bufferOutputs(Set<Integer> fragmentIds) {
        List<Group> buffered = groups.stream()
                .filter(group -> fragmentIds.contains(group.fragmentId()))
                .toList();
        CompletableFuture<?> inputEnd = whenBounded(buffered);
        if (!inputEnd.isDone()) {
            setMode(buffered, OutputBuffers.Mode.REQUIRED);
        }
        return inputEnd.thenCompose(_ -> {
            boolean hasRoom = account.hasRoomForGrowth(computeMaxGrowth());
            setMode(buffered, hasRoom ? OutputBuffers.Mode.DISABLED : OutputBuffers.Mode.REQUIRED);
            return hasRoom ? CompletableFuture.completedFuture(null) : whenComplete(buffered);
        });
    }

    /** Returns a future that completes when {@link #computeMaxGrowth} is known. */
    CompletableFuture<?> whenBounded() {
        return whenBounded(groups);
    }

    private static CompletableFuture<?> whenBounded(List<Group> awaited) {
        return Futures.whenAllEnd(awaited.stream()
                .map(group -> CompletableFuture.anyOf(
                        group.growthBytes(), group.output().whenComplete()))
                .toList());
    }

    private void setMode(List<Group> buffered, OutputBuffers.Mode mode) {
        account.setBuffersOutput(mode == OutputBuffers.Mode.REQUIRED);
        buffered.forEach(group -> group.output().setMode(mode));
    }

    private static CompletableFuture<Void> whenComplete(List<Group> awaited) {
        return Futures.whenAllEnd(
                awaited.stream().map(group -> group.output().whenComplete()).toList());
    }
}
