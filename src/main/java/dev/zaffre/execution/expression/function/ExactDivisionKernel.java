package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The quotient or the remainder of exact numbers: on longs if the scaled operands fit, and else on BigDecimal. */
final class ExactDivisionKernel implements Kernel {
    private final boolean isRemainder;
    private final RoundingMode roundingMode;
    private final int dividendScale;
    private final int divisorScale;
    private final ExactResult result;
    /** The decimal digits by which each operand is scaled up, so that integer division gives the unscaled result. */
    private final int dividendExponent;

    private final int divisorExponent;
    private final Int128 value = new Int128();

    ExactDivisionKernel(Call call) {
        isRemainder = call.function() == ScalarFunction.MODULO;
        roundingMode = call.type().isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
        dividendScale = call.arguments().getFirst().type().scale();
        divisorScale = call.arguments().getLast().type().scale();
        result = new ExactResult(call.type());
        int quotientExponent = result.getScale() + divisorScale - dividendScale;
        dividendExponent = isRemainder ? result.getScale() - dividendScale : Math.max(0, quotientExponent);
        divisorExponent = isRemainder ? result.getScale() - divisorScale : Math.max(0, -quotientExponent);
    }

    static ZaffreException createDivisionByZeroError() {
        return new ZaffreException(ErrorCode.ARITHMETIC_ERROR, SqlState.DIVISION_BY_ZERO, "Division by zero");
    }

    /** Divides two values whose magnitudes are below {@link Magnitudes#LIMIT}. */
    static long divide(long dividend, long divisor, RoundingMode mode) {
        return switch (mode) {
            case DOWN -> dividend / divisor;
            case FLOOR -> Math.floorDiv(dividend, divisor);
            case CEILING -> Math.ceilDiv(dividend, divisor);
            default -> (dividend + Long.signum(dividend) * (Math.abs(divisor) >> 1)) / divisor;
        };
    }

    @Override
    public boolean tryApplyToLongs(Invocation invocation) {
        double bound = Magnitudes.findBound(invocation.getArgument(0), invocation.rowCount(), dividendExponent);
        double divisorBound = Magnitudes.findBound(invocation.getArgument(1), invocation.rowCount(), divisorExponent);
        if (Math.max(bound, divisorBound) >= Magnitudes.LIMIT) {
            return false;
        }
        divideLongs(invocation);
        return result.containsAll(invocation, bound);
    }

    private void divideLongs(Invocation invocation) {
        Buffer dividends = invocation.getArgument(0).values();
        Buffer divisors = invocation.getArgument(1).values();
        Buffer output = invocation.output();
        long dividendFactor = Int128.getPowerOfTen(dividendExponent);
        long divisorFactor = Int128.getPowerOfTen(divisorExponent);
        for (int row = 0; row < invocation.rowCount(); row++) {
            long dividend = dividends.getLong(row) * dividendFactor;
            long divisor = divisors.getLong(row) * divisorFactor;
            if (divisor != 0) {
                output.setLong(row, isRemainder ? dividend % divisor : divide(dividend, divisor, roundingMode));
            } else if (invocation.isNull(row)) {
                output.setLong(row, 0);
            } else {
                throw createDivisionByZeroError();
            }
        }
    }

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                BigDecimal dividend = value.loadDecimal(invocation.getArgument(0), row, dividendScale);
                BigDecimal divisor = value.loadDecimal(invocation.getArgument(1), row, divisorScale);
                result.store(invocation.output(), row, divideDecimals(dividend, divisor));
            }
        }
    }

    private BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw createDivisionByZeroError();
        }
        return isRemainder
                ? dividend.subtract(
                        dividend.divide(divisor, 0, RoundingMode.DOWN).multiply(divisor))
                : dividend.divide(divisor, result.getScale(), roundingMode);
    }
}
