package dev.zaffre.execution.expression.function;

import com.google.common.math.LongMath;
import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import java.math.BigDecimal;
import java.util.stream.IntStream;

/** Computes the NUMERIC quotient of two short unscaled values from floating-point estimates, which 64-bit remainders make exact. */
final class ShortDivision {
    /** A quotient of such operands that is not a power of ten differs from one by more than a double's rounding error. */
    private static final int MAX_BIT_COUNT = 47;

    private static final int MIN_EXPONENT = -15;
    private static final int MAX_SHIFT = Numeric.HIGH_DIGIT_COUNT - 1 - MIN_EXPONENT;

    /** A remainder can be extended by this many digits within a long. */
    private static final int MAX_TRAILING_COUNT = 4;

    /** It bounds the error of 16 digits after three roundings to a double. */
    private static final long MAX_ESTIMATE_ERROR = 4;

    /** The nearest doubles of the powers of ten, from the exponent {@link #MIN_EXPONENT} on. */
    private static final double[] ROUNDED_POWERS = IntStream.rangeClosed(MIN_EXPONENT, MAX_SHIFT)
            .mapToDouble(exponent -> BigDecimal.ONE.scaleByPowerOfTen(exponent).doubleValue())
            .toArray();

    /** The powers of ten modulo 2^64. */
    private static final long[] WRAPPED_POWERS = IntStream.rangeClosed(0, MAX_SHIFT)
            .mapToLong(shift -> LongMath.pow(10, shift))
            .toArray();

    private static final long[] POWERS_OF_FIVE = IntStream.rangeClosed(0, MAX_SHIFT + MAX_TRAILING_COUNT)
            .mapToLong(shift -> LongMath.saturatedPow(5, shift))
            .toArray();

    private ShortDivision() {}

    /** Sets {@code target} to the stored form of the quotient and returns true, or returns false if 64 bits may not suffice. */
    static boolean tryDivide(
            long signedDividend, int dividendScale, long signedDivisor, int divisorScale, Int128 target) {
        long dividend = Math.abs(signedDividend);
        long divisor = Math.abs(signedDivisor);
        if ((dividend | divisor) >>> MAX_BIT_COUNT != 0 || divisor == 0) {
            return false;
        }
        if (dividend == 0) {
            target.set(0);
            return true;
        }
        double quotient = (double) dividend / (double) divisor;
        int unscaledExponent = findExponent(quotient);
        int exponent = unscaledExponent + divisorScale - dividendScale;
        int shift = Numeric.HIGH_DIGIT_COUNT - 1 - unscaledExponent;
        int trailingCount = NumericArithmeticKernel.countQuotientDigits(exponent, Math.max(dividendScale, divisorScale))
                - Numeric.HIGH_DIGIT_COUNT;
        if (trailingCount > MAX_TRAILING_COUNT
                || Math.abs(exponent) > Numeric.MAX_EXPONENT
                || mayTerminateBeyond(divisor, shift + trailingCount)) {
            return false;
        }
        // The estimate is off by a few units, so its remainder is small although both products overflow.
        long estimate = (long) (quotient * ROUNDED_POWERS[shift - MIN_EXPONENT]) - MAX_ESTIMATE_ERROR;
        long excess = dividend * WRAPPED_POWERS[shift] - estimate * divisor;
        double fraction = (double) excess / (double) divisor;
        long correction = (long) fraction;
        long unit = Int128.getPowerOfTen(trailingCount);
        // The truncated value is off by one only next to an integer, which is then the rounded value in both cases.
        long truncated = (long) (fraction * (double) unit);
        long rounded =
                truncated - correction * unit + ((divisor - 1 - 2 * (excess * unit - truncated * divisor)) >>> 63);
        long carry = (unit - 1 - rounded) >>> 63;
        Numeric.encodeDigits(
                (signedDividend ^ signedDivisor) < 0,
                exponent,
                estimate + correction + carry,
                (rounded & (carry - 1)) * Int128.getPowerOfTen(Type.MAX_LONG_PRECISION - trailingCount),
                target);
        return true;
    }

    /** Returns the exponent of the first decimal digit of {@code quotient}. */
    private static int findExponent(double quotient) {
        // 1233 / 2^12 approximates log10(2).
        int upperBound = ((Math.getExponent(quotient) * 1_233) >> 12) + 1;
        long difference = Double.doubleToRawLongBits(quotient)
                - Double.doubleToRawLongBits(ROUNDED_POWERS[upperBound - MIN_EXPONENT]);
        return upperBound + (int) (difference >> 63);
    }

    /** Returns false if every terminating quotient of an integer and {@code divisor} has at most {@code scale} decimal places. */
    private static boolean mayTerminateBeyond(long divisor, int scale) {
        return Long.numberOfTrailingZeros(divisor) > scale || divisor > POWERS_OF_FIVE[scale];
    }
}
