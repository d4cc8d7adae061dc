package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The functions of one exact number: those that change its sign, those that round it, and casts to exact types. */
final class ExactUnaryKernel implements Kernel {
    /** Rounding to fewer digits than this gives zero for every value. */
    private static final int MIN_DIGIT_COUNT = -Type.MAX_PRECISION - 1;

    private final ScalarFunction function;
    private final RoundingMode roundingMode;
    private final int scale;
    private final boolean hasDigitArgument;
    private final boolean hasConstantDigits;
    private final ExactResult result;
    private final Int128 value = new Int128();

    ExactUnaryKernel(Call call) {
        function = call.function();
        roundingMode = getRoundingMode(function);
        scale = call.arguments().getFirst().type().scale();
        hasDigitArgument = call.arguments().size() > 1;
        hasConstantDigits = !hasDigitArgument || call.arguments().getLast() instanceof Literal;
        result = new ExactResult(call.type());
    }

    static RoundingMode getRoundingMode(ScalarFunction function) {
        return switch (function) {
            case FLOOR -> RoundingMode.FLOOR;
            case CEILING -> RoundingMode.CEILING;
            case TRUNCATE -> RoundingMode.DOWN;
            default -> RoundingMode.HALF_UP;
        };
    }

    @Override
    public boolean tryApplyToLongs(Invocation invocation) {
        int rowCount = invocation.rowCount();
        if (!hasConstantDigits || rowCount == 0) {
            return false;
        }
        int digitCount = getDigitCount(invocation, 0);
        int droppedDigits = function == ScalarFunction.SIGN ? 0 : scale - digitCount;
        int addedDigits = result.getScale() - digitCount;
        double inputBound = Magnitudes.findBound(invocation.getArgument(0), rowCount, 0);
        if (inputBound >= Magnitudes.LIMIT || Math.max(droppedDigits, addedDigits) > Type.MAX_LONG_PRECISION) {
            return false;
        }
        long divisor = Int128.getPowerOfTen(droppedDigits);
        long factor = Int128.getPowerOfTen(addedDigits);
        double bound = (inputBound / divisor + 1) * factor;
        if (bound >= Magnitudes.LIMIT) {
            return false;
        }
        if (function == ScalarFunction.CAST && divisor == 1) {
            scaleLongs(invocation.getArgument(0).values(), factor, rowCount, invocation.output());
        } else {
            computeLongs(invocation.getArgument(0).values(), divisor, factor, rowCount, invocation.output());
        }
        return result.containsAll(invocation, bound);
    }

    /** Unlike {@link #computeLongs}, this loop vectorizes. */
    private static void scaleLongs(Buffer values, long factor, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, values.getLong(row) * factor);
        }
    }

    private void computeLongs(Buffer values, long divisor, long factor, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            long unscaled = applySign(values.getLong(row));
            long rounded = divisor == 1 ? unscaled : ExactDivisionKernel.divide(unscaled, divisor, roundingMode);
            output.setLong(row, rounded * factor);
        }
    }

    private long applySign(long unscaled) {
        if (function == ScalarFunction.NEGATE) {
            return -unscaled;
        } else if (function == ScalarFunction.ABS) {
            return Math.abs(unscaled);
        }
        return function == ScalarFunction.SIGN ? Long.signum(unscaled) : unscaled;
    }

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                continue;
            }
            BigDecimal number = value.loadDecimal(invocation.getArgument(0), row, scale);
            BigDecimal computed = switch (function) {
                case NEGATE -> number.negate();
                case ABS -> number.abs();
                case SIGN -> BigDecimal.valueOf(number.signum());
                default -> number.setScale(getDigitCount(invocation, row), roundingMode);
            };
            result.store(invocation.output(), row, computed);
        }
    }

    /** Returns the fractional digits that the function keeps, which neither the operand nor the result exceeds. */
    private int getDigitCount(Invocation invocation, int row) {
        int maxDigitCount = Math.min(scale, result.getScale());
        return switch (function) {
            case SIGN, FLOOR, CEILING -> 0;
            case ROUND, TRUNCATE ->
                Math.clamp(
                        hasDigitArgument ? invocation.getArgument(1).getLong(row) : 0, MIN_DIGIT_COUNT, maxDigitCount);
            default -> maxDigitCount;
        };
    }
}
