package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowFields;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBuffer}: a bit in the null bitmap that starts each row, and a field. Types of up to 32 bits
 * have an int field. So do strings: the complement of a code of the column's first dictionary, or else the offset in the
 * row of an inline string, which its int length precedes.
 */
final class RowColumn {
    private final Type type;
    private final int fieldSize;
    private final Layout layout;
    private final int nullOffset;
    private final int nullBit;
    private final int offset;
    private @Nullable Dictionary dictionary;
    private boolean hasInlineStrings;
    private boolean hasNulls;

    RowColumn(Type type, int columnIndex, int offset) {
        this.type = type;
        this.layout = type.getLayout();
        this.nullOffset = columnIndex / 8;
        this.nullBit = columnIndex % 8;
        this.offset = offset;
        fieldSize = switch (type.kind()) {
            case BOOLEAN, TINYINT, SMALLINT, INTEGER, DATE -> Integer.BYTES;
            default -> layout == Layout.STRING ? Integer.BYTES : Long.BYTES * layout.getWordCount();
        };
    }

    /** Stores a string at {@code address} of {@code row}, which may overwrite later bytes, and returns its end address. */
    static long storeInlineString(long row, int fieldOffset, long address, long sourceAddress, int length) {
        long bytesAddress = address + Integer.BYTES;
        NativeMemory.setInt(row + fieldOffset, (int) (bytesAddress - row));
        NativeMemory.setInt(address, length);
        Strings.copy(sourceAddress, bytesAddress, length);
        return bytesAddress + length;
    }

    Layout getLayout() {
        return layout;
    }

    int getOffset() {
        return offset;
    }

    int getFieldSize() {
        return fieldSize;
    }

    boolean hasNulls() {
        return hasNulls;
    }

    boolean hasInlineStrings() {
        return hasInlineStrings;
    }

    /** Returns the bytes that the string of {@code row} takes after its fields. */
    long computeInlineSize(long row) {
        int field = NativeMemory.getInt(row + offset);
        return field >= 0 ? (long) Integer.BYTES + NativeMemory.getInt(row + field - Integer.BYTES) : 0;
    }

    /** Returns the dictionary, if every row has a code of it. */
    @Nullable
    Dictionary findCommonDictionary() {
        return hasInlineStrings ? null : dictionary;
    }

    /** Returns 1 if the value in {@code row} is NULL, and 0 otherwise. */
    int getNullFlag(long row) {
        return NativeMemory.getByte(row + nullOffset) >> nullBit & 1;
    }

    /** Returns the first word of a value that is no string, or the complement of a dictionary code. */
    long getWord(long row) {
        return fieldSize == Integer.BYTES ? NativeMemory.getInt(row + offset) : NativeMemory.getLong(row + offset);
    }

    long getStringAddress(long row) {
        int field = NativeMemory.getInt(row + offset);
        return field >= 0 ? row + field : Objects.requireNonNull(dictionary).getAddress(~field);
    }

    int getStringLength(long row) {
        int field = NativeMemory.getInt(row + offset);
        return field >= 0
                ? NativeMemory.getInt(row + field - Integer.BYTES)
                : Objects.requireNonNull(dictionary).getLength(~field);
    }

    /** Adapts the column to the encoding of {@code vector}, and returns whether the caller must store it inline. */
    boolean prepareAppend(Vector vector) {
        if (dictionary == null) {
            dictionary = vector.dictionary();
        }
        hasInlineStrings |= isInline(vector);
        return isInline(vector);
    }

    /** Stores everything but inline strings in {@code rows}, whose null bitmaps start as zero. */
    void store(Vector vector, long[] rows, int count) {
        if (fieldSize != Integer.BYTES) {
            RowFields.scatterValues(vector.getWordCount(), vector.values(), rows, count, offset);
        } else if (!isInline(vector)) {
            scatterInts(vector.values(), rows, count, offset, getInversion());
        }
        Buffer nulls = vector.nulls();
        if (nulls != null) {
            hasNulls |= storeNulls(nulls, rows, count);
        }
    }

    /** Copies the values of {@code rows} to {@code target}, which is a slice of {@link #prepareOutput} for {@code owner}. */
    void gather(long[] rows, int count, ScratchVector owner, Vector target) {
        if (hasInlineStrings) {
            gatherStrings(rows, count, target.values());
            RowFields.copyStringBytes(target.values(), count, owner);
        } else if (fieldSize == Integer.BYTES) {
            gatherInts(rows, count, offset, getInversion(), target.values());
        } else {
            RowFields.gatherValues(target.getWordCount(), rows, count, offset, target.values());
        }
        Buffer nulls = target.nulls();
        if (nulls != null) {
            RowFields.gatherFlags(rows, count, nullOffset, nullBit, 0, nulls);
        }
    }

    /** Returns an uninitialized vector of {@code rowCount} rows in this column's encoding. */
    Vector prepareOutput(ScratchVector owner, int rowCount) {
        return new Vector(
                type,
                owner.prepareValues(rowCount),
                hasNulls ? owner.prepareNulls(rowCount) : null,
                hasInlineStrings ? null : dictionary);
    }

    private boolean isInline(Vector vector) {
        return layout == Layout.STRING && (dictionary == null || !dictionary.equals(vector.dictionary()));
    }

    /** Returns the bits that differ between a vector's word and its int field. */
    private int getInversion() {
        return layout == Layout.STRING ? -1 : 0;
    }

    private static void scatterInts(Buffer values, long[] rows, int count, int offset, int inversion) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setInt(rows[index] + offset, (int) values.getLong(index) ^ inversion);
        }
    }

    private static void gatherInts(long[] rows, int count, int offset, int inversion, Buffer values) {
        for (int index = 0; index < count; index++) {
            values.setLong(index, NativeMemory.getInt(rows[index] + offset) ^ inversion);
        }
    }

    private boolean storeNulls(Buffer nulls, long[] rows, int count) {
        int union = 0;
        for (int index = 0; index < count; index++) {
            long address = rows[index] + nullOffset;
            byte flag = nulls.getByte(index);
            NativeMemory.setByte(address, (byte) (NativeMemory.getByte(address) | flag << nullBit));
            union |= flag;
        }
        return union != 0;
    }

    private void gatherStrings(long[] rows, int count, Buffer strings) {
        for (int index = 0; index < count; index++) {
            strings.setLong(2L * index, getStringAddress(rows[index]));
            strings.setLong(2L * index + 1, getStringLength(rows[index]));
        }
    }
}
