package dev.zaffre.coordinator.routing;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.SplitSelection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Divides a range-partitioned ORDER BY into consecutive plans, whose scans each select one range of the sort keys. The ranges grow, so
 * the first page comes early and an abandoned result costs little. A bound is chosen when the range before it starts, and then never
 * changes; journal/sorted-results-in-ranges.md. Not thread-safe.
 */
public final class SortRanges {
    private static final double MAX_FIRST_ROW_COUNT = 250_000;
    private static final double MAX_FIRST_FRACTION = 0.125;
    private static final double GROWTH_FACTOR = 4;

    /** A range may have this share of the rows, however many bytes they are. */
    private static final double MIN_LARGEST_FRACTION = 1.0 / 12;

    /** The last range may be this much larger than intended, instead of leaving a small one. */
    private static final double MAX_LAST_RANGE_FACTOR = 1.5;

    /** The splits that span a bound are scanned for both ranges. A result row costs about as much as 100 scanned ones. */
    private static final double MAX_REPEATED_ROWS_PER_RESULT_ROW = 16;

    private static final double MAX_REPEATED_SCAN_FRACTION = 0.5;

    /** The planner's estimate of the rows weighs as much as the actual rows of this many sampled keys. */
    private static final double ESTIMATE_WEIGHT = 8;

    /** {@code plan} emits the rows of one range. {@code sample} holds the sampled keys within it, and the fractions locate it in the result. */
    public record Range(
            QueryPlan plan,
            List<List<Literal>> sample,
            double startFraction,
            double endFraction,
            long scannedRowCount,
            long estimatedByteCount,
            boolean isLast) {}

    /** A bound, and the index of about the first sampled key that does not precede it. Without values, it is an end of the result. */
    private record Bound(List<Literal> values, int sampleIndex) {}

    private final QueryPlan plan;
    private final ScannedOrder order;
    private final List<List<Literal>> sample;
    private final TableSnapshot tables;
    private final SplitSelection splits;
    private final long maxByteCount;

    /** How many more rows the ranges may scan repeatedly. */
    private double repeatedRowAllowance;

    private double intendedRowCount;
    private Bound end = new Bound(List.of(), 0);

    private SortRanges(
            QueryPlan plan, ScannedOrder order, List<List<Literal>> sample, TableSnapshot tables, long maxByteCount) {
        this.plan = plan;
        this.order = order;
        this.sample = sample;
        this.tables = tables;
        this.maxByteCount = maxByteCount;
        splits = tables.listSplits(order.scan());
        repeatedRowAllowance = MAX_REPEATED_ROWS_PER_RESULT_ROW * (double) plan.estimatedRowCount()
                + MAX_REPEATED_SCAN_FRACTION * (double) splits.getEstimatedRowCount();
        intendedRowCount = Math.min(MAX_FIRST_ROW_COUNT, MAX_FIRST_FRACTION * (double) plan.estimatedRowCount());
    }

    /**
     * Returns the ranges of {@code plan}, if the range of each row follows from its scanned columns.
     *
     * @param sample the sorted sample of the keys of fragment 0
     * @param maxByteCount the intended size of the largest ranges
     */
    public static Optional<SortRanges> dividePlan(
            QueryPlan plan, List<List<Literal>> sample, TableSnapshot tables, long maxByteCount) {
        Fragment source = plan.fragments().getFirst();
        if (sample.isEmpty() || !(source.output() instanceof Output.Range range) || !isPlainSort(plan)) {
            return Optional.empty();
        }
        ScannedOrder order = ScannedOrder.traceKeys(source.root(), range.order());
        return order.keys().isEmpty()
                ? Optional.empty()
                : Optional.of(new SortRanges(plan, order, sample, tables, maxByteCount));
    }

