package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.Scalars.reads;

import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shrinks the right side of a join that only tests whether a match exists. */
record ExistenceJoins(ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys) {
    private static final double MIN_DUPLICATION = 2;
    /** Testing fewer rows for each key in a shared image is cheaper than aggregating the table for each query. */
    private static final double MIN_SHARED_DUPLICATION = 16;

    Relation shrinkRightSide(Join join) {
        Relation right = join.right();
        List<ColumnReference> readColumns = listRightColumns(join, join.conditions());
        if (readColumns.isEmpty()) {
            return join.withInputs(join.left(), new Sort(right, List.of(), 0, 1));
        }
        Join withExtremes = compareWithExtremes(join);
        if (withExtremes != null) {
            return withExtremes;
        }
        return shouldGroup(join, readColumns, MIN_DUPLICATION)
                ? join.withInputs(join.left(), new Aggregate(right, readColumns, Map.of()))
                : join;
    }

    /** Some value is above, below or unequal to another exactly if the maximum or the minimum is, so one row per key suffices. */
    private @Nullable Join compareWithExtremes(Join join) {
        BitSet rightIds = Relations.findOutputs(join.right());
        List<Expression> conditions = new ArrayList<>(join.conditions());
        List<Expression> residual = Relations.extract(
                conditions, condition -> reads(condition, rightIds) && JoinKey.match(condition, rightIds) == null);
        if (residual.size() != 1 || !(residual.getFirst() instanceof Call condition)) {
            return null;
        }
        boolean testsUnknown = condition.function() == ScalarFunction.IS_NULL;
        if (!((testsUnknown ? condition.arguments().getFirst() : condition) instanceof Call comparison)
                || !comparison.function().isComparison()) {
            return null;
        }
        List<Expression> operands = comparison.arguments();
        int operandIndex = reads(operands.getFirst(), rightIds) ? 0 : 1;
        List<ColumnReference> keys = listRightColumns(join, conditions);
        boolean isShared = join.right() instanceof Scan scan && estimator.isShareable(scan.table());
        Expression operand = operands.get(operandIndex);
        // The other conditions may exclude the rows for which the operand fails.
        if (!Scalars.readsOnly(operand, rightIds)
                || (conditions.isEmpty()
                        ? Scalars.mayNeedFilter(operand) || hasRestrictedDomain(operand)
                        : Scalars.canFail(operand))
                || reads(operands.get(1 - operandIndex), rightIds)
                || !(keys.isEmpty() || shouldGroup(join, keys, isShared ? MIN_SHARED_DUPLICATION : MIN_DUPLICATION))) {
            return null;
        }
        List<Function> extremes = switch (comparison.function()) {
            case LESS_THAN, LESS_THAN_OR_EQUAL -> List.of(operandIndex == 0 ? Function.MIN : Function.MAX);
            case GREATER_THAN, GREATER_THAN_OR_EQUAL -> List.of(operandIndex == 0 ? Function.MAX : Function.MIN);
            default -> List.of(Function.MIN, Function.MAX);
        };
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        ColumnReference value = columns.assign(operand, assignments);
        // The extremes ignore NULL, so it needs its own group.
        List<ColumnReference> groupKeys = testsUnknown
                ? Relations.concatenate(
                        keys, List.of(columns.assign(Scalars.test(ScalarFunction.IS_NULL, operand), assignments)))
                : keys;
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
        extremes.forEach(function -> aggregations.put(columns.create(value), new Aggregation(function, value)));
        conditions.add(or(aggregations.keySet().stream()
                .map(extreme -> Scalars.test(
                        comparison.function(),
                        operandIndex == 0 ? extreme : operands.getFirst(),
                        operandIndex == 0 ? operands.getLast() : extreme))
                .map(result -> testsUnknown ? Scalars.test(ScalarFunction.IS_NULL, result) : result)
                .toList()));
        return new Join(
                join.kind(),
                join.left(),
                new Aggregate(Relations.extend(join.right(), assignments), groupKeys, aggregations),
                conditions,
                join.mark());
    }

    /** Returns whether {@code value} is undefined for ordinary arguments, so that only an outer row may cause its evaluation. */
    private static boolean hasRestrictedDomain(Expression value) {
        if (!(value instanceof Call call) || !Scalars.canFail(call)) {
            return false;
        }
        boolean isRestricted = switch (call.function()) {
            case POWER, SQRT, EXP, LN, LOG10, LOGARITHM, ASIN, ACOS, CHR, RAISE -> true;
            case CAST ->
                call.type().isInteger()
                        && !Types.isWidening(call.arguments().getFirst().type(), call.type());
            default -> false;
        };
        return isRestricted || call.arguments().stream().anyMatch(ExistenceJoins::hasRestrictedDomain);
    }

    /** Returns whether {@code keys} repeat on the right side, unless that is a dimension with a shared image. */
    private boolean shouldGroup(Join join, List<ColumnReference> keys, double minDuplication) {
        Relation right = join.right();
        boolean hasDuplicates =
                estimator.estimateRowCount(right) > minDuplication * estimator.estimateGroupCount(right, keys)
                        || (right instanceof Scan scan && !estimator.isShareable(scan.table()));
        boolean isDimension = right instanceof Scan scan
                && estimator.isShareable(scan.table())
                && scan.table().rowCount() < Estimator.countLargestTable(join.left());
        return hasDuplicates && !isDimension && !uniqueKeys.hasAtMostOneMatch(join);
    }

    private List<ColumnReference> listRightColumns(Join join, List<Expression> conditions) {
        return columns.list(Relations.intersect(Relations.findIds(conditions), Relations.findOutputs(join.right())));
    }
}
