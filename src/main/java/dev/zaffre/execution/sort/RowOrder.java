package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * A sort order over the rows of batches. A row has two prefix words: if the prefixes of two rows differ, their signed,
 * lexicographic order is the order of the rows, and otherwise {@link #compareRows} decides.
 */
public final class RowOrder {
    private final SortKey[] keys;

    public RowOrder(List<SortKey> order) {
        keys = order.toArray(SortKey[]::new);
    }

    public int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
        for (SortKey key : keys) {
            int comparison = compareKeys(
                    key, left.getColumn(key.columnIndex()), leftRow, right.getColumn(key.columnIndex()), rightRow);
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    /** Also orders rows that differ only in the signs of zero keys, so that rows with tied keys have identical keys. */
    int compareRowsTotally(Batch left, int leftRow, Batch right, int rightRow) {
        int comparison = compareRows(left, leftRow, right, rightRow);
        for (int index = 0; comparison == 0 && index < keys.length; index++) {
            Vector column = left.getColumn(keys[index].columnIndex());
            if (column.getLayout() == Layout.DOUBLE && !column.isNull(leftRow)) {
                comparison =
                        compareValuesTotally(column, leftRow, right.getColumn(keys[index].columnIndex()), rightRow);
            }
        }
        return comparison;
    }

    /** Like {@link #compareValues}, but -0.0 is below 0.0. */
    public static int compareValuesTotally(Vector left, int leftRow, Vector right, int rightRow) {
        return left.getLayout() == Layout.DOUBLE
                ? Double.compare(left.getDouble(leftRow), right.getDouble(rightRow))
                : compareValues(left, leftRow, right, rightRow);
    }

    /** Compares two values of one type in the direction of {@code key}. */
    public static int compareKeys(SortKey key, Vector left, int leftRow, Vector right, int rightRow) {
        boolean isLeftNull = left.isNull(leftRow);
        if (isLeftNull != right.isNull(rightRow)) {
            return isLeftNull == key.nullsFirst() ? -1 : 1;
        }
        int comparison = isLeftNull ? 0 : compareValues(left, leftRow, right, rightRow);
        return key.descending() ? -comparison : comparison;
    }

    /** Stores the first prefix word of each row. */
    public void computeFirstWords(Batch batch, long[] words) {
        if (keys.length == 0) {
            Arrays.fill(words, 0, batch.rowCount(), 0);
        } else {
            encodeKey(batch, keys[0], 0, words);
        }
    }

    /** Stores the second prefix word of each row: the second key if the first word holds the whole first key. */
    public void computeSecondWords(Batch batch, long[] firstWords, long[] words) {
        int rowCount = batch.rowCount();
        if (keys.length > 0 && batch.getColumn(keys[0].columnIndex()).getLayout() == Layout.STRING) {
            encodeKey(batch, keys[0], 1, words);
        } else if (keys.length > 1) {
            encodeKey(batch, keys[1], 0, words);
            clearAfterAmbiguousWords(firstWords, rowCount, words);
        } else {
            Arrays.fill(words, 0, rowCount, 0);
        }
    }

    /** Compares two values of one type that are not NULL. */
    public static int compareValues(Vector left, int leftRow, Vector right, int rightRow) {
        return switch (left.getLayout()) {
            case LONG -> Long.compare(left.getLong(leftRow), right.getLong(rightRow));
            case DOUBLE ->
                Long.compare(
                        KeyWords.encodeDouble(left.getDouble(leftRow)),
                        KeyWords.encodeDouble(right.getDouble(rightRow)));
            case INT128 ->
                Int128.compare(
                        left.getLow(leftRow), left.getHigh(leftRow), right.getLow(rightRow), right.getHigh(rightRow));
            case STRING ->
                Strings.compare(
                        left.getStringAddress(leftRow),
                        left.getStringLength(leftRow),
                        right.getStringAddress(rightRow),
                        right.getStringLength(rightRow));
        };
    }

    private static void encodeKey(Batch batch, SortKey key, int chunkIndex, long[] words) {
        Vector column = batch.getColumn(key.columnIndex());
        int rowCount = batch.rowCount();
        long inversion = key.descending() ? -1 : 0;
        switch (column.getLayout()) {
            case LONG -> encodeLongs(column.values(), rowCount, inversion, words);
            case DOUBLE -> encodeDoubles(column.values(), rowCount, inversion, words);
            case INT128 -> encodeInt128s(column, rowCount, inversion, words);
            case STRING -> encodeStrings(column, rowCount, chunkIndex, inversion, words);
        }
        Buffer nulls = column.nulls();
        if (nulls != null) {
            encodeNulls(nulls, rowCount, key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE, words);
        }
    }

    private static void encodeLongs(Buffer values, int rowCount, long inversion, long[] words) {
        for (int row = 0; row < rowCount; row++) {
            words[row] = values.getLong(row) ^ inversion;
        }
    }

    private static void encodeDoubles(Buffer values, int rowCount, long inversion, long[] words) {
        for (int row = 0; row < rowCount; row++) {
            words[row] = KeyWords.encodeDouble(values.getDouble(row)) ^ inversion;
        }
    }

    private static void encodeInt128s(Vector column, int rowCount, long inversion, long[] words) {
        for (int row = 0; row < rowCount; row++) {
            words[row] = KeyWords.saturateInt128(column.getLow(row), column.getHigh(row)) ^ inversion;
        }
    }

    private static void encodeStrings(Vector column, int rowCount, int chunkIndex, long inversion, long[] words) {
        for (int row = 0; row < rowCount; row++) {
            words[row] = KeyWords.encodeChunk(column.getStringAddress(row), column.getStringLength(row), chunkIndex)
                    ^ inversion;
        }
    }

    private static void encodeNulls(Buffer nulls, int rowCount, long nullWord, long[] words) {
        for (int row = 0; row < rowCount; row++) {
            words[row] ^= (words[row] ^ nullWord) & -(long) nulls.getByte(row);
        }
    }

    /** Rows with the same extreme first word may differ in the first key, so the second key must not order them. */
    private static void clearAfterAmbiguousWords(long[] firstWords, int rowCount, long[] secondWords) {
        for (int row = 0; row < rowCount; row++) {
            if (KeyWords.isExtreme(firstWords[row])) {
                secondWords[row] = 0;
            }
        }
    }
}
