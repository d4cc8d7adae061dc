package dev.zaffre.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chain of steps that runs as one or more single-threaded tasks.
 *
 * @param estimatedInputRowCount the rows that the source of the chain emits; it sets the number of tasks
 * @param requiredWorkerId the worker that a SINGLE fragment must run on; absent for any
 */
public record Fragment(
        int id,
        PlanNode root,
        Placement placement,
        Output output,
        long estimatedInputRowCount,
        @Nullable String requiredWorkerId) {

    /** Where the tasks run. */
    public enum Placement {
        /** On the workers that hold the splits of the chain's Scan. */
        SOURCE,
        /** One task for each hash or range partition, on workers. */
        PARTITIONED,
        /** One task on one worker. */
        SINGLE,
        /** One task on the coordinator, which emits the result. It has no scan and no join, and handles few rows or none. */
        ROOT
    }

    /** Returns the steps from the source to the root. */
    public List<PlanNode> listSteps() {
        return root.listSteps();
    }

    public boolean hasLookups() {
        return listSteps().stream().anyMatch(PlanNode.LookupJoin.class::isInstance);
    }

    /** Returns whether a step of {@code chain} keeps rows or groups, so that its need for space depends on its input. */
    public static boolean accumulatesRows(PlanNode chain) {
        return chain.listSteps().stream().anyMatch(step -> switch (step) {
            case PlanNode.Aggregate _,
                    PlanNode.Sort _,
                    PlanNode.GroupSort _,
                    PlanNode.Window _,
                    PlanNode.PartitionedJoin _,
                    PlanNode.RecursionStart _ -> true;
            default -> false;
        });
    }

    /** Returns whether the rows go into the image of a table, which queries share. */
    public boolean feedsTableImage() {
        return root instanceof PlanNode.CompressStrings;
    }

    public Fragment withRoot(PlanNode newRoot) {
        return new Fragment(id, newRoot, placement, output, estimatedInputRowCount, requiredWorkerId);
    }

    public PlanNode getSource() {
        return listSteps().getFirst();
    }
}
