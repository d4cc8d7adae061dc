package dev.zaffre.coordinator.routing;

import static dev.zaffre.plan.PlanChains.NO_COLUMN;
import static dev.zaffre.plan.PlanChains.findInputColumn;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.SortKey;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.storage.statistics.ValueOrder;
import dev.zaffre.table.metadata.SplitSelection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leading keys of a sort that are columns of the scan below it, so that a filter of the scan can select a range of the sort. A
 * <em>bound</em> has values for some leading {@code keys}, and lies before all rows that have these values.
 *
 * @param keys over the columns of {@code scan}; empty if the first key of the sort is computed or joined
 */
record ScannedOrder(PlanNode.Scan scan, List<SortKey> keys) {
    /** Returns the keys of {@code order}, which is over the outputs of {@code chain}. Its source must be a scan. */
    static ScannedOrder traceKeys(PlanNode chain, List<SortKey> order) {
        PlanNode.Scan scan = (PlanNode.Scan) chain.listSteps().getFirst();
        List<SortKey> keys = new ArrayList<>();
        for (SortKey key : order) {
            int index = key.columnIndex();
            for (PlanNode step = chain; step != null && index != NO_COLUMN; step = step.input()) {
                index = findInputColumn(step, index);
            }
            // Intervals of equal length compare as equal, although they sort differently.
            if (index == NO_COLUMN || scan.columns().get(index).type().kind() == Type.Kind.INTERVAL) {
                break;
            }
            keys.add(new SortKey(index, key.descending(), key.nullsFirst()));
        }
        return new ScannedOrder(scan, keys);
    }

    /** Returns whether the rows that {@code step} emits for an input row do not depend on other input rows. */
    static boolean worksRowByRow(PlanNode step) {
        return switch (step) {
            case PlanNode.Scan _, PlanNode.Project _, PlanNode.LookupJoin _, PlanNode.RandomColumn _ -> true;
            case PlanNode.BroadcastJoin join -> join.joinType() != JoinType.MATCHED_ROWS;
            default -> false;
        };
    }

    Column getColumn(int keyIndex) {
        return scan.columns().get(keys.get(keyIndex).columnIndex());
    }

    /** Compares the positions of two bounds in the order. */
    int compareBounds(List<Literal> left, List<Literal> right) {
        int comparison =
                comparePrefixes(Lists.transform(left, Literal::getValue), Lists.transform(right, Literal::getValue));
        return comparison == 0 ? Integer.compare(left.size(), right.size()) : comparison;
    }

    /** Compares two bounds, given as the Java objects of their literals, by the keys for which both have values. */
    int comparePrefixes(List<@Nullable Object> left, List<@Nullable Object> right) {
        for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
            SortKey key = keys.get(index);
            Object leftValue = left.get(index);
            Object rightValue = right.get(index);
            if (leftValue == null || rightValue == null) {
                if (leftValue != null || rightValue != null) {
                    return (leftValue == null) == key.nullsFirst() ? -1 : 1;
                }
            } else if (ValueOrder.compare(leftValue, rightValue) != 0) {
                return (ValueOrder.compare(leftValue, rightValue) < 0) == key.descending() ? 1 : -1;
            }
        }
        return 0;
    }

    /** Returns the scan of the rows from {@code start} to {@code end}. An empty bound is no limit. {@code splits} has all rows of the scan. */
    PlanNode.Scan selectRange(List<Literal> start, List<Literal> end, SplitSelection splits) {
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(scan.filter()));
        // A comparison without a test for NULL runs on packed values.
        boolean liesBetweenValues = !start.isEmpty()
                && !end.isEmpty()
                && !Scalars.isNull(start.getFirst())
                && !Scalars.isNull(end.getFirst());
        boolean mayHaveNulls = !liesBetweenValues && splits.mayHaveNulls(getColumn(0));
        if (!start.isEmpty()) {
            conjuncts.addAll(compareWithBound(start, 0, /* selectsEarlier= */ false, mayHaveNulls));
        }
        if (!end.isEmpty()) {
            conjuncts.addAll(compareWithBound(end, 0, /* selectsEarlier= */ true, mayHaveNulls));
        }
        return new PlanNode.Scan(
                scan.tableName(),
                scan.tableVersion(),
                scan.columns(),
                Expressions.combineConjuncts(conjuncts),
                scan.outputs());
    }

    /** Returns the conjuncts for the rows on one side of {@code bound}, among those that equal it before {@code keyIndex}. */
    private List<Expression> compareWithBound(
            List<Literal> bound, int keyIndex, boolean selectsEarlier, boolean mayHaveNulls) {
        SortKey key = keys.get(keyIndex);
        SortKey direction = selectsEarlier ? key : new SortKey(key.columnIndex(), !key.descending(), !key.nullsFirst());
        Literal value = bound.get(keyIndex);
        if (keyIndex == bound.size() - 1) {
            return List.of(selectPreceding(direction, value, /* includesValue= */ !selectsEarlier, mayHaveNulls));
        }
        return List.of(
                selectPreceding(direction, value, /* includesValue= */ true, mayHaveNulls),
                Scalars.or(List.of(
                        selectPreceding(direction, value, /* includesValue= */ false, mayHaveNulls),
                        Scalars.and(compareWithBound(bound, keyIndex + 1, selectsEarlier, /* mayHaveNulls= */ true)))));
    }

    private Expression selectPreceding(SortKey key, Literal value, boolean includesValue, boolean mayHaveNulls) {
        ColumnReference column = new ColumnReference(
                key.columnIndex(), scan.columns().get(key.columnIndex()).type());
        Expression isNull = Scalars.createPredicate(ScalarFunction.IS_NULL, column);
        if (Scalars.isNull(value)) {
            return key.nullsFirst()
                    ? includesValue ? isNull : Scalars.FALSE
                    : includesValue ? Scalars.TRUE : Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, column);
        }
        ScalarFunction ascending = includesValue ? ScalarFunction.LESS_THAN_OR_EQUAL : ScalarFunction.LESS_THAN;
        Expression comparison =
                Scalars.createPredicate(key.descending() ? ascending.swapOperands() : ascending, column, value);
        return key.nullsFirst() && mayHaveNulls ? Scalars.or(List.of(comparison, isNull)) : comparison;
    }
}
