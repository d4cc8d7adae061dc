package dev.zaffre.storage.scan;

import java.util.Arrays;

/** The rows of a split that are still to be emitted. It has no bits until a filter removes a row. */
final class RowMask {
    private long[] words = {};
    private boolean isDense;
    private int rowCount;
    /** Every earlier row has been taken. */
    private int nextRow;

    /** Selects all of {@code newRowCount} rows. */
    void reset(int newRowCount) {
        rowCount = newRowCount;
        nextRow = 0;
        isDense = true;
    }

    boolean isDense() {
        return isDense;
    }

    boolean isExhausted() {
        return nextRow >= rowCount;
    }

    int getNextRow() {
        return nextRow;
    }

    /** Returns the number of selected rows, before the first is taken. */
    int countRows() {
        if (isDense || isExhausted()) {
            return rowCount - nextRow;
        }
        int count = 0;
        for (int word = Math.ceilDiv(rowCount, Long.SIZE) - 1; word >= 0; word--) {
            count += Long.bitCount(words[word]);
        }
        return count;
    }

    void removeAll() {
        nextRow = rowCount;
    }

    /** Returns a bit for each row, which the caller may clear before the first row is taken. */
    long[] getWords() {
        if (isDense) {
            int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
            if (words.length < wordCount) {
                words = new long[wordCount];
            }
            Arrays.fill(words, 0, wordCount, -1);
            words[wordCount - 1] = -1L >>> -rowCount;
            isDense = false;
        }
        return words;
    }

    /** Takes up to {@code maxCount} rows of a dense mask from {@link #getNextRow} on, and returns their number. */
    int takeRange(int maxCount) {
        int count = Math.min(maxCount, rowCount - nextRow);
        nextRow += count;
        return count;
    }

    /** Moves up to {@code maxCount} rows to the start of {@code rows}, and returns their number. */
    int takeRows(int[] rows, int maxCount) {
        if (isDense) {
            int firstRow = nextRow;
            int count = takeRange(maxCount);
            for (int index = 0; index < count; index++) {
                rows[index] = firstRow + index;
            }
            return count;
        }
        int count = 0;
        int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
        for (int word = nextRow / Long.SIZE; word < wordCount; word++) {
            long bits = words[word];
            for (; bits != 0 && count < maxCount; bits &= bits - 1) {
                rows[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
            if (bits != 0) {
                words[word] = bits;
                nextRow = word * Long.SIZE;
                return count;
            }
        }
        nextRow = rowCount;
        return count;
    }
}
