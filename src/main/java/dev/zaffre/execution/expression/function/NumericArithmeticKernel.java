package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The binary operators with a NUMERIC result. A row runs on 128 bits if they suffice, and otherwise on BigDecimal. */
final class NumericArithmeticKernel implements Kernel {
    /** PostgreSQL rounds a quotient to this many digits after its first digit of base 10,000. */
    private static final int QUOTIENT_DIGIT_COUNT = 16;

    private static final int DIGIT_GROUP_SIZE = 4;

    private static final MathContext FIRST_DIGIT = new MathContext(1, RoundingMode.DOWN);

    private final ScalarFunction function;
    private final Type leftType;
    private final Type rightType;
    private final Numeric left = new Numeric();
    private final Numeric right = new Numeric();
    private final Int128 words = new Int128();

    NumericArithmeticKernel(Call call) {
        function = call.function();
        leftType = call.arguments().getFirst().type();
        rightType = call.arguments().getLast().type();
    }

    @Override
    public void apply(Invocation invocation) {
        Vector leftValues = invocation.getArgument(0);
        Vector rightValues = invocation.getArgument(1);
        if (function == ScalarFunction.DIVIDE
                && leftValues.getLayout() == Layout.LONG
                && rightValues.getLayout() == Layout.LONG) {
            divideLongs(invocation, leftValues, rightValues);
            return;
        }
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                computeRow(leftValues, rightValues, row);
                invocation.setInt128(row, words.getLow(), words.getHigh());
            }
        }
    }

    private void divideLongs(Invocation invocation, Vector dividends, Vector divisors) {
        int dividendScale = leftType.scale();
        int divisorScale = rightType.scale();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                if (!ShortDivision.tryDivide(
                        dividends.getLong(row), dividendScale, divisors.getLong(row), divisorScale, words)) {
                    computeRow(dividends, divisors, row);
                }
                invocation.setInt128(row, words.getLow(), words.getHigh());
            }
        }
    }

    /** Leaves the stored form of the result in {@link #words}. */
    private void computeRow(Vector leftValues, Vector rightValues, int row) {
        left.load(leftValues, row, leftType);
        right.load(rightValues, row, rightType);
        boolean isEncoded =
                (function == ScalarFunction.DIVIDE && tryDivideShort()) || (tryCompute() && left.tryEncode(words));
        if (!isEncoded) {
            left.load(leftValues, row, leftType);
            Numeric.encode(computeDecimal(left.toBigDecimal(), right.toBigDecimal()), words);
        }
    }

    /** Leaves the result in {@link #left}, and does not change {@link #right}. */
    private boolean tryCompute() {
        return switch (function) {
            case ADD, SUBTRACT -> tryAdd();
            case MULTIPLY -> {
                left.setSignAndScale(left.isNegative() != right.isNegative(), left.getScale() + right.getScale());
                yield left.getMagnitude().tryMultiply(right.getMagnitude());
            }
            case DIVIDE -> tryDivide();
            default -> false;
        };
    }

    private boolean tryAdd() {
        int scale = Math.max(left.getScale(), right.getScale());
        Int128 sum = left.getMagnitude();
        if (!left.tryRescale(scale, sum) || !right.tryRescale(scale, words)) {
            return false;
        }
        if (function == ScalarFunction.SUBTRACT) {
            words.negate();
        }
        boolean fits = sum.tryAdd(words);
        left.setSignAndScale(sum.removeSign(), scale);
        return fits && sum.getHigh() >= 0;
    }

    /** Divides operands of ordinary length in 64 bits, and leaves the stored form in {@link #words}. */
    private boolean tryDivideShort() {
        Int128 dividend = left.getMagnitude();
        Int128 divisor = right.getMagnitude();
        long sign = left.isNegative() == right.isNegative() ? 1 : -1;
        return dividend.fitsLong()
                && divisor.fitsLong()
                && ShortDivision.tryDivide(
                        sign * dividend.getLow(), left.getScale(), divisor.getLow(), right.getScale(), words);
    }

    private boolean tryDivide() {
        Int128 digits = left.getMagnitude();
        long divisor = right.getMagnitude().getLow();
        if (divisor == 0 || !right.getMagnitude().fitsLong()) {
            return false;
        }
        int scaleDifference = right.getScale() - left.getScale();
        int scale = chooseQuotientScale(findQuotientExponent(digits, right.getMagnitude()) + scaleDifference);
        int shift = scale + scaleDifference;
        if (shift < 0 || shift > Type.MAX_PRECISION || !digits.tryScaleUp(shift)) {
            return false;
        }
        long remainder = digits.divideBy(divisor);
        if (remainder >= divisor - remainder) {
            digits.addUnsigned(1);
        }
        left.setSignAndScale(left.isNegative() != right.isNegative(), scale);
        return remainder == 0 || !hasFiniteExpansion(remainder, divisor);
    }

    /** Returns the exponent of the first digit of the quotient. */
    private int findQuotientExponent(Int128 dividend, Int128 divisor) {
        int exponent = dividend.countDigits() - divisor.countDigits();
        Int128 shorter = exponent < 0 ? dividend : divisor;
        words.set(shorter.getLow(), shorter.getHigh());
        boolean fits = words.tryScaleUp(Math.abs(exponent));
        boolean isBelow = exponent < 0 ? words.compareWith(divisor) < 0 : !fits || dividend.compareWith(words) < 0;
        return isBelow ? exponent - 1 : exponent;
    }

    private static boolean hasFiniteExpansion(long numerator, long denominator) {
        long coprimeFactor = denominator >> Long.numberOfTrailingZeros(denominator);
        while (coprimeFactor % 5 == 0) {
            coprimeFactor /= 5;
        }
        return numerator >= coprimeFactor && numerator % coprimeFactor == 0;
    }

    /** Returns the decimal places of an inexact quotient whose first digit has {@code exponent}. */
    private int chooseQuotientScale(int exponent) {
        return countQuotientDigits(exponent, Math.max(left.getScale(), right.getScale())) - 1 - exponent;
    }

    /** Returns the significant digits of an inexact quotient whose first digit has {@code exponent}. */
    static int countQuotientDigits(int exponent, int maxOperandScale) {
        int digitCount = QUOTIENT_DIGIT_COUNT + 1 + (exponent & (DIGIT_GROUP_SIZE - 1));
        return Math.min(Math.max(digitCount, Math.max(0, maxOperandScale) + 1 + exponent), Numeric.PRECISION);
    }

    private BigDecimal computeDecimal(BigDecimal first, BigDecimal second) {
        return switch (function) {
            case ADD -> first.add(second);
            case SUBTRACT -> first.subtract(second);
            case MULTIPLY -> first.multiply(second);
            default -> divideDecimals(first, second);
        };
    }

    private BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw ExactDivisionKernel.createDivisionByZeroError();
        }
        if (function == ScalarFunction.MODULO) {
            return dividend.remainder(divisor);
        }
        BigDecimal longest = dividend.divide(divisor, Numeric.CONTEXT);
        if (longest.multiply(divisor).compareTo(dividend) == 0) {
            return longest;
        }
        int exponent = -dividend.divide(divisor, FIRST_DIGIT).scale();
        return dividend.divide(divisor, chooseQuotientScale(exponent), RoundingMode.HALF_UP);
    }
}
