package dev.zaffre.dispatch.layout;

import dev.zaffre.exchange.InputOrder;
import dev.zaffre.exchange.Partitioner;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.table.metadata.Split;
import java.util.List;
import java.util.Map;

/**
 * The tasks that run one chain of steps on one node. They have consecutive ids, which are unique in their attempt.
 *
 * @param fragmentId the fragment whose steps they run, or whose output they pass on if they are {@code inner} nodes
 * @param feedsRoot whether they run a fragment that the root fragment reads
 * @param firstReplayedTaskId the first of the primary attempt's tasks whose output they repeat, or {@link #NO_TASK}
 * @param splits what the tasks scan, from one shared queue
 * @param sourceWorkersByInput the workers of the producers that read no streams themselves, by their first input index
 */
public record TaskGroup(
        int fragmentId,
        boolean inner,
        boolean feedsRoot,
        PlanNode root,
        int firstTaskId,
        int taskCount,
        int firstReplayedTaskId,
        AssignedSplits splits,
        Input input,
        Map<Integer, Integer> sourceWorkersByInput,
        Route route) {
    public static final int NO_TASK = -1;

    public boolean isReplay() {
        return firstReplayedTaskId != NO_TASK;
    }

    /** Returns into how many ranges the tasks divide their splits: one each if whole buckets keep their groups apart. */
    public int countLanes() {
        return route.output() instanceof Output.Hash hash && hash.buckets() != null ? taskCount : 1;
    }

    public long countScannedRows() {
        return splits.scanned().stream().mapToLong(Split::rowCount).sum();
    }

    /** Returns whether the tasks pass their input on without decoding it. */
    public boolean forwardsFrames() {
        return forwardsFrames(root, input, route.output());
    }

    static boolean forwardsFrames(PlanNode root, Input input, Output output) {
        return root instanceof PlanNode.RemoteSource
                && input.order() != InputOrder.MERGED
                && (output instanceof Output.Gather || input.isPartitioned());
    }

    /** A worker's splits of one scan: those to read, and those that it accounts for, pruned ones included. */
    public record AssignedSplits(List<Split> scanned, SplitSet covered) {
        public static final AssignedSplits NONE = new AssignedSplits(List.of(), SplitSet.EMPTY);
    }

    /**
     * The streams that each task reads.
     *
     * @param isPartitioned whether the tag of each frame names the one of the task's consumers that its rows are for
     */
    public record Input(int streamCount, InputOrder order, List<SortKey> mergeOrder, boolean isPartitioned) {
        static final Input NONE = new Input(0, InputOrder.ARRIVAL, List.of(), false);
    }

    /**
     * Where the rows go. Each task has one stream to every task of {@code destinations}, in partition order.
     *
     * @param firstInputIndex the index of the group's first task among the inputs of each consumer
     * @param hashSeed differs between the two hops of a shuffle, so that the second can split a partition of the first
     * @param rangeBounds the bounds between the partitions of a range output
     * @param destinationsByBucket the index in {@code destinations} for each of the output's buckets; empty if the hash of
     *     the keys alone chooses the consumer
     * @param hashesRows whether the frames may be spooled as they are
     * @param unhashedColumns the columns that those hashes omit
     * @param forwardedPartitionCount how many consecutive partitions share each stream, whose consumer forwards their frames; 0 if
     *     each stream is one partition
     * @param awaitsDemand whether no frame leaves before the consumer starts to read its stream
     */
    public record Route(
            Output output,
            List<Destination> destinations,
            int firstInputIndex,
            long hashSeed,
            List<List<Literal>> rangeBounds,
            List<Integer> destinationsByBucket,
            boolean hashesRows,
            List<Integer> unhashedColumns,
            int forwardedPartitionCount,
            boolean awaitsDemand) {
        /** Returns the route of the root task, which writes the result. */
        static Route createForResult(List<Integer> unhashedColumns) {
            return new Route(
                    new Output.Gather(null), List.of(), 0, 0, List.of(), List.of(), true, unhashedColumns, 0, false);
        }

        public int countPartitions() {
            return destinations.stream().mapToInt(Destination::taskCount).sum() * Math.max(1, forwardedPartitionCount);
        }

        /** Returns the partitioner of one task with the output {@code hash}. All destinations have the same number of tasks. */
        public Partitioner createHashPartitioner(Output.Hash hash) {
            int taskCount = destinations.getFirst().taskCount();
            Output.Buckets buckets = hash.buckets();
            return buckets == null || destinationsByBucket.isEmpty()
                    ? Partitioner.byHash(hash.keys(), hashSeed, countPartitions())
                    : new BucketRouter(
                            buckets.keys(),
                            destinationsByBucket,
                            Partitioner.byHash(hash.keys(), hashSeed, taskCount),
                            taskCount);
        }
    }

    /** Consumer tasks on one worker of the view, or on {@link TaskLayout#COORDINATOR}. */
    public record Destination(int workerIndex, int firstTaskId, int taskCount) {}
}
