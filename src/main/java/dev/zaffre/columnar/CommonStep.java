package dev.zaffre.columnar;

import static dev.zaffre.columnar.BitPacking.countBits;

import com.google.common.math.LongMath;
import dev.zaffre.memory.Buffer;

/** Kernels for integers from {@code base} to {@code base + span} whose offsets from {@code base} are multiples of a step. */
public final class CommonStep {
    /** A step is guessed from this many values. Fewer values could also not pay for the step's own 8 bytes. */
    private static final int SAMPLE_SIZE = 16;

    private static final long MIN_SPAN = 1 << 16;

    private CommonStep() {}

    /** Returns the greatest common divisor of a sample of the offsets, such as a timestamp's precision. */
    public static long guessStep(Buffer values, int count, long base, long span) {
        long step = span >= MIN_SPAN && count >= SAMPLE_SIZE ? span : 1;
        for (int index = 0; index < count && step > 1; index += count / SAMPLE_SIZE) {
            step = LongMath.gcd(step, values.getLong(index) - base);
        }
        return step;
    }

    /**
     * Fills {@code quotients}, and returns whether no offset has a remainder. An exact division is a shift and a
     * multiplication by the inverse, modulo 2^64, of the step's odd factor. Any other gives a quotient that is too large.
     */
    public static boolean tryDivide(Buffer values, int count, long base, long span, long step, Buffer quotients) {
        int shift = Long.numberOfTrailingZeros(step);
        long inverse = invertOdd(step >>> shift);
        long offsetBits = 0;
        long quotientBits = 0;
        for (int index = 0; index < count; index++) {
            long offset = values.getLong(index) - base;
            long quotient = (offset >>> shift) * inverse;
            offsetBits |= offset;
            quotientBits |= quotient;
            quotients.setLong(index, quotient);
        }
        return Long.numberOfTrailingZeros(offsetBits) >= shift && countBits(quotientBits) <= countBits(span / step);
    }

    /** Replaces quotients by their values. */
    public static void scaleQuotients(Buffer values, int count, long base, long step) {
        for (int index = 0; index < count; index++) {
            values.setLong(index, base + step * values.getLong(index));
        }
    }

    /** Newton's iteration doubles the correct low bits of the inverse, from 3. */
    private static long invertOdd(long value) {
        long inverse = value;
        for (int bitCount = 3; bitCount < Long.SIZE; bitCount *= 2) {
            inverse *= 2 - value * inverse;
        }
        return inverse;
    }
}
