package dev.zaffre.storage.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** At least one row of a split, ascending: all those from a first to an end row, or those of them that a mask selects. */
public final class Rows {
    private static final int[] NO_INDEXES = {};

    private final int firstRow;
    private final int endRow;
    private final int count;

    /** The mask, if the rows are those of whole words of it. Their indexes are then listed on first use. */
    private final long @Nullable [] words;

    private final int[] indexes;
    private boolean isListed;

    private Rows(int firstRow, int endRow, int count, long @Nullable [] words, int[] indexes) {
        this.firstRow = firstRow;
        this.endRow = endRow;
        this.count = count;
        this.words = words;
        this.indexes = indexes;
    }

    public static Rows ofRange(int firstRow, int count) {
        return new Rows(firstRow, firstRow + count, count, null, NO_INDEXES);
    }

    /** Returns up to {@code maxCount} rows of a mask of {@code rowCount} rows, from {@code firstRow} on, if it has any. */
    static @Nullable Rows takeBits(long[] words, int rowCount, int firstRow, int maxCount, int[] indexes) {
        int count = listBits(words, firstRow, rowCount, maxCount, indexes);
        return count == 0 ? null : new Rows(indexes[0], indexes[count - 1] + 1, count, null, indexes);
    }

    /** As {@link #takeBits}, in whole words: {@code firstRow} starts one, and {@code maxCount} is at least 64. It omits empty words at both ends. */
    static @Nullable Rows takeWords(long[] words, int rowCount, int firstRow, int maxCount, int[] indexes) {
        int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
        int word = firstRow / Long.SIZE;
        while (word < wordCount && words[word] == 0) {
            word++;
        }
        int startRow = word * Long.SIZE;
        int count = 0;
        while (word < wordCount && count + Long.bitCount(words[word]) <= maxCount) {
            count += Long.bitCount(words[word++]);
        }
        if (count == 0) {
            return null;
        }
        while (words[word - 1] == 0) {
            word--;
        }
        return new Rows(startRow, Math.min(rowCount, word * Long.SIZE), count, words, indexes);
    }

    public int getCount() {
        return count;
    }

    /** Returns a row after the last, up to which no other row is selected. */
    public int getEndRow() {
        return endRow;
    }

    /** Returns a row up to the first, from which no other row is selected. */
    int getStartRow() {
        return firstRow;
    }

    int getRow(int index) {
        int[] listed = getIndexes();
        return listed == null ? firstRow + index : listed[index];
    }

    /** Returns the mask if the rows are whole words of it, and not consecutive. */
    long @Nullable [] getWords() {
        return isRange() ? null : words;
    }

    /** Returns an array that starts with the rows; absent if they are consecutive. */
    int @Nullable [] getIndexes() {
        if (isRange()) {
            return null;
        }
        if (words != null && !isListed) {
            listBits(words, firstRow, endRow, count, indexes);
            isListed = true;
        }
        return indexes;
    }

    /** Returns the first index from {@code index} on whose row is not below {@code limitRow}, or else the count. */
    int findEndIndex(int index, int limitRow) {
        int[] listed = getIndexes();
        if (listed == null) {
            return Math.min(count, limitRow - firstRow);
        }
        int searchResult = Arrays.binarySearch(listed, index, count, limitRow);
        return searchResult >= 0 ? searchResult : ~searchResult;
    }

    private boolean isRange() {
        return endRow - firstRow == count;
    }

    private static int listBits(long[] words, int firstRow, int endRow, int maxCount, int[] rows) {
        int count = 0;
        long validBits = -1L << firstRow;
        for (int word = firstRow >>> 6; word <= (endRow - 1) >>> 6 && count < maxCount; word++) {
            long bits = words[word] & validBits;
            validBits = -1;
            if (bits == 0) {
                continue;
            }
            int wordRow = word * Long.SIZE;
            int endCount = Math.min(maxCount, count + Long.bitCount(bits));
            // Four unconditional stores avoid the mispredicted loop exit of most words of a sparse mask.
            if (count + 4 <= rows.length) {
                for (int store = 0; store < 4; store++) {
                    rows[count++] = wordRow + Long.numberOfTrailingZeros(bits);
                    bits &= bits - 1;
                }
            }
            for (; count < endCount; bits &= bits - 1) {
                rows[count++] = wordRow + Long.numberOfTrailingZeros(bits);
            }
            count = endCount;
        }
        return count;
    }
}
