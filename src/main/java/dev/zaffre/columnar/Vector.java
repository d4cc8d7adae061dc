package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of one column of a batch. It owns no memory, and its buffers may be longer than the batch.
 *
 * <p>At a NULL row, a number is arbitrary, but a string or a code is readable. A string column may be flat in one batch
 * and dictionary-encoded in the next, and may change its dictionary.
 *
 * @param values the values in the type's {@link Layout}, or one long code for each row if {@code dictionary} is set
 * @param nulls one byte for each row, 1 for NULL and 0 otherwise; absent if no row is NULL
 * @param dictionary only for the STRING layout
 */
public record Vector(
        Type type,
        Buffer values,
        @Nullable Buffer nulls,
        @Nullable Dictionary dictionary) {
    public Layout getLayout() {
        return type.getLayout();
    }

    /** Returns the 8-byte words that {@code values} holds for each row. */
    public int getWordCount() {
        return dictionary != null ? 1 : getLayout().getWordCount();
    }

    public boolean isNull(int row) {
        return nulls != null && nulls.getByte(row) != 0;
    }

    /** Returns a LONG value or a dictionary code. */
    public long getLong(int row) {
        return values.getLong(row);
    }

    public double getDouble(int row) {
        return values.getDouble(row);
    }

    public long getLow(int row) {
        return values.getLong(2L * row);
    }

    public long getHigh(int row) {
        return values.getLong(2L * row + 1);
    }

    public long getStringAddress(int row) {
        return dictionary != null ? dictionary.getAddress(values.getLong(row)) : values.getLong(2L * row);
    }

    public int getStringLength(int row) {
        return dictionary != null ? dictionary.getLength(values.getLong(row)) : (int) values.getLong(2L * row + 1);
    }

    /** Returns the bytes of the first {@code rowCount} strings, including whatever NULL rows point to. */
    public long sumStringLengths(int rowCount) {
        if (dictionary == null) {
            return Strings.sumLengths(values, rowCount);
        }
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            byteCount += dictionary.getLength(values.getLong(row));
        }
        return byteCount;
    }

    /** Returns a view of {@code rowCount} rows from {@code firstRow} on. */
    public Vector slice(int firstRow, int rowCount) {
        long rowSize = 8L * getWordCount();
        return new Vector(
                type,
                values.slice(firstRow * rowSize, rowCount * rowSize),
                nulls == null ? null : nulls.slice(firstRow, rowCount),
                dictionary);
    }
}
