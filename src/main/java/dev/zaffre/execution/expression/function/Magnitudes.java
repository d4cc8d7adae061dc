package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;

/** Bounds on the values of a whole batch, which prove that unchecked long arithmetic cannot overflow. */
final class Magnitudes {
    private Magnitudes() {}

    /** Returns an upper bound of the absolute values that is at most twice the largest, plus one. */
    static double findBound(Buffer values, int rowCount) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            long value = values.getLong(row);
            bits |= value ^ (value >> 63);
        }
        return bits + 1.0;
    }

    /** Returns whether {@code vector} has the LONG layout and can be multiplied by 10 to the {@code exponent}. */
    static boolean canScaleUp(Vector vector, int rowCount, int exponent) {
        return vector.getLayout() == Layout.LONG
                && (exponent == 0
                        || (exponent <= Type.MAX_LONG_PRECISION
                                && findBound(vector.values(), rowCount) * Int128.getPowerOfTen(exponent) < 0x1p62));
    }
}
