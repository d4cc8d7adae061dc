package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.ast.Window;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.Iterator;
import java.util.List;

/** Binds the frame of one window function. If it {@code ordersIntervals}, the key of its {@code order} is their length. */
record FrameBinder(
        BindContext context, Window.Frame frame, List<OrderKey> order, boolean ordersIntervals, WindowBuilder windows) {
    /** {@code offsets} has an element for each bound that is PRECEDING or FOLLOWING. */
    WindowFrame bind(List<Expression> offsets) {
        if (frame.unit() == Window.FrameUnit.GROUPS || frame.exclusion() != Window.Exclusion.NO_OTHERS) {
            throw createUnsupportedError("GROUPS frames and EXCLUDE are not supported");
        }
        Window.BoundKind start = frame.start().kind();
        Window.BoundKind end = frame.end().kind();
        if (start.compareTo(end) > 0
                || start == Window.BoundKind.UNBOUNDED_FOLLOWING
                || end == Window.BoundKind.UNBOUNDED_PRECEDING) {
            throw createInvalidError(("A frame cannot start with " + start + " and end with " + end).replace('_', ' '));
        }
        Iterator<Expression> remainingOffsets = offsets.iterator();
        return new WindowFrame(bindBound(start, remainingOffsets), bindBound(end, remainingOffsets));
    }

    private WindowFrame.Bound bindBound(Window.BoundKind bound, Iterator<Expression> offsets) {
        boolean precedes = bound == Window.BoundKind.PRECEDING;
        boolean countsRows = frame.unit() == Window.FrameUnit.ROWS;
        return switch (bound) {
            case UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING -> WindowFrame.Bound.UNBOUNDED;
            case CURRENT_ROW -> countsRows ? WindowFrame.Bound.ofRowOffset(0) : WindowFrame.Bound.PEERS;
            case PRECEDING, FOLLOWING ->
                countsRows ? bindRowOffset(offsets.next(), precedes) : bindValueOffset(offsets.next(), precedes);
        };
    }

    private WindowFrame.Bound bindRowOffset(Expression offset, boolean precedes) {
        long rowCount = Arguments.requireInteger(
                context, requireNonNegative(context.functions.adapt(offset, Type.BIGINT)), "The offset of a frame");
        return WindowFrame.Bound.ofRowOffset(precedes ? -rowCount : rowCount);
    }

    private WindowFrame.Bound bindValueOffset(Expression offset, boolean precedes) {
        if (order.size() != 1) {
            throw createInvalidError("A RANGE frame with an offset requires 1 order key, not " + order.size());
        }
        FunctionBinder functions = context.functions;
        Expression key = order.getFirst().column();
        if (key.type().equals(Type.TIME)) {
            // Arithmetic on times wraps around midnight. As in PostgreSQL, the days and months of the offset do not
            // count.
            key = ComparisonKeys.toKey(cast(key, Type.INTERVAL));
            offset = Scalars.call(
                    ScalarFunction.INTERVAL_MICROSECONDS, Type.BIGINT, functions.coerce(offset, Type.INTERVAL));
        }
        Type keyType = key.type();
        Expression distance = requireNonNegative(
                Types.isNumeric(keyType)
                        ? functions.adapt(
                                ordersIntervals
                                        ? ComparisonKeys.toKey(functions.coerce(offset, Type.INTERVAL))
                                        : offset,
                                keyType)
                        : functions.coerce(offset, Type.INTERVAL));
        // A decimal has room for the sum.
        Expression widened =
                keyType.isInteger() ? cast(key, Types.createDecimal(Types.countIntegerDigits(keyType), 0)) : key;
        Expression value = functions.bindOperator(
                precedes == order.getFirst().descending() ? "+" : "-",
                isConstant(distance, Double.POSITIVE_INFINITY) ? takeSign(widened) : widened,
                distance);
        return new WindowFrame.Bound(
                WindowFrame.Kind.VALUE, 0, windows.addArgument(cast(key, value.type())), windows.addArgument(value));
    }

    /** Keeps NULL and NaN, and makes every other {@code key} finite, so that an infinite offset cannot cancel it. */
    private Expression takeSign(Expression key) {
        Expression number = cast(key, Type.DOUBLE);
        return createCase(
                context.functions.bindOperator("=", number, Literal.of(Type.DOUBLE, Double.NaN)),
                number,
                context.functions.bindFunction("sign", List.of(number)));
    }

    private static boolean isConstant(Expression offset, double value) {
        return Types.isNumeric(offset.type()) && cast(offset, Type.DOUBLE).equals(Literal.of(Type.DOUBLE, value));
    }

    private Expression requireNonNegative(Expression offset) {
        if (!context.parameters.mayLackValue(offset)
                && (isConstant(offset, Double.NaN)
                        || !context.functions
                                .bindOperator(">=", offset, new Untyped("0", null))
                                .equals(Scalars.TRUE))) {
            throw createInvalidError("The offset of a frame must be a constant that is not NULL, NaN or negative");
        }
        return offset;
    }
}
