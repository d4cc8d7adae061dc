package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Strings;

/** Maps values to words whose signed order is the ascending SQL order of the values. */
final class KeyWords {
    /** The string bytes in one word. */
    static final int CHUNK_SIZE = 7;
    /** The bit of a string's word that is set if more chunks follow. */
    static final long CONTINUATION_BIT = CHUNK_SIZE + 1;

    private KeyWords() {}

    /** Both zeros are equal, and NaN is above every number. */
    static long encodeDouble(double value) {
        long bits = Hashing.normalizeDouble(value);
        return bits ^ (bits >> 63 >>> 1);
    }

    /** Returns the value, or the nearest long if it is out of range. */
    static long saturateInt128(long low, long high) {
        return high == low >> 63 ? low : Long.MAX_VALUE ^ (high >> 63);
    }

    /** Returns whether a prefix word is one of the two that also stand for NULL and for saturated values. */
    static boolean isExtreme(long word) {
        return word == Long.MIN_VALUE || word == Long.MAX_VALUE;
    }

    /** Returns one chunk of a string. Its low byte is the chunk's length, or {@link #CONTINUATION_BIT}. */
    static long encodeChunk(long address, int length, int chunkIndex) {
        int offset = (int) Math.min((long) chunkIndex * CHUNK_SIZE, length);
        int remainingLength = length - offset;
        long bytes = Strings.getPrefix(address + offset, Math.min(remainingLength, CHUNK_SIZE));
        return (bytes | Math.min(remainingLength, CONTINUATION_BIT)) ^ Long.MIN_VALUE;
    }

    /** Returns -1 if {@code left} is less than {@code right} and 0 otherwise, without a branch that could be mispredicted. */
    static long getLessMask(long left, long right) {
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >> 63;
    }
}
