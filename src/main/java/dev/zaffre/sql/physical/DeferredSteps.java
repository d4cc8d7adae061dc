package dev.zaffre.sql.physical;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Layout;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A chain whose last steps only add strings to its rows, cut in two so that these steps can follow a shuffle and a sort. The shuffle
 * then carries the keys of the joins instead of their strings; journal/joins-after-range-shuffles.md.
 *
 * @param rows the steps before the shuffle, which drop every row that the whole chain drops
 * @param order the keys of the sort, over {@code rows}
 * @param steps the steps that turn the sorted {@code rows} into those of the whole chain, in the same order
 */
record DeferredSteps(PlanNode rows, List<SortKey> order, List<PlanNode> steps) {
    /** Returns the cut of {@code chain} with the fewest strings. It may defer nothing. */
    static DeferredSteps cutChain(PlanNode chain, List<SortKey> order) {
        DeferredSteps best = new DeferredSteps(chain, order, List.of());
        List<PlanNode> allSteps = chain.listSteps();
        List<SortKey> keys = order;
        for (int index = allSteps.size() - 1;
                keepsRows(allSteps.get(index)) || isInnerJoin(allSteps.get(index));
                index--) {
            PlanNode step = allSteps.get(index);
            keys = keys.stream()
                    .map(key -> new SortKey(
                            PlanChains.findInputColumn(step, key.columnIndex()), key.descending(), key.nullsFirst()))
                    .toList();
            if (keys.stream().anyMatch(key -> key.columnIndex() == PlanChains.NO_COLUMN)) {
                break;
            }
            PlanNode input = requireNonNull(step.input());
            if (countStrings(input) < countStrings(best.rows) && isDeterministic(input)) {
                best = new DeferredSteps(
                        isInnerJoin(step) ? createSemiJoin((PlanNode.BroadcastJoin) step) : input,
                        keys,
                        allSteps.subList(index, allSteps.size()));
            }
            if (isInnerJoin(step)) {
                break;
            }
        }
        return best;
    }

    /** Returns the deferred steps over {@code sortedRows}. */
    PlanNode appendSteps(PlanNode sortedRows) {
        PlanNode chain = sortedRows;
        for (PlanNode step : steps) {
            chain = PlanChains.replaceInput(step, chain);
        }
        return chain;
    }

    /** A lookup of local keys stays on the workers that cache them. */
    private static boolean keepsRows(PlanNode step) {
        return switch (step) {
            case PlanNode.Project project -> project.filter() == null;
            case PlanNode.LookupJoin join -> join.joinType() == JoinType.LEFT && !join.hasLocalKeys();
            case PlanNode.BroadcastJoin join -> join.joinType() == JoinType.LEFT;
            default -> false;
        };
    }

    private static boolean isInnerJoin(PlanNode step) {
        return step instanceof PlanNode.BroadcastJoin join && join.joinType() == JoinType.INNER;
    }

    /** Otherwise the sort leaves ties, which a later join would make impossible to resume. */
    private static boolean isDeterministic(PlanNode chain) {
        return chain.listSteps().stream()
                .noneMatch(step -> step instanceof PlanNode.LookupJoin || step instanceof PlanNode.RandomColumn);
    }

    private static long countStrings(PlanNode step) {
        return step.getOutputTypes().stream()
                .filter(type -> type.getLayout() == Layout.STRING)
                .count();
    }

    private static PlanNode createSemiJoin(PlanNode.BroadcastJoin join) {
        return new PlanNode.BroadcastJoin(
                join.input(),
                JoinType.SEMI,
                join.imageId(),
                join.imageTypes(),
                join.probeKeys(),
                join.buildFilter(),
                join.residual(),
                IntStream.range(0, join.input().getOutputTypes().size()).boxed().toList(),
                List.of());
    }
}
