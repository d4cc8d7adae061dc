package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.Scalars.reads;

import dev.zaffre.columnar.Type;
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
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shrinks the right side of a join that only tests whether a match exists. */
record ExistenceJoins(ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys, JoinPolicy joinPolicy) {
    private static final double MIN_DUPLICATION = 2;
    /** Testing fewer rows for each key in a shared image is cheaper than aggregating the table for each query. */
    private static final double MIN_SHARED_DUPLICATION = 16;
    /** Up to this many outer rows per key, comparing their pairs is cheaper than catching the errors of all right rows. */
    private static final double MAX_OUTER_ROWS_PER_KEY = 16;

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
                || !comparison.function().isComparison()
                || (comparison.function() == ScalarFunction.EQUAL && !testsUnknown)) {
            return null;
        }
        List<Expression> operands = comparison.arguments();
        int operandIndex = reads(operands.getFirst(), rightIds) ? 0 : 1;
        List<ColumnReference> keys = listRightColumns(join, conditions);
        boolean isShared = join.right() instanceof Scan scan && joinPolicy.isShareable(scan.table());
        Expression operand = operands.get(operandIndex);
        Expression outerOperand = operands.get(1 - operandIndex);
        Expression guard = Scalars.TRUE;
        Call mask = keys.isEmpty() ? null : findOuterMask(operand, rightIds);
        if (mask != null) {
            guard = mask.arguments().getFirst();
            operand = Scalars.cast(mask.arguments().get(1), operand.type());
        }
        // Only the comparison with the extremes applies the mask to the outer operand too.
        boolean needsGuard = mask != null && Scalars.canFail(outerOperand);
        if (!Scalars.readsOnly(operand, rightIds)
                || reads(outerOperand, rightIds)
                || (!keys.isEmpty() && !needsGuard && Scalars.canFail(operand) && hasFewOuterRowsPerKey(join, keys))
                || !(keys.isEmpty() || shouldGroup(join, keys, isShared ? MIN_SHARED_DUPLICATION : MIN_DUPLICATION))) {
            return null;
        }
        List<Function> extremes = switch (comparison.function()) {
            case LESS_THAN, LESS_THAN_OR_EQUAL -> List.of(operandIndex == 0 ? Function.MIN : Function.MAX);
            case GREATER_THAN, GREATER_THAN_OR_EQUAL -> List.of(operandIndex == 0 ? Function.MAX : Function.MIN);
            default -> List.of(Function.MIN, Function.MAX);
        };
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
        Relation right = join.right();
        Expression safeOperand = operand;
        Expression rethrow = Scalars.FALSE;
        if (Scalars.canFail(operand)) {
            // Each group keeps one error of its rows, which is raised only if an outer row reaches the group.
            Expression caught = Scalars.call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, operand);
            ColumnReference error = columns.create(Type.VARCHAR);
            ColumnReference groupError = columns.create(Type.VARCHAR);
            right = Relations.extend(right, Map.of(error, caught));
            aggregations.put(groupError, new Aggregation(Function.MIN, error));
            safeOperand = Scalars.createCase(Scalars.createPredicate(ScalarFunction.IS_NULL, error), operand);
            rethrow = Scalars.createPredicate(ScalarFunction.RETHROW_ERROR, groupError);
            if (testsUnknown) {
                // Failed rows share the group of NULL. A row of that group without an error is a match.
                ColumnReference succeeded = columns.create(Type.BOOLEAN);
                ColumnReference anySucceeded = columns.create(Type.BOOLEAN);
                right = Relations.extend(
                        right, Map.of(succeeded, Scalars.createPredicate(ScalarFunction.IS_NULL, error)));
                aggregations.put(anySucceeded, new Aggregation(Function.MAX, succeeded));
                rethrow = Scalars.createCase(anySucceeded, Scalars.FALSE, rethrow);
            }
        }
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        ColumnReference value = columns.assign(safeOperand, assignments);
        // The extremes ignore NULL, so it needs its own group.
        List<ColumnReference> groupKeys = testsUnknown
                ? Relations.concatenate(
                        keys,
                        List.of(columns.assign(
                                Scalars.createPredicate(ScalarFunction.IS_NULL, safeOperand), assignments)))
                : keys;
        List<Expression> alternatives = new ArrayList<>();
        for (Function function : extremes) {
            ColumnReference extreme = columns.create(value);
            aggregations.put(extreme, new Aggregation(function, value));
            Expression result = Scalars.createPredicate(
                    comparison.function(),
                    operandIndex == 0 ? extreme : outerOperand,
                    operandIndex == 0 ? outerOperand : extreme);
            if (groupKeys.isEmpty() && Scalars.canFail(outerOperand)) {
                // An empty right side has a row of extremes too.
                result = Scalars.createCase(Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, extreme), result);
            }
            alternatives.add(testsUnknown ? Scalars.createPredicate(ScalarFunction.IS_NULL, result) : result);
        }
        // A match among the other rows ends the search, but the NULL that replaces a failed value is no match.
        alternatives.add(testsUnknown ? 0 : alternatives.size(), rethrow);
        conditions.add(Scalars.createCase(guard, or(alternatives), testsUnknown ? Scalars.TRUE : Scalars.FALSE));
        return new Join(
                join.kind(),
                join.left(),
                new Aggregate(Relations.extend(right, assignments), groupKeys, aggregations),
                conditions,
                join.mark());
    }

    private boolean hasFewOuterRowsPerKey(Join join, List<ColumnReference> keys) {
        return estimator.estimateRowCount(join.left())
                <= MAX_OUTER_ROWS_PER_KEY * estimator.estimateGroupCount(join.right(), keys);
    }

    /** Returns the CASE, possibly below a cast, that makes {@code operand} NULL for the outer rows that skip the subquery. */
    private static @Nullable Call findOuterMask(Expression operand, BitSet rightIds) {
        Expression value = operand instanceof Call cast && cast.function() == ScalarFunction.CAST
                ? cast.arguments().getFirst()
                : operand;
        return value instanceof Call call
                        && call.function() == ScalarFunction.CASE
                        && call.arguments().size() == 3
                        && !reads(call.arguments().getFirst(), rightIds)
                        && Scalars.isNull(call.arguments().getLast())
                ? call
                : null;
    }

    /** Returns whether {@code keys} repeat on the right side, unless that is a dimension with a shared image. */
    private boolean shouldGroup(Join join, List<ColumnReference> keys, double minDuplication) {
        Relation right = join.right();
        boolean hasDuplicates =
                estimator.estimateRowCount(right) > minDuplication * estimator.estimateGroupCount(right, keys)
                        || (right instanceof Scan scan
                                && (!joinPolicy.isShareable(scan.table())
                                        // A filter hides duplicates, which a shared image would still have.
                                        || estimator.countRowsPerKey(scan, keys) > minDuplication));
        boolean isDimension = right instanceof Scan scan
                && joinPolicy.isShareable(scan.table())
                && scan.table().rowCount() < Estimator.countLargestTable(join.left());
        return hasDuplicates && !isDimension && !uniqueKeys.hasAtMostOneMatch(join);
    }

    private List<ColumnReference> listRightColumns(Join join, List<Expression> conditions) {
        return columns.list(Relations.intersect(Relations.findIds(conditions), Relations.findOutputs(join.right())));
    }
}
