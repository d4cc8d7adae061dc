package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowFields;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBuffer}: a bit in the null bitmap that starts each row, and a field. A string's field is one
 * word, either a code of the column's first dictionary or, for an inline string, its offset in the row in the high half
 * and its length in the low half. The offset is never 0, which tells the two apart.
 */
final class RowColumn {
    private final Type type;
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
    }

    static long encodeInlineString(long offsetInRow, long length) {
        return offsetInRow << 32 | length;
    }

    Layout getLayout() {
        return layout;
    }

    int getOffset() {
        return offset;
    }

    int getFieldSize() {
        return layout == Layout.INT128 ? 16 : 8;
    }

    boolean hasNulls() {
        return hasNulls;
    }

    /** Returns 1 if the value in {@code row} is NULL, and 0 otherwise. */
    int getNullFlag(long row) {
        return NativeMemory.getByte(row + nullOffset) >> nullBit & 1;
    }

    long getStringAddress(long row) {
        long field = NativeMemory.getLong(row + offset);
        return field >>> 32 != 0
                ? row + (field >>> 32)
                : Objects.requireNonNull(dictionary).getAddress(field);
    }

    int getStringLength(long row) {
        long field = NativeMemory.getLong(row + offset);
        return field >>> 32 != 0
                ? (int) field
                : Objects.requireNonNull(dictionary).getLength(field);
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
        if (!isInline(vector)) {
            RowFields.scatterValues(vector.getWordCount(), vector.values(), rows, count, offset);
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
