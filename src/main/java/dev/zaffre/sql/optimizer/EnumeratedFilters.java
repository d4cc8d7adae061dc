package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.or;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.ConstantFolder;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Turns any function of a clustered column with few values, such as {@code to_char(day, 'YYYY-MM') = '2026-01'}, into ranges of that
 * column, by evaluating it for each value. Statistics then skip splits. A column's bounds are estimates, so the values outside them
 * keep the original condition.
 */
record EnumeratedFilters(ColumnRegistry columns, Estimator estimator) {
    private static final double MIN_ROW_COUNT = 250_000;
    private static final int MAX_VALUE_COUNT = 8192;
    private static final int MAX_RANGE_COUNT = 16;

    private static final Set<ScalarFunction> PRUNING_TESTS =
            Set.of(ScalarFunction.IN, ScalarFunction.IS_NULL, ScalarFunction.IS_NOT_NULL);

    /** The fields and units that do not depend on the time of day. */
    private static final Set<String> DATE_UNITS =
            Set.of("day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear");

    /** The stored values {@code first + index * step}; each stands for those before the next. */
    private record Domain(ColumnReference column, long first, long step, int count) {
        Expression compareWithValue(ScalarFunction operator, int index) {
            Type type = column.type();
            return createPredicate(operator, column, Literal.of(type, JavaValues.fromLong(type, first + index * step)));
        }
    }

    Relation rewrite(Relation relation) {
        if (!(relation instanceof Scan scan)) {
            return Relations.mapInputs(relation, this::rewrite);
        }
        if (scan.table().rowCount() < MIN_ROW_COUNT) {
            return scan;
        }
        List<Expression> filters = scan.filters().stream()
                .map(filter -> enumerateFilter(scan, filter))
                .toList();
        return filters.equals(scan.filters()) ? scan : new Scan(scan.table(), scan.columns(), filters);
    }

    private Expression enumerateFilter(Scan scan, Expression filter) {
        BitSet ids = Expressions.findColumns(filter);
        if (ids.cardinality() != 1 || isDecidedByBounds(filter)) {
            return filter;
        }
        ColumnReference column = columns.list(ids).getFirst();
        Type type = column.type();
        boolean isByDay = type.equals(Type.TIMESTAMP) && readsOnlyDates(filter);
        if (!(isByDay || type.isInteger() || type.equals(Type.DATE)) || !estimator.isClustered(scan, column)) {
            return filter;
        }
        TableColumn statistics = requireNonNull(scan.columns().get(column));
        long step = isByDay ? Interval.MICROS_PER_DAY : 1;
        long first = Math.floorDiv(toLong(type, requireNonNull(statistics.minimum())), step);
        long last = Math.floorDiv(toLong(type, requireNonNull(statistics.maximum())), step);
        // The bound after the last value must be a finite value of the type.
        long limit = type.isInteger() ? Types.getMaximum(type).longValue() : 1_000_000;
        if (first <= -limit || last >= limit || Long.compareUnsigned(last - first, MAX_VALUE_COUNT) >= 0) {
            return filter;
        }
        try {
            return createRanges(filter, new Domain(column, first * step, step, (int) (last - first + 1)));
        } catch (ZaffreException _) {
            // No row need have the value that fails. This throws if the cause was a cancellation or the budget.
            PlanningBudget.chargeBytes(0);
            return filter;
        }
    }

    private static Expression createRanges(Expression filter, Domain domain) {
        BitSet matches = ConstantFolder.findMatches(
                Expressions.remapColumns(filter, _ -> 0),
                domain.column().type(),
                domain.first(),
                domain.step(),
                domain.count());
        List<Expression> alternatives = new ArrayList<>();
        for (int start = matches.nextSetBit(0); start >= 0; start = matches.nextSetBit(matches.nextClearBit(start))) {
            if (alternatives.size() == MAX_RANGE_COUNT) {
                return filter;
            }
            alternatives.add(and(List.of(
                    domain.compareWithValue(ScalarFunction.GREATER_THAN_OR_EQUAL, start),
                    domain.compareWithValue(ScalarFunction.LESS_THAN, matches.nextClearBit(start)))));
        }
        Expression isOutside = or(List.of(
                domain.compareWithValue(ScalarFunction.LESS_THAN, 0),
                domain.compareWithValue(ScalarFunction.GREATER_THAN_OR_EQUAL, domain.count()),
                createPredicate(ScalarFunction.IS_NULL, domain.column())));
        alternatives.add(and(List.of(isOutside, filter)));
        return alternatives.size() == 1
                ? alternatives.getFirst()
                : new Call(ScalarFunction.OR, List.copyOf(alternatives), Type.BOOLEAN);
    }

    private static long toLong(Type type, Literal bound) {
        return JavaValues.toLong(type, requireNonNull(bound.getValue()));
    }

    private static boolean isDecidedByBounds(Expression condition) {
        if (!(condition instanceof Call call)) {
            return true;
        }
        if (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR) {
            return call.arguments().stream().allMatch(EnumeratedFilters::isDecidedByBounds);
        }
        return (call.function().isComparison() || PRUNING_TESTS.contains(call.function()))
                && call.arguments().stream().noneMatch(Call.class::isInstance);
    }

    /** Returns whether {@code expression} is the same for all timestamps of one day in its column. */
    private static boolean readsOnlyDates(Expression expression) {
        if (!(expression instanceof Call call)) {
            return !(expression instanceof ColumnReference);
        }
        boolean dropsTime = switch (call.function()) {
            case CAST -> call.type().equals(Type.DATE);
            case EXTRACT, DATE_TRUNC ->
                call.arguments().getFirst() instanceof Literal unit && DATE_UNITS.contains(String.valueOf(unit.text()));
            default -> false;
        };
        return (dropsTime && call.arguments().getLast() instanceof ColumnReference)
                || call.arguments().stream().allMatch(EnumeratedFilters::readsOnlyDates);
    }
}
