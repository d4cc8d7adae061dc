package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.SortKey;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One sort key of a {@link RowBuffer} as a sequence of 64-bit digits, most significant first: the null flag, then one
 * digit for a long or a double, two for a 128-bit integer, and one for each chunk of a string, or for its rank in a small dictionary.
 */
final class KeyDigits {
    private static final int NULL_DIGIT = -1;
    /** Ranking a larger dictionary would exceed a time slice. */
    private static final int MAX_RANKED_STRING_COUNT = 8_192;

    private static final int MIN_ROW_COUNT_PER_RANKED_STRING = 32;

    private final RowColumn column;
    private final Layout layout;
    private final int offset;
    private final boolean hasNulls;
    private final boolean nullsFirst;
    private final boolean descending;
    /** By dictionary code; empty unless the ranks are the digits. */
    private final int[] ranks;
    /** Whether the value's digit only tells -0.0 from every other value. */
    private final boolean isZeroSign;

    /** Returns the keys of {@code order}, followed by the tie-breakers of {@link RowOrder#compareRowsTotally}. */
    static KeyDigits[] createAll(List<SortKey> order, RowBuffer rows) {
        return Stream.concat(
                        order.stream().map(key -> new KeyDigits(key, rows, /* isZeroSign= */ false)),
                        order.stream()
                                .filter(key -> rows.getColumn(key.columnIndex()).getLayout() == Layout.DOUBLE)
                                .map(key -> new KeyDigits(key, rows, /* isZeroSign= */ true)))
                .toArray(KeyDigits[]::new);
    }

    private KeyDigits(SortKey key, RowBuffer rows, boolean isZeroSign) {
        this.isZeroSign = isZeroSign;
        column = rows.getColumn(key.columnIndex());
        layout = column.getLayout();
        offset = column.getOffset();
        hasNulls = column.hasNulls();
        nullsFirst = key.nullsFirst();
        descending = key.descending() && !isZeroSign;
        ranks = rankStrings(column.findCommonDictionary(), rows.getRowCount());
    }

    private static int[] rankStrings(@Nullable Dictionary dictionary, int rowCount) {
        int size = dictionary == null ? 0 : dictionary.getSize();
        if (dictionary == null
                || size > Math.min(MAX_RANKED_STRING_COUNT, rowCount / MIN_ROW_COUNT_PER_RANKED_STRING)) {
            return new int[0];
        }
        int[] codes = IntStream.range(0, size).toArray();
        IntArrays.quickSort(
                codes,
                (left, right) -> Strings.compare(
                        dictionary.getAddress(left),
                        dictionary.getLength(left),
                        dictionary.getAddress(right),
                        dictionary.getLength(right)));
        int[] ranks = new int[size];
        for (int rank = 0; rank < size; rank++) {
            ranks[codes[rank]] = rank;
        }
        return ranks;
    }

    int getFirstDigitIndex() {
        return hasNulls ? NULL_DIGIT : 0;
    }

    /** Returns whether rows sort by the descending signed value of a digit. */
    boolean isDescending(int digitIndex) {
        return digitIndex == NULL_DIGIT ? nullsFirst : descending;
    }

    /** Returns whether a digit follows {@code digitIndex} in a set of rows whose digits there OR to {@code union}. */
    boolean hasNextDigit(int digitIndex, long union) {
        return digitIndex == NULL_DIGIT
                || (layout == Layout.INT128 && digitIndex == 0)
                || (layout == Layout.STRING && ranks.length == 0 && (union & KeyWords.CONTINUATION_BIT) != 0);
    }

    /** Stores one digit of the rows from {@code start} to {@code end} at the same indexes of {@code digits}. */
    void loadDigits(SortEntries entries, int start, int end, int digitIndex, Buffer digits) {
        if (layout == Layout.LONG && !hasNulls) {
            loadLongs(entries, start, end, column, digits);
            return;
        }
        for (int index = start; index < end; index++) {
            digits.setLong(index, getDigit(entries.getRow(index), digitIndex));
        }
    }

    int compareRows(long leftRow, long rightRow) {
        for (int digitIndex = getFirstDigitIndex(); ; digitIndex++) {
            long left = getDigit(leftRow, digitIndex);
            long right = getDigit(rightRow, digitIndex);
            if (left != right) {
                return (left < right) == isDescending(digitIndex) ? 1 : -1;
            }
            if (!hasNextDigit(digitIndex, left)) {
                return 0;
            }
        }
    }

    private static void loadLongs(SortEntries entries, int start, int end, RowColumn column, Buffer digits) {
        for (int index = start; index < end; index++) {
            digits.setLong(index, column.getWord(entries.getRow(index)));
        }
    }

    private long getDigit(long row, int digitIndex) {
        long nullFlag = column.getNullFlag(row);
        return digitIndex == NULL_DIGIT ? nullFlag : getValueDigit(row, digitIndex) & (nullFlag - 1);
    }

    private long getValueDigit(long row, int digitIndex) {
        if (ranks.length > 0) {
            return ranks[~(int) column.getWord(row)];
        }
        if (layout == Layout.STRING) {
            return KeyWords.encodeChunk(column.getStringAddress(row), column.getStringLength(row), digitIndex);
        }
        long word = column.getWord(row);
        if (isZeroSign) {
            return word == Double.doubleToRawLongBits(-0.0) ? 0 : 1;
        }
        if (layout == Layout.INT128) {
            return digitIndex == 0 ? NativeMemory.getLong(row + offset + 8) : word ^ Long.MIN_VALUE;
        }
        return layout == Layout.DOUBLE ? KeyWords.encodeDouble(Double.longBitsToDouble(word)) : word;
    }
}
