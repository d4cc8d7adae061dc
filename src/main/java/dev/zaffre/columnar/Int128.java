package dev.zaffre.columnar;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;

/**
 * A mutable 128-bit two's complement integer that a kernel reuses for each row, and static helpers for kernels that keep
 * the two halves in local variables.
 */
public final class Int128 {
    private static final long[] POWER_LOWS = new long[Type.MAX_PRECISION + 1];
    private static final long[] POWER_HIGHS = new long[Type.MAX_PRECISION + 1];

    static {
        for (int exponent = 0; exponent <= Type.MAX_PRECISION; exponent++) {
            BigInteger power = BigInteger.TEN.pow(exponent);
            POWER_LOWS[exponent] = power.longValue();
            POWER_HIGHS[exponent] = power.shiftRight(Long.SIZE).longValue();
        }
    }

    private long low;
    private long high;

    /** Returns 10 to the power of {@code exponent}, which is at most {@link Type#MAX_LONG_PRECISION}. */
    public static long getPowerOfTen(int exponent) {
        return POWER_LOWS[Objects.checkIndex(exponent, Type.MAX_LONG_PRECISION + 1)];
    }

    /** Returns the carry, 0 or 1, of the unsigned sum of two low halves. */
    public static long getCarry(long leftLow, long rightLow) {
        return ((leftLow & rightLow) | ((leftLow | rightLow) & ~(leftLow + rightLow))) >>> 63;
    }

    /** Returns the borrow, 0 or 1, of the unsigned difference of two low halves. */
    public static long getBorrow(long leftLow, long rightLow) {
        return ((~leftLow & rightLow) | (~(leftLow ^ rightLow) & (leftLow - rightLow))) >>> 63;
    }

    public static int compare(long leftLow, long leftHigh, long rightLow, long rightHigh) {
        return leftHigh != rightHigh ? Long.compare(leftHigh, rightHigh) : Long.compareUnsigned(leftLow, rightLow);
    }

    /** Returns whether a value has at most {@code precision} decimal digits. */
    public static boolean fitsPrecision(long low, long high, int precision) {
        long powerLow = POWER_LOWS[precision];
        long powerHigh = POWER_HIGHS[precision];
        return high >= 0
                ? compare(low, high, powerLow, powerHigh) < 0
                : compare(low, high, -powerLow, -powerHigh - getBorrow(0, powerLow)) > 0;
    }

    public long getLow() {
        return low;
    }

    public long getHigh() {
        return high;
    }

    public boolean fitsLong() {
        return high == low >> 63;
    }

    public void set(long newLow, long newHigh) {
        low = newLow;
        high = newHigh;
    }

    public void set(long value) {
        set(value, value >> 63);
    }

    /** Sets the value and returns true, or returns false if {@code value} needs more than 128 bits. */
    public boolean trySet(BigInteger value) {
        set(value.longValue(), value.shiftRight(Long.SIZE).longValue());
        return value.bitLength() < 2 * Long.SIZE;
    }

    /** Sets the value to a row of a vector with the LONG or the INT128 layout. */
    public void load(Vector vector, int row) {
        if (vector.getLayout() == Layout.LONG) {
            set(vector.getLong(row));
        } else {
            set(vector.getLow(row), vector.getHigh(row));
        }
    }

    public void negate() {
        set(-low, -high - getBorrow(0, low));
    }

    /** Adds {@code addend}. Returns false on overflow, after which the value is arbitrary. */
    public boolean tryAdd(Int128 addend) {
        long sumHigh = high + addend.high + getCarry(low, addend.low);
        boolean overflows = ((high ^ sumHigh) & (addend.high ^ sumHigh)) < 0;
        set(low + addend.low, sumHigh);
        return !overflows;
    }

    /** Multiplies by {@code factor}. Returns false on overflow, after which the value is arbitrary. */
    public boolean tryMultiply(Int128 factor) {
        return tryMultiply(factor.low, factor.high);
    }

    /** Multiplies by 10 to the power of {@code exponent}, which is from 0 to 38, as {@link #tryMultiply} does. */
    public boolean tryScaleUp(int exponent) {
        return exponent == 0 || tryMultiply(POWER_LOWS[exponent], POWER_HIGHS[exponent]);
    }

    public int compareWith(Int128 other) {
        return compare(low, high, other.low, other.high);
    }

    /** Loads an unscaled value as {@link #load} does, and returns it as a decimal with {@code scale}. */
    public BigDecimal loadDecimal(Vector vector, int row, int scale) {
        load(vector, row);
        return toBigDecimal(scale);
    }

    public BigDecimal toBigDecimal(int scale) {
        return fitsLong() ? BigDecimal.valueOf(low, scale) : new BigDecimal(JavaValues.toBigInteger(low, high), scale);
    }

    private boolean tryMultiply(long factorLow, long factorHigh) {
        if (fitsLong() && factorHigh == factorLow >> 63) {
            set(low * factorLow, Math.multiplyHigh(low, factorLow));
            return true;
        }
        boolean isNegative = (high ^ factorHigh) < 0;
        if (high < 0) {
            negate();
        }
        boolean fits = factorHigh < 0
                ? tryMultiplyMagnitudes(-factorLow, -factorHigh - getBorrow(0, factorLow))
                : tryMultiplyMagnitudes(factorLow, factorHigh);
        if (isNegative) {
            negate();
        }
        return fits;
    }

    private boolean tryMultiplyMagnitudes(long factorLow, long factorHigh) {
        if (high != 0 && factorHigh != 0) {
            return false;
        }
        long crossHigh = high | factorHigh;
        long crossLow = high != 0 ? factorLow : low;
        long crossProduct = crossHigh * crossLow;
        long lowProductHigh = Math.unsignedMultiplyHigh(low, factorLow);
        set(low * factorLow, lowProductHigh + crossProduct);
        return Math.unsignedMultiplyHigh(crossHigh, crossLow) == 0 && (crossProduct | lowProductHigh | high) >= 0;
    }
}
