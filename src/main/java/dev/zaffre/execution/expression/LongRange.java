package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a LONG operand with literals, as one unsigned range check.
 *
 * @param negated whether the values outside {@code minimum} to {@code maximum} pass
 */
public record LongRange(Expression operand, long minimum, long maximum, boolean negated) implements Kernel {
    private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

    /** Returns the range if {@code expression} compares a LONG operand with a literal that is not NULL. */
    public static @Nullable LongRange fromComparison(Expression expression) {
        if (!(expression instanceof Call call) || !call.function().isComparison()) {
            return null;
        }
        boolean isReversed = call.arguments().getFirst() instanceof Literal;
        Expression operand = call.arguments().get(isReversed ? 1 : 0);
        if (!(call.arguments().get(isReversed ? 0 : 1) instanceof Literal literal)
                || operand.type().getLayout() != Layout.LONG) {
            return null;
        }
        Object value = literal.getValue();
        if (value == null) {
            return null;
        }
        BigDecimal number = value instanceof BigDecimal decimal
                ? decimal
                : BigDecimal.valueOf(JavaValues.toLong(literal.type(), value));
        return create(
                operand,
                call.function(),
                isReversed,
                number.movePointRight(operand.type().scale()));
    }

    static LongRange create(Expression operand, ScalarFunction function, boolean isReversed, BigDecimal bound) {
        BigDecimal floor = bound.setScale(0, RoundingMode.FLOOR);
        BigDecimal ceiling = bound.setScale(0, RoundingMode.CEILING);
        if (function == ScalarFunction.EQUAL || function == ScalarFunction.NOT_EQUAL) {
            return clamp(operand, ceiling, floor, function == ScalarFunction.NOT_EQUAL);
        }
        boolean isStrict = function == ScalarFunction.LESS_THAN || function == ScalarFunction.GREATER_THAN;
        boolean isLess = function == ScalarFunction.LESS_THAN || function == ScalarFunction.LESS_THAN_OR_EQUAL;
        return isLess != isReversed
                ? clamp(operand, MIN_LONG, isStrict ? ceiling.subtract(BigDecimal.ONE) : floor, false)
                : clamp(operand, isStrict ? floor.add(BigDecimal.ONE) : ceiling, MAX_LONG, false);
    }

    private static LongRange clamp(Expression operand, BigDecimal minimum, BigDecimal maximum, boolean negated) {
        BigDecimal first = minimum.max(MIN_LONG);
        BigDecimal last = maximum.min(MAX_LONG);
        return first.compareTo(last) > 0
                ? new LongRange(operand, Long.MIN_VALUE, Long.MAX_VALUE, !negated)
                : new LongRange(operand, first.longValueExact(), last.longValueExact(), negated);
    }

    /** Returns the values in both ranges, neither of which is negated. */
    public LongRange intersect(LongRange other) {
        return clamp(
                operand,
                BigDecimal.valueOf(Math.max(minimum, other.minimum)),
                BigDecimal.valueOf(Math.min(maximum, other.maximum)),
                false);
    }

    @Override
    public void apply(Invocation invocation) {
        Buffer values = invocation.getArgument(0).values();
        Buffer output = invocation.output();
        int rowCount = invocation.rowCount();
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, test(values.getLong(row)));
        }
    }

    /** Stores the passing rows among the first {@code rowCount} in {@code rows}, and returns their number. */
    int selectAll(Buffer values, int rowCount, int[] rows) {
        // The test has a loop of its own so that it is vectorized; see journal/expression-evaluation.md.
        for (int row = 0; row < rowCount; row++) {
            rows[row] = (int) test(values.getLong(row));
        }
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int flag = rows[row];
            rows[selectedCount] = row;
            selectedCount += flag;
        }
        return selectedCount;
    }

    /** Keeps the passing rows among the first {@code count} of {@code rows}, and returns their number. */
    int selectAmong(Buffer values, int[] rows, int count) {
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[selectedCount] = row;
            selectedCount += (int) test(values.getLong(row));
        }
        return selectedCount;
    }

    private long test(long value) {
        return Int128.getBorrow(maximum - minimum, value - minimum) ^ (negated ? 0 : 1);
    }
}
