package dev.zaffre.storage.segment;

import dev.zaffre.columnar.PackedBits;
import dev.zaffre.execution.rows.ScratchArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The selected rows of a split. It has no bits until a filter removes a row. */
public final class RowMask {
    private static final int UNKNOWN_COUNT = -1;

    private long[] words = {};
    private boolean isDense;
    private int rowCount;
    private int selectedCount;

    /** Selects all of {@code newRowCount} rows. */
    public void reset(int newRowCount) {
        rowCount = newRowCount;
        selectedCount = newRowCount;
        isDense = true;
    }

    public void copyFrom(RowMask source) {
        reset(source.rowCount);
        if (!source.isDense) {
            System.arraycopy(source.words, 0, getWords(), 0, Math.ceilDiv(rowCount, Long.SIZE));
        }
    }

    /** Removes the rows of {@code other}, which has the same row count. */
    public void subtract(RowMask other) {
        long[] bits = getWords();
        int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
        for (int word = 0; word < wordCount; word++) {
            bits[word] &= ~other.getWord(word);
        }
    }

    public int countRows() {
        if (selectedCount == UNKNOWN_COUNT) {
            selectedCount = countBits(words, Math.ceilDiv(rowCount, Long.SIZE));
        }
        return selectedCount;
    }

    /** Returns the fraction of the blocks of the usual size that have a selected row. */
    public double getBlockFraction() {
        int blockSize = 1 << ChunkHeader.DEFAULT_BLOCK_SHIFT;
        int count = 0;
        for (int row = 0; row < rowCount; row += blockSize) {
            count += hasRows(row, Math.min(rowCount, row + blockSize)) ? 1 : 0;
        }
        return (double) count / Math.ceilDiv(rowCount, blockSize);
    }

    /**
     * Returns up to {@code maxCount} selected rows from {@code firstRow} on; absent if there is none. They may refer to {@code
     * indexes}, which has room for all the selected rows or for {@code maxCount}.
     */
    public @Nullable Rows findRows(int firstRow, int maxCount, int[] indexes) {
        if (firstRow >= rowCount) {
            return null;
        }
        if (isDense) {
            return Rows.ofRange(firstRow, Math.min(maxCount, rowCount - firstRow));
        }
        boolean takesWords = PackedBits.isCompactionFaster(countRows(), rowCount)
                && firstRow % Long.SIZE == 0
                && maxCount >= Long.SIZE;
        return takesWords
                ? Rows.takeWords(words, rowCount, firstRow, maxCount, indexes)
                : Rows.takeBits(words, rowCount, firstRow, maxCount, indexes);
    }

    /** Removes {@code candidates}, a result of {@link #findRows}, except those at the first {@code count} of {@code retainedIndexes}. */
    public void retainAmong(Rows candidates, int[] retainedIndexes, int count) {
        if (count < candidates.getCount()) {
            int[] rows = candidates.getIndexes();
            int remainingCount = countRows() - candidates.getCount() + count;
            removeRows(candidates.getStartRow(), candidates.getEndRow());
            for (int index = 0; index < count; index++) {
                int row =
                        rows == null ? candidates.getStartRow() + retainedIndexes[index] : rows[retainedIndexes[index]];
                words[row >>> 6] |= 1L << row;
            }
            selectedCount = remainingCount;
        }
    }

    /** Removes the consecutive {@code rows}. */
    public void removeRows(Rows rows) {
        removeRows(rows.getStartRow(), rows.getEndRow());
    }

    boolean hasRows(Block block) {
        return hasRows(block.firstRow(), block.endRow());
    }

    void removeRows(int firstRow, int endRow) {
        long[] bits = getWords();
        int firstWord = firstRow >>> 6;
        int lastWord = (endRow - 1) >>> 6;
        long leadingBits = bits[firstWord] & ~(-1L << firstRow);
        long trailingBits = bits[lastWord] & ~(-1L >>> -endRow);
        Arrays.fill(bits, firstWord, lastWord + 1, 0);
        bits[firstWord] |= leadingBits;
        bits[lastWord] |= trailingBits;
    }

    /** Returns the bits of the 64 rows at {@code wordIndex}. Those past the last row are arbitrary. */
    long getWord(int wordIndex) {
        return isDense ? -1 : words[wordIndex];
    }

    /** Returns a bit for each row, which the caller may clear. */
    long[] getWords() {
        if (isDense) {
            int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
            words = ScratchArrays.ensureLength(words, wordCount);
            Arrays.fill(words, 0, wordCount, -1);
            words[wordCount - 1] = -1L >>> -rowCount;
            isDense = false;
        }
        selectedCount = UNKNOWN_COUNT;
        return words;
    }

    /** {@code firstRow} starts a word, and {@code endRow} ends one or the split. */
    private boolean hasRows(int firstRow, int endRow) {
        for (int word = firstRow >>> 6; word <= (endRow - 1) >>> 6; word++) {
            if (getWord(word) != 0) {
                return true;
            }
        }
        return false;
    }

    private static int countBits(long[] words, int wordCount) {
        int count = 0;
        for (int word = 0; word < wordCount; word++) {
            count += Long.bitCount(words[word]);
        }
        return count;
    }
}
