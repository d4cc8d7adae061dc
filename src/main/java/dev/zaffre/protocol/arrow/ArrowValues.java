package dev.zaffre.protocol.arrow;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Packing;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.math.RoundingMode;

/** Kernels that convert a vector's values to Arrow buffers. Each returns the buffer's size unless it says otherwise. */
final class ArrowValues {
    /** Arrow has no decimal without a scale, so a NUMERIC is its widest one. */
    static final int NUMERIC_PRECISION = 76;

    static final int NUMERIC_SCALE = 38;
    static final int NUMERIC_SIZE = 32;

    /** A NUMERIC that has to be rounded to {@link #NUMERIC_SCALE} must keep this many digits. */
    private static final int MIN_ROUNDED_DIGIT_COUNT = 16;

    private static final long NANOS_PER_MICRO = 1_000;

    private ArrowValues() {}

    static long invertBits(long bitmap, int bitCount) {
        int byteCount = (bitCount + 7) >>> 3;
        for (int offset = 0; offset < byteCount; offset += 8) {
            NativeMemory.setLong(bitmap + offset, ~NativeMemory.getLong(bitmap + offset));
        }
        return byteCount;
    }

    static long writeBits(long values, int rowCount, long target) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            bits = ((row & 7) == 0 ? 0 : bits) | ((NativeMemory.getLong(values + 8L * row) & 1) << (row & 7));
            NativeMemory.setByte(target + (row >>> 3), (byte) bits);
        }
        return (rowCount + 7L) >>> 3;
    }

    /** A loop over buffers, which the JIT compiler vectorizes. */
    static long writeInts(Buffer values, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            target.setInt(row, (int) values.getLong(row));
        }
        return 4L * rowCount;
    }

    /** Narrows longs to {@code width} bytes, which is below 4. */
    static long writeIntegers(long values, int rowCount, int width, long target) {
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setInt(target, NativeMemory.getInt(values + 8L * row));
            target += width;
        }
        return (long) width * rowCount;
    }

    static long writeFloats(long values, int rowCount, long target) {
        for (int row = 0; row < rowCount; row++) {
            float value = (float) NativeMemory.getDouble(values + 8L * row);
            NativeMemory.setInt(target + 4L * row, Float.floatToRawIntBits(value));
        }
        return 4L * rowCount;
    }

    static long writeSignExtended(long values, int rowCount, long target) {
        Packing.extendSigns(values, rowCount, target);
        return 16L * rowCount;
    }

    static long writeNumerics(Vector column, int rowCount, long target) {
        Buffer words = new Buffer(target, (long) NUMERIC_SIZE * rowCount);
        words.fill((byte) 0);
        Numeric number = new Numeric();
        for (int row = 0; row < rowCount; row++) {
            if (!column.isNull(row)) {
                number.decode(column.getLow(row), column.getHigh(row));
                writeNumeric(number, target + (long) NUMERIC_SIZE * row);
            }
        }
        return words.size();
    }

    private static void writeNumeric(Numeric number, long address) {
        int digitCount = number.getMagnitude().countDigits() + NUMERIC_SCALE - number.getScale();
        if (digitCount > NUMERIC_PRECISION
                || (number.getScale() > NUMERIC_SCALE && digitCount < MIN_ROUNDED_DIGIT_COUNT)) {
            throw new ZaffreException(
                    ErrorCode.ARITHMETIC_ERROR,
                    "The NUMERIC value " + number.toBigDecimal().stripTrailingZeros()
                            + " does not fit Arrow's decimal256(76,38); cast the column to DOUBLE or VARCHAR");
        }
        number.round(NUMERIC_SCALE, RoundingMode.HALF_UP);
        Int128 digits = number.getMagnitude();
        if (number.isNegative()) {
            digits.negate();
        }
        NativeMemory.setLong(address, digits.getLow());
        NativeMemory.setLong(address + 8, digits.getHigh());
        NativeMemory.setLong(address + 16, digits.getHigh() >> 63);
        NativeMemory.setLong(address + 24, digits.getHigh() >> 63);
        for (int exponent = NUMERIC_SCALE - number.getScale(); exponent > 0; exponent -= Type.MAX_LONG_PRECISION) {
            multiplyInPlace(address, Int128.getPowerOfTen(Math.min(exponent, Type.MAX_LONG_PRECISION)));
        }
    }

    private static void multiplyInPlace(long address, long factor) {
        long carry = 0;
        for (int offset = 0; offset < NUMERIC_SIZE; offset += Long.BYTES) {
            long word = NativeMemory.getLong(address + offset);
            NativeMemory.setLong(address + offset, word * factor + carry);
            carry = Math.unsignedMultiplyHigh(word, factor) + Int128.getCarry(word * factor, carry);
        }
    }

    /** A time of more than 292 years overflows as nanoseconds, so it is written as the equal interval with days. */
    static long writeIntervals(Vector column, int rowCount, long target) {
        for (int row = 0; row < rowCount; row++) {
            Interval interval = column.isNull(row) ? Interval.ZERO : Interval.read(column, row);
            if (Math.abs(interval.microseconds() / NANOS_PER_MICRO)
                    >= Long.MAX_VALUE / NANOS_PER_MICRO / NANOS_PER_MICRO) {
                interval = interval.justifyHours();
            }
            NativeMemory.setInt(target + 16L * row, interval.months());
            NativeMemory.setInt(target + 16L * row + 4, interval.days());
            NativeMemory.setLong(target + 16L * row + 8, interval.microseconds() * NANOS_PER_MICRO);
        }
        return 16L * rowCount;
    }

    static long copyWords(long values, int wordCount, long target) {
        NativeMemory.copy(values, target, 8L * wordCount);
        return 8L * wordCount;
    }

    /** Writes the offsets and the bytes of at least one string, and returns the size of the bytes. */
    static long writeStrings(long strings, int rowCount, long offsets, long bytes) {
        long firstAddress = NativeMemory.getLong(strings);
        int offset = 0;
        int row = 0;
        // Strings that directly follow each other are copied at once.
        for (; row < rowCount && NativeMemory.getLong(strings + 16L * row) == firstAddress + offset; row++) {
            NativeMemory.setInt(offsets + 4L * row, offset);
            offset += NativeMemory.getInt(strings + 16L * row + 8);
        }
        NativeMemory.copy(firstAddress, bytes, offset);
        return appendStrings(strings + 16L * row, rowCount - row, offsets + 4L * row, bytes, offset);
    }

    private static int appendStrings(long strings, int rowCount, long offsets, long bytes, int firstOffset) {
        int offset = firstOffset;
        for (int row = 0; row < rowCount; row++) {
            int length = NativeMemory.getInt(strings + 16L * row + 8);
            NativeMemory.setInt(offsets + 4L * row, offset);
            Strings.copy(NativeMemory.getLong(strings + 16L * row), bytes + offset, length);
            offset += length;
        }
        NativeMemory.setInt(offsets + 4L * rowCount, offset);
        return offset;
    }
}
