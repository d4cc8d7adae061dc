package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Sort;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Distributes one ORDER BY, LIMIT and OFFSET. */
record SortPlanner(Fragmenter fragmenter, SortStrategy strategy, Sort sort) {
    private static final double MIN_RANGE_ROW_COUNT = 1_000_000;
    /** A small estimate is trusted to keep a sort on the coordinator only if its sources are this small too. */
    private static final double MAX_TRUSTED_INPUT_ROW_COUNT = 1_000_000;

    RowStream plan(List<ColumnReference> required) {
        return plan(required, columns -> fragmenter.plan(sort.input(), columns));
    }

    /** {@code planInput} returns the rows of the sort's input with the given columns. */
    RowStream plan(List<ColumnReference> required, Function<List<ColumnReference>, RowStream> planInput) {
        List<ColumnReference> extraKeys = sort.order().stream()
                .map(OrderKey::column)
                .distinct()
                .filter(key -> !required.contains(key))
                .toList();
        List<ColumnReference> layout = concatenate(required, extraKeys);
        RowStream input = planInput.apply(layout).select(layout);
        double rowCount = Math.min(fragmenter.estimator.estimateRowCount(sort.input()), (double) sort.getEnd());
        if (sort.order().isEmpty()) {
            return applyLimit(input.hasOneTask() ? input : gatherLimited(input, rowCount));
        }
        RowStream sorted = planOrder(input, required, rowCount).withOrdered(true);
        return (sort.dropsRows() ? applyLimit(sorted) : sorted).select(required);
    }

    private RowStream gatherLimited(RowStream input, double rowCount) {
        if (sort.getEnd() == Relation.UNLIMITED) {
            return fragmenter.builder.gather(input, null, rowCount);
        }
        UnaryOperator<PlanNode> limit = node -> new PlanNode.Limit(node, 0, sort.getEnd());
        return fragmenter.builder.gather(input.append(limit, input.layout()), limit, rowCount);
    }

    private RowStream planOrder(RowStream input, List<ColumnReference> required, double rowCount) {
        PlanBuilder builder = fragmenter.builder;
        List<ColumnReference> layout = input.layout();
        List<SortKey> order = input.toSortKeys(sort.order());
        UnaryOperator<PlanNode> sortStep = node -> new PlanNode.Sort(node, order, sort.getEnd());
        if (input.hasOneTask()) {
            return (rowCount > Fragmenter.MAX_ROOT_ROW_COUNT ? input.moveToWorkers() : input).append(sortStep, layout);
        }
        if (sort.getEnd() <= Fragmenter.MAX_ROOT_ROW_COUNT) {
            return builder.gather(input.append(sortStep, layout), sortStep, rowCount)
                    .append(sortStep, layout);
        }
        if (strategy == SortStrategy.AUTO && isSmall(input, rowCount)) {
            return builder.gather(input, null, rowCount).append(sortStep, layout);
        }
        if (shouldPartitionByRange(input, rowCount)) {
            return builder.exchange(
                    sortRanges(input, order, rowCount).select(required),
                    new Output.Concatenate(),
                    Placement.ROOT,
                    rowCount);
        }
        // A merge reads one fragment.
        RowStream runs = input.chains().size() == 1
                ? input
                : builder.partition(
                        input, sort.order().stream().map(OrderKey::column).toList(), rowCount);
        return builder.exchange(runs.append(sortStep, layout), new Output.Merge(order), Placement.ROOT, rowCount);
    }

    /** {@code input} has one chain. Its last joins follow the sort if that halves the shuffled rows. */
    private RowStream sortRanges(RowStream input, List<SortKey> order, double rowCount) {
        DeferredSteps cut = DeferredSteps.cutChain(input.chains().getFirst().node(), order);
        if (!fragmenter.builder.hasOnlyTableImages() || !halvesRows(cut.rows().getOutputTypes(), input.layout())) {
            return sortShuffledRows(input, order, rowCount);
        }
        List<ColumnReference> cutLayout = cut.rows().getOutputTypes().stream()
                .map(fragmenter.columns::create)
                .toList();
        return sortShuffledRows(input.append(_ -> cut.rows(), cutLayout), cut.order(), rowCount)
                .append(cut::appendSteps, input.layout());
    }

    private RowStream sortShuffledRows(RowStream input, List<SortKey> order, double rowCount) {
        return fragmenter
                .builder
                .exchange(input, new Output.Range(order), Placement.PARTITIONED, rowCount)
                .append(node -> new PlanNode.Sort(node, order, sort.getEnd()), input.layout());
    }

    /** A string among {@code types} counts as the widest column of {@code layout}, because its origin is unknown. */
    private boolean halvesRows(List<Type> types, List<ColumnReference> layout) {
        IntSummaryStatistics sizes =
                layout.stream().mapToInt(fragmenter.estimator::estimateSize).summaryStatistics();
        long size = types.stream()
                .map(Type::getLayout)
                .mapToLong(kind -> kind == Layout.STRING ? sizes.getMax() : kind.getWordCount() * Long.BYTES)
                .sum();
        return 2 * size <= sizes.getSum();
    }

    private static boolean isSmall(RowStream input, double rowCount) {
        return rowCount <= Fragmenter.MAX_ROOT_ROW_COUNT
                && input.chains().stream().allMatch(chain -> chain.inputRowCount() <= MAX_TRUSTED_INPUT_ROW_COUNT);
    }

    private boolean shouldPartitionByRange(RowStream input, double rowCount) {
        return sort.limit() == Relation.UNLIMITED
                && input.isPlaced(Placement.SOURCE)
                && (strategy == SortStrategy.RANGE
                        || (strategy == SortStrategy.AUTO && rowCount >= MIN_RANGE_ROW_COUNT));
    }

    private RowStream applyLimit(RowStream input) {
        boolean isLimitedBySort = sort.offset() == 0
                && input.chains().getFirst().node() instanceof PlanNode.Sort last
                && last.limit() <= sort.limit();
        return isLimitedBySort
                ? input
                : input.append(node -> new PlanNode.Limit(node, sort.offset(), sort.limit()), input.layout());
    }
}
