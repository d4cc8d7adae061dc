package dev.zaffre.broadcast.image;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/**
 * A Bloom filter of the key words of some rows of an index without duplicates. A word sets four bits of one 64-bit
 * block, and about 1% of other words pass. It is small enough to stay in the CPU cache, unlike the index.
 */
public final class KeyFilter {
    private static final int KEYS_PER_BLOCK = 5;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Buffer blocks;
    private final long blockCount;

    /** Creates the filter of the rows in {@code rowBitmap}, of which there are {@code selectedCount}. */
    public KeyFilter(KeyIndex index, Buffer rowBitmap, int selectedCount, MemoryContext memory) {
        blockCount = selectedCount / KEYS_PER_BLOCK + 1L;
        blocks = memory.allocateZeroed(8 * blockCount);
        index.getTable().forEachWord(rowBitmap, word -> {
            long hash = hashWord(word);
            blocks.setLong(getBlock(hash), blocks.getLong(getBlock(hash)) | getBits(hash));
        });
    }

    /** Moves the words that pass to the front, stores their rows in {@code targetRows}, and returns their number. */
    int retainWords(long[] words, int[] sourceRows, int count, int[] targetRows) {
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            long word = words[index];
            long hash = hashWord(word);
            long missingBits = getBits(hash) & ~blocks.getLong(getBlock(hash));
            words[retainedCount] = word;
            targetRows[retainedCount] = sourceRows[index];
            retainedCount += Long.numberOfLeadingZeros(missingBits) >>> 6;
        }
        return retainedCount;
    }

    private long getBlock(long hash) {
        return (hash >>> 32) * blockCount >>> 32;
    }

    private static long getBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }

    private static long hashWord(long word) {
        return (word * MULTIPLIER) ^ Math.multiplyHigh(word, MULTIPLIER);
    }
}
