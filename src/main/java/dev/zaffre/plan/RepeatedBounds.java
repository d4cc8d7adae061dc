package dev.zaffre.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * The readers of a write's shuffle are consecutive fragments with the same {@link RangeBounds}, and every worker receives all
 * fragments. A message has those bounds once, so that its size does not grow with the square of the cluster's.
 */
public final class RepeatedBounds {
    private RepeatedBounds() {}

    /** Replaces the bounds that are the same object as those of the preceding fragment by {@link RangeBounds#REPEATED}. */
    @SuppressWarnings("ReferenceEquality")
    public static List<Fragment> omitBounds(List<Fragment> fragments) {
        return replaceBounds(fragments, (bounds, previous) -> bounds == previous ? RangeBounds.REPEATED : bounds);
    }

    /** The inverse of {@link #omitBounds}. */
    public static List<Fragment> restoreBounds(List<Fragment> fragments) {
        return replaceBounds(fragments, (bounds, previous) -> bounds.isRepeated() ? previous : bounds);
    }

    /** {@code replacement} gets the bounds of the nth AssignRange of a chain, and the last complete bounds of any nth one. */
    private static List<Fragment> replaceBounds(List<Fragment> fragments, BinaryOperator<RangeBounds> replacement) {
        List<RangeBounds> lastBounds = new ArrayList<>();
        List<Fragment> results = new ArrayList<>(fragments.size());
        for (Fragment fragment : fragments) {
            List<PlanNode> steps = fragment.listSteps();
            PlanNode chain = steps.getFirst();
            int rangeIndex = 0;
            for (PlanNode step : steps.subList(1, steps.size())) {
                if (!(step instanceof PlanNode.AssignRange range)) {
                    chain = rangeIndex == 0 ? step : PlanChains.replaceInput(step, chain);
                    continue;
                }
                if (rangeIndex == lastBounds.size()) {
                    lastBounds.add(RangeBounds.REPEATED);
                }
                chain = new PlanNode.AssignRange(
                        chain, range.order(), replacement.apply(range.bounds(), lastBounds.get(rangeIndex)));
                if (!range.bounds().isRepeated()) {
                    lastBounds.set(rangeIndex, range.bounds());
                }
                rangeIndex++;
            }
            results.add(rangeIndex == 0 ? fragment : fragment.withRoot(chain));
        }
        return results;
    }
}
