package dev.zaffre.dispatch;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.exchange.InputOrder;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.storage.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that run one chain of steps on one node. They have consecutive ids, which are unique in their attempt.
 *
 * @param splits what the tasks scan, from one shared queue
 */
public record TaskGroup(PlanNode root, int firstTaskId, int taskCount, List<Split> splits, Input input, Route route) {

    public long countScannedRows() {
        return splits.stream().mapToLong(Split::rowCount).sum();
    }

    /** Returns whether the tasks pass their input on without decoding it. */
    public boolean forwardsFrames() {
        return root instanceof PlanNode.RemoteSource
                && input.order() != InputOrder.MERGED
                && route.output() instanceof Output.Gather;
    }

    /** The streams that each task reads. */
    public record Input(int streamCount, InputOrder order, List<SortKey> mergeOrder) {
        public static final Input NONE = new Input(0, InputOrder.ARRIVAL, List.of());
    }

    /**
     * Where the rows go. Each task has one stream to every task of {@code destinations}, in partition order.
     *
     * @param firstInputIndex the index of the group's first task among the inputs of each consumer
     * @param rangeBounds the bounds between the partitions of a range output
     * @param hashesRows whether the frames are spooled as they are
     */
    public record Route(
            Output output,
            List<Destination> destinations,
            int firstInputIndex,
            List<List<Literal>> rangeBounds,
            boolean hashesRows) {
        /** The route of the root task, which writes the result. */
        public static final Route RESULT = new Route(new Output.Gather(null), List.of(), 0, List.of(), true);
    }

    /** Consumer tasks on one node; {@code address} is absent for the query's coordinator. */
    public record Destination(@Nullable NodeAddress address, int firstTaskId, int taskCount) {}
}
