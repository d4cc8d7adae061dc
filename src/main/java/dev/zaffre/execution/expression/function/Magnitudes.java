package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;

/** Bounds on the values of a whole batch, which prove that unchecked long arithmetic cannot overflow. */
final class Magnitudes {
    /** Magnitudes below this leave room for one more addition, and for the rounding error of the bound itself. */
    static final double LIMIT = 0x1p62;

    private Magnitudes() {}

    /**
     * Returns a bound of the absolute values times 10 to the {@code exponent}, which is at least 1 and within a factor
     * of two of the largest. It is infinite if the values or the power of ten are not longs.
     */
    static double findBound(Vector vector, int rowCount, int exponent) {
        if (vector.getLayout() != Layout.LONG || exponent < 0 || exponent > Type.MAX_LONG_PRECISION) {
            return Double.POSITIVE_INFINITY;
        }
        return (combineBits(vector.values(), rowCount) + 1.0) * Int128.getPowerOfTen(exponent);
    }

    /** Returns whether {@code vector} has the LONG layout and can be multiplied by 10 to the {@code exponent}. */
    static boolean canScaleUp(Vector vector, int rowCount, int exponent) {
        return exponent == 0 ? vector.getLayout() == Layout.LONG : findBound(vector, rowCount, exponent) < LIMIT;
    }

    private static long combineBits(Buffer values, int rowCount) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            long value = values.getLong(row);
            bits |= value ^ (value >> 63);
        }
        return bits;
    }
}
