package dev.zaffre.coordinator.routing;

import dev.zaffre.coordinator.result.TrialTarget;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.SplitSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Runs a small LIMIT over a scan on few of its splits. With an ORDER BY, such a <em>trial</em> reads the files that start first, and
 * only their rows that precede all other files. So a trial that fills the limit has the plan's result. One that does not is followed by a
 * larger one, and at last by the whole plan; journal/limit-trials.md. Not thread-safe.
 */
public final class LimitTrials {
    private static final long MAX_LIMIT = 100_000;

    /** A trial expects this multiple of the rows that it needs, because the estimate of its filter may be too high. */
    private static final double ROW_COUNT_MARGIN = 4;

    private static final double FIRST_GROWTH_FACTOR = 2;
    private static final double GROWTH_ACCELERATION = 4;

    /**
     * {@code plan} scans only {@code splits} in its first fragment. It has succeeded if it emits {@code expectedRowCount} rows.
     *
     * @param leadingRowCount the rows of those splits that were expected to count toward the limit
     */
    public record Trial(QueryPlan plan, List<Split> splits, long leadingRowCount, long expectedRowCount) {
        public long countScannedRows() {
            return splits.stream().mapToLong(Split::rowCount).sum();
        }
    }

    private final TableSnapshot tables;
    private double minRowCount;
    private double growthFactor = FIRST_GROWTH_FACTOR;

    public LimitTrials(TableSnapshot tables) {
        this.tables = tables;
    }

    /** Returns all splits of the scan of {@code plan}, if that has a small limit. */
    public Optional<SplitSelection> findLimitedSplits(QueryPlan plan) {
        return findTaskLimit(plan)
                .map(_ -> tables.listSplits(
                        (PlanNode.Scan) plan.fragments().getFirst().getSource()));
    }

    /** Returns the next trial; absent if the whole plan should run. {@code hasUniqueKeys} tests the id of an image. */
    public Optional<Trial> planTrial(QueryPlan plan, IntPredicate hasUniqueKeys) {
        PlanNode taskLimit = findTaskLimit(plan).orElse(null);
        if (taskLimit == null
                || (double) plan.estimatedRowCount() * (double) plan.estimatedRowSize() > TrialTarget.MAX_BYTE_COUNT) {
            return Optional.empty();
        }
        List<PlanNode> steps = plan.fragments().stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .toList();
        List<PlanNode> laterSteps = steps.subList(steps.indexOf(taskLimit) + 1, steps.size());
        long limit = countOutputRows(List.of(taskLimit), Long.MAX_VALUE);
        long expectedRowCount = countOutputRows(laterSteps, limit);
        // The result's row count must show that the tasks together have filled the limit.
        if (!laterSteps.stream().allMatch(step -> hasKnownRowCount(step, hasUniqueKeys))
                || countOutputRows(laterSteps, limit - 1) == expectedRowCount
                || countOutputRows(laterSteps, Long.MAX_VALUE) != expectedRowCount) {
            return Optional.empty();
        }
        Fragment source = plan.fragments().getFirst();
        PlanNode.Scan scan = (PlanNode.Scan) source.getSource();
        SplitSelection splits = tables.listSplits(scan);
        double selectivity = Math.min(
                1, (double) Math.max(1, source.estimatedInputRowCount()) / Math.max(1, splits.getEstimatedRowCount()));
        double rowCount = Math.max(minRowCount, ROW_COUNT_MARGIN * (double) limit / selectivity);
        if (!(taskLimit instanceof PlanNode.Sort sort)) {
            return LeadingSplits.selectFirst(splits, rowCount)
                    .map(leading -> new Trial(plan, leading.splits(), leading.rowCount(), expectedRowCount));
        }
        ScannedOrder order = ScannedOrder.traceKeys(sort.input(), sort.order());
        return order.keys().isEmpty()
                ? Optional.empty()
                : LeadingSplits.selectBest(splits, order, rowCount)
                        .map(leading -> new Trial(
                                replaceScan(plan, order.selectRange(List.of(), leading.end(), splits)),
                                leading.splits(),
                                leading.rowCount(),
                                expectedRowCount));
    }

    /** Makes the next trial larger than {@code trial}, which has emitted too few rows. */
    public void recordShortfall(Trial trial) {
        minRowCount = growthFactor * (double) trial.leadingRowCount();
        growthFactor *= GROWTH_ACCELERATION;
    }

    /** Makes the whole plan run next. */
    public void stopTrials() {
        minRowCount = Double.POSITIVE_INFINITY;
    }

    /** Returns the limit or top-N that is the first step of the first fragment not to work row by row, if the fragments form a chain. */
    private static Optional<PlanNode> findTaskLimit(QueryPlan plan) {
        List<Fragment> fragments = plan.fragments();
        boolean isChain = fragments.getFirst().getSource() instanceof PlanNode.Scan
                && fragments.stream()
                        .skip(1)
                        .allMatch(fragment -> fragment.placement() != Fragment.Placement.PARTITIONED
                                && fragment.getSource() instanceof PlanNode.RemoteSource source
                                && source.fragmentIds().equals(List.of(fragment.id() - 1)));
        return fragments.getFirst().listSteps().stream()
                .dropWhile(ScannedOrder::worksRowByRow)
                .findFirst()
                .filter(step -> isChain
                        && switch (step) {
                            case PlanNode.Sort sort -> sort.limit() > 0 && sort.limit() <= MAX_LIMIT;
                            case PlanNode.Limit limit ->
                                limit.offset() == 0 && limit.limit() > 0 && limit.limit() <= MAX_LIMIT;
                            default -> false;
                        });
    }

    /** Returns whether {@link #countOutputRows} is exact for {@code step}. */
    private static boolean hasKnownRowCount(PlanNode step, IntPredicate hasUniqueKeys) {
        return switch (step) {
            case PlanNode.RemoteSource _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.RandomColumn _ -> true;
            case PlanNode.Project project -> project.filter() == null;
            case PlanNode.LookupJoin join -> join.joinType() == JoinType.LEFT;
            case PlanNode.BroadcastJoin join -> join.joinType() == JoinType.LEFT && hasUniqueKeys.test(join.imageId());
            default -> false;
        };
    }

    private static long countOutputRows(List<PlanNode> steps, long inputRowCount) {
        long rowCount = inputRowCount;
        for (PlanNode step : steps) {
            if (step instanceof PlanNode.Sort sort) {
                rowCount = Math.min(rowCount, sort.limit());
            } else if (step instanceof PlanNode.Limit limit) {
                rowCount = Math.clamp(rowCount - limit.offset(), 0, limit.limit());
            }
        }
        return rowCount;
    }

    private static QueryPlan replaceScan(QueryPlan plan, PlanNode.Scan scan) {
        List<Fragment> fragments = new ArrayList<>(plan.fragments());
        Fragment source = fragments.getFirst();
        fragments.set(0, source.withRoot(PlanChains.replaceSource(source.root(), scan)));
        return plan.withParts(plan.images(), fragments);
    }
}
