package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a join condition such as {@code b.day = a.day - 364} or {@code b.day <= a.day} implies: {@code target - source} is from {@code minimum} to {@code maximum}.
 * Both columns are dates, or both are integers.
 */
record Shift(ColumnReference source, ColumnReference target, long minimum, long maximum) {
    /** Keeps sums of offsets far from an overflow. */
    private static final long MAX_OFFSET = 1 << 20;

    private static final long UNBOUNDED = Long.MAX_VALUE;

    /** A column plus an offset from {@code minimum} to {@code maximum}, in days or as an integer. */
    private record Term(ColumnReference column, long minimum, long maximum) {}

    /** Returns the shifts in both directions, unless {@code condition} has another form or is an equality without an offset. */
    static Stream<Shift> match(Expression condition) {
        if (!(condition instanceof Call call) || !call.function().isComparison()) {
            return Stream.empty();
        }
        Term left = parseTerm(call.arguments().getFirst());
        Term right = parseTerm(call.arguments().getLast());
        ScalarFunction operator = call.function();
        if (left == null
                || right == null
                || (operator == ScalarFunction.EQUAL
                        && call.arguments().stream().allMatch(ColumnReference.class::isInstance))) {
            return Stream.empty();
        }
        long minimum = switch (operator) {
            case EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL -> left.minimum() - right.maximum();
            default -> -UNBOUNDED;
        };
        long maximum = switch (operator) {
            case EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL -> left.maximum() - right.minimum();
            default -> UNBOUNDED;
        };
        return Stream.of(
                new Shift(left.column(), right.column(), minimum, maximum),
                new Shift(right.column(), left.column(), -maximum, -minimum));
    }

    /** Returns the bounds of the target that follow from {@code comparison} of the source with a literal. */
    Stream<Expression> transferBounds(Call comparison) {
        ScalarFunction operator = comparison.function();
        Expression value = comparison.arguments().getLast();
        return switch (operator) {
            case LESS_THAN, LESS_THAN_OR_EQUAL -> createBound(operator, value, maximum);
            case GREATER_THAN, GREATER_THAN_OR_EQUAL -> createBound(operator, value, minimum);
            case EQUAL ->
                Stream.concat(
                        createBound(ScalarFunction.GREATER_THAN_OR_EQUAL, value, minimum),
                        createBound(ScalarFunction.LESS_THAN_OR_EQUAL, value, maximum));
            default -> Stream.empty();
        };
    }

    /** Returns nothing if the sum overflows. */
    private Stream<Expression> createBound(ScalarFunction operator, Expression value, long offset) {
        if (Math.abs(offset) == UNBOUNDED || !value.type().equals(source.type())) {
            return Stream.empty();
        }
        Expression sum = value.type().equals(Type.DATE)
                ? Scalars.call(ScalarFunction.ADD_DAYS, Type.DATE, value, Scalars.toLiteral(offset))
                : Scalars.call(
                        ScalarFunction.ADD, Type.BIGINT, Scalars.cast(value, Type.BIGINT), Scalars.toLiteral(offset));
        return sum instanceof Literal ? Stream.of(createPredicate(operator, target, sum)) : Stream.empty();
    }

    private static @Nullable Term parseTerm(Expression expression) {
        Type type = expression.type();
        if (expression instanceof ColumnReference column) {
            return type.isInteger() || type.equals(Type.DATE) ? new Term(column, 0, 0) : null;
        }
        if (!(expression instanceof Call call)
                || call.arguments().isEmpty()
                || call.arguments().size() > 2) {
            return null;
        }
        Term term = parseTerm(call.arguments().getFirst());
        if (term == null) {
            return null;
        }
        if (call.function() == ScalarFunction.CAST) {
            boolean keepsValue = term.column().type().isInteger()
                    ? type.isInteger()
                    : type.equals(Type.DATE) || type.equals(Type.TIMESTAMP);
            return keepsValue ? term : null;
        }
        if (!(call.arguments().getLast() instanceof Literal literal)
                || !(literal.getValue() instanceof Long count)
                || count < -MAX_OFFSET
                || count > MAX_OFFSET) {
            return null;
        }
        // A month has 28 to 31 days, also where the day of the month is reduced to fit.
        long[] offsets = switch (call.function()) {
            case ADD, ADD_DAYS -> new long[] {count, count};
            case SUBTRACT -> new long[] {-count, -count};
            case ADD_MONTHS -> new long[] {28 * count, 31 * count};
            default -> null;
        };
        return offsets == null
                ? null
                : new Term(
                        term.column(),
                        term.minimum() + Math.min(offsets[0], offsets[1]),
                        term.maximum() + Math.max(offsets[0], offsets[1]));
    }
}
