package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * Some bits of a packed key or of a packed word of totals. The field holds values minus {@code base}, or NULL flags.
 *
 * @param wordIndex 0 for the key, and from 1 on for the totals
 */
record BitField(int wordIndex, int shift, int bitCount, long base) {
    long getMask() {
        return (1L << bitCount) - 1;
    }

    /** Returns the bit above a total, which an addition sets when the total overflows. */
    long getCarryBit() {
        return 1L << (shift + bitCount);
    }

    /** Adds the values to {@code words}, and nothing for NULL. Returns whether every value fits. */
    boolean tryAddValues(Vector column, int rowCount, long[] words) {
        Buffer nulls = column.nulls();
        long usedBits;
        if (column.getWordCount() == 2) {
            usedBits = addWideValues(column.values().address(), nulls, rowCount, base, shift, words);
        } else if (nulls == null) {
            usedBits = addValues(column.values(), rowCount, base, shift, words);
        } else {
            usedBits = addNullableValues(column.values(), nulls, rowCount, base, shift, words);
        }
        return (usedBits & ~getMask()) == 0;
    }

    void addFlags(Buffer flags, int rowCount, long[] words) {
        int flagShift = shift;
        for (int row = 0; row < rowCount; row++) {
            words[row] += (long) flags.getByte(row) << flagShift;
        }
    }

    /** Stores the field of each of {@code words}, without its base, in {@code values}. */
    void extractValues(long[] words, int count, long[] values) {
        int valueShift = shift;
        long mask = getMask();
        for (int index = 0; index < count; index++) {
            values[index] = (words[index] >>> valueShift) & mask;
        }
    }

    private static long addValues(Buffer values, int rowCount, long base, int shift, long[] words) {
        long usedBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long distance = values.getLong(row) - base;
            usedBits |= distance;
            words[row] += distance << shift;
        }
        return usedBits;
    }

    private static long addNullableValues(
            Buffer values, Buffer nulls, int rowCount, long base, int shift, long[] words) {
        long usedBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long distance = (values.getLong(row) - base) & (nulls.getByte(row) - 1L);
            usedBits |= distance;
            words[row] += distance << shift;
        }
        return usedBits;
    }

    private static long addWideValues(
            long values, @Nullable Buffer nulls, int rowCount, long base, int shift, long[] words) {
        long usedBits = 0;
        long lostBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long presenceMask = nulls == null ? -1 : nulls.getByte(row) - 1L;
            long low = NativeMemory.getLong(values + 16L * row);
            lostBits |= (NativeMemory.getLong(values + 16L * row + 8) ^ (low >> 63)) & presenceMask;
            long distance = (low - base) & presenceMask;
            usedBits |= distance;
            words[row] += distance << shift;
        }
        return lostBits == 0 ? usedBits : -1;
    }
}