    /** Returns the range after the earlier ones, which have had {@code rowCount} rows of {@code byteCount} bytes. */
    public Range planNextRange(long rowCount, long byteCount) {
        Bound start = end;
        double rowsPerKey =
                ((double) rowCount + ESTIMATE_WEIGHT * (double) plan.estimatedRowCount() / sample.size() + 1)
                        / (start.sampleIndex() + ESTIMATE_WEIGHT);
        double rowSize = Math.max(1, rowCount == 0 ? (double) plan.estimatedRowSize() : (double) byteCount / rowCount);
        double maxRowCount =
                Math.max((double) maxByteCount / rowSize, MIN_LARGEST_FRACTION * rowsPerKey * sample.size());
        end = chooseEnd(start, Math.max(1, Math.min(intendedRowCount, maxRowCount) / rowsPerKey));
        Verify.verify(
                start.values().isEmpty()
                        || end.values().isEmpty()
                        || order.compareBounds(start.values(), end.values()) < 0,
                "the range of sort keys from %s ends at %s, so the next one would repeat rows",
                start,
                end);
        intendedRowCount *= GROWTH_FACTOR;
        List<List<Literal>> keys = sample.subList(start.sampleIndex(), end.sampleIndex());
        double rangeRowCount = rowsPerKey * keys.size();
        PlanNode.Scan scan = order.selectRange(start.values(), end.values(), splits);
        return new Range(
                replaceScan(scan, rangeRowCount),
                keys,
                (double) start.sampleIndex() / sample.size(),
                (double) end.sampleIndex() / sample.size(),
                tables.countCandidateRows(scan),
                (long) (rangeRowCount * rowSize),
                end.values().isEmpty());
    }

    /** Returns the bound about {@code keyCount} sampled keys after {@code start}, or the end of the result. */
    private Bound chooseEnd(Bound start, double keyCount) {
        Bound last = new Bound(List.of(), sample.size());
        if (sample.size() - start.sampleIndex() <= MAX_LAST_RANGE_FACTOR * keyCount) {
            return last;
        }
        // The bound has as few keys as separate it from the middle of the range, which does not precede start.
        List<@Nullable Object> middle = getValues(
                start.sampleIndex() + (int) (keyCount / 2), order.keys().size());
        for (int index = start.sampleIndex() + (int) keyCount; index < sample.size(); index++) {
            for (int length = 1; length <= order.keys().size(); length++) {
                if (order.comparePrefixes(getValues(index, length), middle) > 0) {
                    List<Literal> values = sample.get(index).subList(0, length);
                    repeatedRowAllowance -= (double) countRepeatedRows(values);
                    return repeatedRowAllowance < 0 ? last : new Bound(values, index);
                }
            }
        }
        return last;
    }

    private List<@Nullable Object> getValues(int sampleIndex, int length) {
        return Lists.transform(sample.get(sampleIndex).subList(0, length), Literal::getValue);
    }

    private long countRepeatedRows(List<Literal> bound) {
        return tables.countCandidateRows(order.selectRange(List.of(), bound, splits))
                + tables.countCandidateRows(order.selectRange(bound, List.of(), splits))
                - splits.getEstimatedRowCount();
    }

    /** A subquery could give the ranges different rows, and would run again for each. */
    private static boolean isPlainSort(QueryPlan plan) {
        return plan.fragments().size() == 3
                && plan.getRoot().root() instanceof PlanNode.RemoteSource
                && plan.images().stream().allMatch(ImageSpec.TableImage.class::isInstance)
                && plan.fragments().get(1).listSteps().stream().allMatch(step -> switch (step) {
                    case PlanNode.RemoteSource _ -> true;
                    case PlanNode.Sort sort -> sort.limit() == Long.MAX_VALUE;
                    default -> ScannedOrder.worksRowByRow(step);
                });
    }

    private QueryPlan replaceScan(PlanNode.Scan scan, double rowCount) {
        Fragment source = plan.fragments().getFirst();
        double fraction = rowCount / (double) Math.max(1, plan.estimatedRowCount());
        List<Fragment> fragments = List.of(
                scaleInput(source.withRoot(PlanChains.replaceSource(source.root(), scan)), fraction),
                scaleInput(plan.fragments().get(1), fraction),
                plan.getRoot());
        return new QueryPlan(
                plan.columns(), plan.images(), fragments, plan.ordered(), (long) rowCount, plan.estimatedRowSize());
    }

    private static Fragment scaleInput(Fragment fragment, double fraction) {
        return new Fragment(
                fragment.id(),
                fragment.root(),
                fragment.placement(),
                fragment.output(),
                (long) (fraction * (double) fragment.estimatedInputRowCount()),
                fragment.requiredWorkerId());
    }
}
