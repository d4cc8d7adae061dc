package dev.zaffre.storage.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * At least one row of a split, ascending.
 *
 * @param indexes the rows in its first {@code count} elements; absent if they are consecutive
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record Rows(int firstRow, int count, int @Nullable [] indexes) {
    public static Rows ofRange(int firstRow, int count) {
        return new Rows(firstRow, count, null);
    }

    public static Rows ofIndexes(int[] indexes, int count) {
        return new Rows(indexes[0], count, indexes[count - 1] - indexes[0] == count - 1 ? null : indexes);
    }

    public int getRow(int index) {
        return indexes == null ? firstRow + index : indexes[index];
    }

    /** Returns the row after the last. */
    public int getEndRow() {
        return getRow(count - 1) + 1;
    }

    /** Returns the first index from {@code index} on whose row is not below {@code endRow}, or else {@code count}. */
    int findEndIndex(int index, int endRow) {
        if (indexes == null) {
            return Math.min(count, endRow - firstRow);
        }
        int searchResult = Arrays.binarySearch(indexes, index, count, endRow);
        return searchResult >= 0 ? searchResult : ~searchResult;
    }
}
