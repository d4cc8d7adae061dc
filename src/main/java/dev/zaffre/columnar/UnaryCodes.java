package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/**
 * Kernels for the high parts of integers, {@code (value - base) >>> shift}, as runs of 0 bits that each end with a 1 bit.
 * A run is the high part itself (Rice coding), or if it is cumulative, the increase over the previous one (Elias-Fano
 * coding). The codes fill whole words.
 */
final class UnaryCodes {
    private UnaryCodes() {}

    /** Writes the codes to {@code target}, which is large enough, and returns the number of their words. */
    static int encode(Buffer values, int count, long base, int shift, boolean isCumulative, Buffer target) {
        target.fill((byte) 0);
        long carryMask = isCumulative ? 0 : -1;
        long zeroCount = 0;
        long wordIndex = 0;
        long word = 0;
        for (int index = 0; index < count; index++) {
            zeroCount = (zeroCount & carryMask) + ((values.getLong(index) - base) >>> shift);
            long bitIndex = zeroCount + index;
            long newWordMask = (wordIndex - (bitIndex >>> 6)) >> 63;
            word = (word & ~newWordMask) | (1L << bitIndex);
            wordIndex = bitIndex >>> 6;
            target.setLong(wordIndex, word);
        }
        return (int) wordIndex + 1;
    }

    static long countCodes(Buffer words) {
        int wordCount = (int) (words.size() / 8);
        long codeCount = 0;
        for (int index = 0; index < wordCount; index++) {
            codeCount += Long.bitCount(words.getLong(index));
        }
        return codeCount;
    }

    /** Adds {@code count} high parts from {@code firstIndex} on to {@code target}. {@code words} must have that many codes. */
    static void addHighParts(long words, int firstIndex, int count, int shift, boolean isCumulative, Buffer target) {
        long startBitIndex = skipCodes(words, firstIndex);
        long wordBitIndex = startBitIndex & -Long.SIZE;
        long word = NativeMemory.getLong(words + (wordBitIndex >>> 3)) & (-1L << startBitIndex);
        long carryMask = isCumulative ? 0 : -1;
        long previousZeroCount = startBitIndex - firstIndex;
        for (int index = 0; index < count; index++) {
            while (word == 0) {
                wordBitIndex += Long.SIZE;
                word = NativeMemory.getLong(words + (wordBitIndex >>> 3));
            }
            long zeroCount = wordBitIndex + Long.numberOfTrailingZeros(word) - firstIndex - index;
            word &= word - 1;
            target.setLong(index, target.getLong(index) + ((zeroCount - (previousZeroCount & carryMask)) << shift));
            previousZeroCount = zeroCount;
        }
    }

    /** Returns the index of the bit after the first {@code codeCount} codes. */
    private static long skipCodes(long words, int codeCount) {
        if (codeCount == 0) {
            return 0;
        }
        long byteIndex = 0;
        long word = NativeMemory.getLong(words);
        while (Long.bitCount(word) < codeCount) {
            codeCount -= Long.bitCount(word);
            byteIndex += Long.BYTES;
            word = NativeMemory.getLong(words + byteIndex);
        }
        return 8 * byteIndex + BitPacking.countBits(Long.expand(1L << (codeCount - 1), word));
    }
}
