package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Some bits of a packed key or of a packed word of totals. The field holds values minus {@code base}, or NULL flags.
 *
 * @param wordIndex 0 for the key, and from 1 on for the totals
 */
record BitField(int wordIndex, int shift, int bitCount, long base) {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final LongVector LOW_WORDS = LongVector.zero(LONGS).addIndex(2);
    private static final LongVector HIGH_WORDS = LOW_WORDS.add(1);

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
            usedBits = nulls == null
                    ? addWideValues(column.values().address(), rowCount, base, shift, words)
                    : addNullableWideValues(column.values().address(), nulls, 0, rowCount, base, shift, words);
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

    private static long addWideValues(long values, int rowCount, long base, int shift, long[] words) {
        LongVector usedBits = LongVector.zero(LONGS);
        LongVector lostBits = LongVector.zero(LONGS);
        MemorySegment segment = new Buffer(values, 16L * rowCount).asSegment();
        int row = 0;
        for (; row + LONGS.length() <= rowCount; row += LONGS.length()) {
            LongVector first = LongVector.fromMemorySegment(LONGS, segment, 16L * row, ByteOrder.nativeOrder());
            LongVector second = LongVector.fromMemorySegment(
                    LONGS, segment, 16L * row + LONGS.vectorByteSize(), ByteOrder.nativeOrder());
            LongVector low = LOW_WORDS.selectFrom(first, second);
            LongVector distance = low.sub(base);
            lostBits = lostBits.or(HIGH_WORDS
                    .selectFrom(first, second)
                    .lanewise(VectorOperators.XOR, low.lanewise(VectorOperators.ASHR, 63)));
            usedBits = usedBits.or(distance);
            LongVector.fromArray(LONGS, words, row)
                    .add(distance.lanewise(VectorOperators.LSHL, shift))
                    .intoArray(words, row);
        }
        long lastUsedBits = addNullableWideValues(values, null, row, rowCount, base, shift, words);
        return lostBits.reduceLanes(VectorOperators.OR) == 0
                ? lastUsedBits | usedBits.reduceLanes(VectorOperators.OR)
                : -1;
    }

    private static long addNullableWideValues(
            long values, @Nullable Buffer nulls, int firstRow, int rowCount, long base, int shift, long[] words) {
        long usedBits = 0;
        long lostBits = 0;
        for (int row = firstRow; row < rowCount; row++) {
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
