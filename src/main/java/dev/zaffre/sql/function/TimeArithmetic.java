package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.BIGINT;
import static dev.zaffre.columnar.Type.DOUBLE;
import static dev.zaffre.columnar.Type.INTEGER;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The arithmetic operators with a date, a timestamp or an interval among their operands. */
record TimeArithmetic(Coercions coercions) {
    static boolean isTimeOrInterval(Expression value) {
        return isTime(value) || isInterval(value);
    }

    /** Returns the microseconds from {@code start} to {@code end}, which are dates or timestamps of one type. */
    static Expression countMicroseconds(Expression start, Expression end) {
        Type type = start.type().equals(Type.DATE) ? Type.TIMESTAMP : start.type();
        return call(ScalarFunction.TIME_DIFFERENCE, BIGINT, cast(end, type), cast(start, type));
    }

    Expression bind(ScalarFunction operator, Expression left, Expression right) {
        // The operands of + and * are brought into the order time, interval, number.
        boolean isReversed = !isTime(left) && (isTime(right) || !isInterval(left));
        Expression first = isReversed ? right : left;
        Expression second = isReversed ? left : right;
        Expression result = switch (operator) {
            case ADD -> bindSum(first, second);
            case SUBTRACT -> bindDifference(adaptMinuend(left, right), coercions.adapt(right, left.type()));
            case MULTIPLY ->
                isInterval(first) && !isTimeOrInterval(second)
                        ? IntervalFields.multiply(first, requireFactor(second))
                        : null;
            case DIVIDE ->
                isInterval(left) && !isTimeOrInterval(right)
                        ? call(operator, Type.INTERVAL, left, cast(requireFactor(right), DOUBLE))
                        : null;
            default -> null;
        };
        if (result == null) {
            throw createInvalidError(
                    "Cannot " + operator.name().toLowerCase(Locale.ROOT) + " " + left.type() + " and " + right.type());
        }
        return result;
    }

    /** Binds an operator of which an operand is a TIME, which counts as the interval since midnight. */
    Expression bindTimeOfDay(ScalarFunction operator, Expression left, Expression right) {
        Expression other = left.type().equals(Type.TIME) ? right : left;
        UnaryOperator<Expression> toInterval = value -> value.type().equals(Type.DATE)
                ? value
                : value.type().equals(Type.TIME) ? cast(value, Type.INTERVAL) : coercions.coerce(value, Type.INTERVAL);
        if (operator != ScalarFunction.ADD && operator != ScalarFunction.SUBTRACT) {
            throw createInvalidError("A TIME can only be added and subtracted");
        }
        Expression result = bind(operator, toInterval.apply(left), toInterval.apply(right));
        boolean isDifference =
                operator == ScalarFunction.SUBTRACT && (other.type().equals(Type.TIME) || Coercions.isUntyped(other));
        return isDifference || !isInterval(result)
                ? result
                : cast(bind(ScalarFunction.ADD, TimeFunctions.EPOCH, result), Type.TIME);
    }

    private @Nullable Expression bindSum(Expression first, Expression second) {
        if (isInterval(first)) {
            Expression term = adaptBesideInterval(second);
            return isInterval(term)
                    ? call(ScalarFunction.ADD, Type.INTERVAL, first, term)
                    : shiftTime(term, first, false);
        }
        return shiftTime(
                first, coercions.adapt(second, first.type().equals(Type.DATE) ? INTEGER : Type.INTERVAL), false);
    }

    private @Nullable Expression bindDifference(Expression left, Expression right) {
        if (isInterval(left) && isInterval(right)) {
            return call(ScalarFunction.SUBTRACT, Type.INTERVAL, left, right);
        }
        if (!isTime(left) || !isTime(right)) {
            return shiftTime(left, right, true);
        }
        List<Expression> times = coercions.unify(List.of(left, right));
        return times.getFirst().type().equals(Type.DATE)
                ? call(ScalarFunction.TIME_DIFFERENCE, INTEGER, times)
                : call(
                        ScalarFunction.LENGTH_TO_INTERVAL,
                        Type.INTERVAL,
                        countMicroseconds(times.getLast(), times.getFirst()));
    }

    /** {@code amount} is an interval, or the days for a date. The result is absent for other types. */
    private @Nullable Expression shiftTime(Expression time, Expression amount, boolean subtracts) {
        if (isTime(time) && isInterval(amount)) {
            IntervalFields fields = IntervalFields.of(amount);
            return (subtracts ? fields.negate() : fields).addTo(time, coercions.getZone());
        }
        if (!time.type().equals(Type.DATE) || !Types.isWholeNumber(amount.type())) {
            return null;
        }
        Expression dayCount = cast(amount, BIGINT);
        return call(ScalarFunction.ADD_DAYS, Type.DATE, time, subtracts ? Arithmetic.negate(dayCount) : dayCount);
    }

    private Expression adaptMinuend(Expression left, Expression right) {
        return isInterval(right) ? adaptBesideInterval(left) : coercions.adapt(left, right.type());
    }

    /** A literal is an interval if it has that syntax. Another, which PostgreSQL would refuse, and a parameter are timestamps. */
    private Expression adaptBesideInterval(Expression value) {
        if (!Coercions.isUntyped(value)) {
            return value;
        }
        return !Coercions.isParameter(value) && cast(value, Type.INTERVAL) instanceof Literal interval
                ? interval
                : coercions.requireTime(value);
    }

    private Expression requireFactor(Expression value) {
        return coercions.requireNumber(coercions.adapt(value, DOUBLE));
    }

    private static boolean isTime(Expression value) {
        return Types.isTemporal(value.type());
    }

    private static boolean isInterval(Expression value) {
        return value.type().equals(Type.INTERVAL);
    }
}
