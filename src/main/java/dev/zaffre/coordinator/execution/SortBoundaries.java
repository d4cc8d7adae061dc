package dev.zaffre.coordinator.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.sort.RowOrder;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.SortKey;
import dev.zaffre.sql.logical.Types;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds the rows of a sorted result at which a sort key changes. Every attempt has the same rows before them, however it orders ties. */
final class SortBoundaries {
    /** The sort keys among the result's columns; empty if another attempt may compute other rows. */
    private final List<SortKey> keys;

    SortBoundaries(QueryPlan plan) {
        keys = SortKey.listAscending(
                hasRepeatableValues(plan) ? findKeyIndexes(plan, plan.getRoot().root()) : List.of());
    }

    boolean areKnown() {
        return !keys.isEmpty();
    }

    /** Returns the first of {@code rows} that is known not to be tied with its predecessor. */
    OptionalInt findFirstBoundary(Batch rows) {
        RowOrder order = new RowOrder(keys);
        return IntStream.range(1, rows.rowCount())
                .filter(row -> order.compareRows(rows, row - 1, rows, row) != 0)
                .findFirst();
    }

    private static List<Integer> findKeyIndexes(QueryPlan plan, PlanNode step) {
        return switch (step) {
            case PlanNode.Sort sort ->
                sort.order().stream().map(SortKey::columnIndex).toList();
            case PlanNode.Project project -> {
                List<Integer> inputIndexes = findKeyIndexes(plan, project.input());
                yield IntStream.range(0, project.projections().size())
                        .filter(index -> project.projections().get(index) instanceof ColumnReference column
                                && inputIndexes.contains(column.index()))
                        .boxed()
                        .toList();
            }
            case PlanNode.RemoteSource source
            when source.fragmentIds().size() == 1 -> {
                Fragment producer = plan.fragments().get(source.fragmentIds().getFirst());
                boolean keepsOrder = producer.output() instanceof Output.Merge
                        || producer.output() instanceof Output.Concatenate
                        || producer.placement() == Fragment.Placement.SINGLE;
                yield keepsOrder ? findKeyIndexes(plan, producer.root()) : List.of();
            }
            default -> List.of();
        };
    }

    private static boolean hasRepeatableValues(QueryPlan plan) {
        return plan.images().stream()
                        .allMatch(spec ->
                                !(spec instanceof ImageSpec.QueryImage image) || hasRepeatableValues(image.plan()))
                && plan.fragments().stream()
                        .flatMap(fragment -> fragment.listSteps().stream())
                        .allMatch(SortBoundaries::isIndependentOfRowOrder);
    }

    private static boolean isIndependentOfRowOrder(PlanNode step) {
        return switch (step) {
            case PlanNode.Scan _,
                    PlanNode.Values _,
                    PlanNode.RemoteSource _,
                    PlanNode.Project _,
                    PlanNode.Expand _,
                    PlanNode.BroadcastJoin _,
                    PlanNode.ImageRows _,
                    PlanNode.PartitionedJoin _ -> true;
            case PlanNode.Sort sort -> sort.limit() == Long.MAX_VALUE;
            case PlanNode.Aggregate aggregate ->
                aggregate.input().getOutputTypes().stream().noneMatch(Types::isApproximate)
                        && aggregate.calls().stream()
                                .map(AggregateCall::function)
                                .noneMatch(function -> function == AggregateCall.Function.ANY_VALUE
                                        || function == AggregateCall.Function.POWER_SUMS);
            default -> false;
        };
    }
}
