package dev.zaffre.storage.segment;

import dev.zaffre.columnar.PackedBits;
import dev.zaffre.memory.NativeMemory;

/** Conditions on a {@link Chunk} that are evaluated without decoding it. They read only blocks that have a selected row. */
public final class ChunkFilters {
    private ChunkFilters() {}

    /** Keeps the rows whose integer is from {@code first} to {@code last}, or outside if {@code negated}, and not NULL. */
    public static void retainRange(Chunk chunk, long first, long last, boolean negated, RowMask mask) {
        for (int index = 0; index < chunk.getBlockCount(); index++) {
            Block block = chunk.getBlock(index);
            if (mask.hasRows(block)) {
                retainRange(block, first, last, negated, mask);
                retainNulls(block, true, mask);
            }
        }
    }

    /** Keeps the rows that are NULL, or the others if {@code negated}. */
    public static void retainNulls(Chunk chunk, boolean negated, RowMask mask) {
        for (int index = 0; index < chunk.getBlockCount(); index++) {
            Block block = chunk.getBlock(index);
            if (mask.hasRows(block)) {
                retainNulls(block, negated, mask);
            }
        }
    }

    /** Returns whether a selected row is NULL. */
    public static boolean hasNulls(Chunk chunk, RowMask mask) {
        for (int index = 0; index < chunk.getBlockCount(); index++) {
            Block block = chunk.getBlock(index);
            if ((block.isAllNull() || block.hasNullBitmap())
                    && mask.hasRows(block)
                    && (block.isAllNull() || intersectsBitmap(block, mask))) {
                return true;
            }
        }
        return false;
    }

    private static void retainRange(Block block, long first, long last, boolean negated, RowMask mask) {
        long minimum = block.getMinimum();
        long low = Math.max(first, minimum);
        long high = Math.min(last, block.getMaximum());
        long step = block.getStep();
        long storedLow = step == 1 ? low - minimum : Math.ceilDiv(low - minimum, step);
        long storedHigh = step == 1 ? high - minimum : (high - minimum) / step;
        boolean isDisjoint = low > high || Long.compareUnsigned(storedLow, storedHigh) > 0;
        if (!isDisjoint && (low > minimum || high < block.getMaximum())) {
            PackedBits.retainRange(
                    block.getIntegersAddress(),
                    block.getWidth(),
                    storedLow,
                    storedHigh - storedLow,
                    negated,
                    mask.getWords(),
                    block.firstRow() / Long.SIZE,
                    Math.ceilDiv(block.endRow(), Long.SIZE));
        } else if (isDisjoint != negated) {
            mask.removeRows(block.firstRow(), block.endRow());
        }
    }

    private static void retainNulls(Block block, boolean negated, RowMask mask) {
        if (block.hasNullBitmap()) {
            long[] words = mask.getWords();
            long bitmap = block.getContent().address();
            long inversion = negated ? -1 : 0;
            int firstWord = block.firstRow() / Long.SIZE;
            int wordCount = Math.ceilDiv(block.getRowCount(), Long.SIZE);
            for (int word = 0; word < wordCount; word++) {
                words[firstWord + word] &= NativeMemory.getLong(bitmap + 8L * word) ^ inversion;
            }
        } else if (block.isAllNull() == negated) {
            mask.removeRows(block.firstRow(), block.endRow());
        }
    }

    private static boolean intersectsBitmap(Block block, RowMask mask) {
        long bitmap = block.getContent().address();
        int firstWord = block.firstRow() / Long.SIZE;
        int wordCount = Math.ceilDiv(block.getRowCount(), Long.SIZE);
        long commonBits = 0;
        for (int word = 0; word < wordCount; word++) {
            commonBits |= mask.getWord(firstWord + word) & NativeMemory.getLong(bitmap + 8L * word);
        }
        return commonBits != 0;
    }
}
