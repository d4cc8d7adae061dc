package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * One column of packed rows, with the kernels that convert it from and to a vector. A string is 28 bits: a dictionary
 * code, or the complement of its offset in the rows' {@link StringHeap}. A NULL value is zero.
 *
 * @param presenceBit the bit of the row that is set unless the value is NULL
 * @param bitOffset the first bit of the value in the row: a multiple of 4 for a string, and of 8 otherwise
 * @param interner present for a string column
 */
record RowField(
        Type type, int presenceBit, int bitOffset, @Nullable StringInterner interner) {
    /** Two strings and the header fit one word, so that four slots of a table fit one cache line. */
    static final int REFERENCE_BIT_COUNT = 28;

    private static final int SPARE_BIT_COUNT = Integer.SIZE - REFERENCE_BIT_COUNT;

    /** Returns the bytes of a number, or the bytes that a string reference spans. */
    static int getWidth(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, TINYINT, SMALLINT, INTEGER, DATE, VARCHAR, VARBINARY -> Integer.BYTES;
            case BIGINT, REAL, DOUBLE, DECIMAL, NUMERIC, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                Long.BYTES * type.getLayout().getWordCount();
        };
    }

    /** Writes {@code source[i]} to the row {@code targetRows[i]}, where this field is still zero. */
    void encodeValues(Vector source, int[] targetRows, int count, RowBlock target) {
        if (interner != null) {
            encodeStrings(interner, source, targetRows, count, target);
        } else {
            encodeNumbers(source, targetRows, count, target);
        }
    }

    /** Returns this column of the first {@code count} of {@code rows}, or of all rows. Strings point into the dictionary or into {@code source}. */
    Vector decodeValues(RowBlock source, int @Nullable [] rows, int count, ScratchVector output) {
        int offset = bitOffset / 8;
        int stride = source.getRowSize();
        long firstRow = source.getRowAddress(0);
        Buffer values = output.prepareValues(count);
        Buffer nullFlags = output.prepareNulls(count);
        boolean hasNulls =
                decodeNulls(firstRow + presenceBit / 8, presenceBit % 8, stride, rows, count, nullFlags.address());
        Buffer nulls = hasNulls ? nullFlags : null;
        int width = getWidth(type);
        if (width > Integer.BYTES) {
            for (int wordOffset = 0; wordOffset < width; wordOffset += Long.BYTES) {
                decodeWords(firstRow + offset + wordOffset, stride, rows, count, values.address() + wordOffset, width);
            }
            return new Vector(type, values, nulls, null);
        }
        int spareBitCount = interner == null ? 0 : SPARE_BIT_COUNT;
        boolean hasNegatives = decodeInts(
                firstRow + offset, stride, rows, count, spareBitCount - bitOffset % 8, spareBitCount, values.address());
        return createVector(values, nulls, count, hasNegatives ? source.getHeap() : null);
    }

    /** See {@link CodedRows#readCodes}. */
    long readCodes(RowBlock source, long[] codes) {
        long usedBits = 0;
        for (int index = 0; index < source.getRowCount(); index++) {
            long row = source.getRowAddress(index);
            long value = interner != null ? getReference(row) : PackedLayout.encodeZigZag(getWord(row));
            codes[index] = value + getPresence(row);
            usedBits |= value | codes[index];
        }
        return usedBits;
    }

    /** Wraps one-word {@code values}. With a {@code heap}, into which references may point, strings become flat. */
    Vector createVector(Buffer values, @Nullable Buffer nulls, int count, @Nullable StringHeap heap) {
        if (interner != null && heap != null) {
            locateStrings(interner.getDictionary(), heap, count, values);
            return new Vector(type, values, nulls, null);
        }
        return new Vector(type, values, nulls, interner == null ? null : interner.getDictionary());
    }

    /** Returns 0 for NULL, and otherwise 1. */
    int getPresence(long row) {
        return (NativeMemory.getByte(row + (presenceBit >> 3)) >> (presenceBit & 7)) & 1;
    }

    /** Returns a number of at most one word, or the reference of a string. */
    long getWord(long row) {
        if (interner != null) {
            return getReference(row);
        }
        long address = row + (bitOffset >> 3);
        return getWidth(type) == Integer.BYTES ? NativeMemory.getInt(address) : NativeMemory.getLong(address);
    }

    int getReference(long row) {
        return NativeMemory.getInt(row + (bitOffset >> 3)) << (SPARE_BIT_COUNT - (bitOffset & 7)) >> SPARE_BIT_COUNT;
    }

    void setReference(long row, int reference) {
        long address = row + bitOffset / 8;
        int mask = ((1 << REFERENCE_BIT_COUNT) - 1) << (bitOffset % 8);
        NativeMemory.setInt(address, (NativeMemory.getInt(address) & ~mask) | ((reference << (bitOffset % 8)) & mask));
    }

    private void encodeNumbers(Vector source, int[] targetRows, int count, RowBlock target) {
        int width = getWidth(type);
        int offset = bitOffset / 8;
        for (int index = 0; index < count; index++) {
            if (source.isNull(index)) {
                continue;
            }
            long row = target.getRowAddress(targetRows[index]);
            setBits(row + presenceBit / 8, 1 << (presenceBit % 8));
            if (width == Integer.BYTES) {
                NativeMemory.setInt(row + offset, (int) source.getLong(index));
            } else if (width == Long.BYTES) {
                NativeMemory.setLong(row + offset, source.getLong(index));
            } else {
                NativeMemory.setLong(row + offset, source.getLow(index));
                NativeMemory.setLong(row + offset + Long.BYTES, source.getHigh(index));
            }
        }
    }

    /** The rows of a decoded frame that have the same string often share its address, which then is interned once. */
    private void encodeStrings(StringInterner strings, Vector source, int[] targetRows, int count, RowBlock target) {
        RecentCodes recentCodes = new RecentCodes(strings, count);
        for (int index = 0; index < count; index++) {
            if (source.isNull(index)) {
                continue;
            }
            long row = target.getRowAddress(targetRows[index]);
            long address = source.getStringAddress(index);
            int length = source.getStringLength(index);
            int reference = recentCodes.internString(address, length);
            int headerBits = 0;
            if (reference == Dictionary.FULL) {
                reference = ~target.getHeap().addString(address, length);
                headerBits = RowHeader.HAS_HEAP_STRINGS;
            }
            setReference(row, reference);
            setBits(row, headerBits);
            setBits(row + (presenceBit >> 3), 1 << (presenceBit & 7));
        }
    }

    private static int selectRow(int @Nullable [] rows, int index) {
        return rows == null ? index : rows[index];
    }

    private static void setBits(long address, int bits) {
        NativeMemory.setByte(address, (byte) (NativeMemory.getByte(address) | bits));
    }

    /** Returns whether any row is NULL. */
    private static boolean decodeNulls(
            long source, int shift, int stride, int @Nullable [] rows, int count, long target) {
        int anyNull = 0;
        for (int row = 0; row < count; row++) {
            int isNull = (~NativeMemory.getByte(source + (long) stride * selectRow(rows, row)) >> shift) & 1;
            NativeMemory.setByte(target + row, (byte) isNull);
            anyNull |= isNull;
        }
        return anyNull != 0;
    }

    /** Returns whether any value is negative. */
    private static boolean decodeInts(
            long source, int stride, int @Nullable [] rows, int count, int leftShift, int rightShift, long target) {
        int allBits = 0;
        for (int row = 0; row < count; row++) {
            int value = NativeMemory.getInt(source + (long) stride * selectRow(rows, row)) << leftShift >> rightShift;
            NativeMemory.setLong(target + 8L * row, value);
            allBits |= value;
        }
        return allBits < 0;
    }

    private static void decodeWords(
            long source, int stride, int @Nullable [] rows, int count, long target, int targetStride) {
        for (int row = 0; row < count; row++) {
            NativeMemory.setLong(
                    target + (long) targetStride * row,
                    NativeMemory.getLong(source + (long) stride * selectRow(rows, row)));
        }
    }

    /** Expands string references to (address, length) pairs in the same buffer. */
    private static void locateStrings(Dictionary dictionary, StringHeap heap, int count, Buffer values) {
        for (int row = count - 1; row >= 0; row--) {
            int reference = (int) values.getLong(row);
            values.setLong(2L * row, reference < 0 ? heap.getAddress(~reference) : dictionary.getAddress(reference));
            values.setLong(2L * row + 1, reference < 0 ? heap.getLength(~reference) : dictionary.getLength(reference));
        }
    }
}
