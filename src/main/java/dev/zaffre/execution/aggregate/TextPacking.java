package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/**
 * Converts strings such as codes and serial numbers to integers. A string is a fixed prefix, followed by up to {@code characterCount}
 * ASCII characters other than NUL, which take 7 bits each.
 *
 * @param firstWord the first 8 bytes of the prefix, padded with zeros
 * @param secondWord the next 8
 */
record TextPacking(long firstWord, long secondWord, int prefixLength, int characterCount) {
    static final int CHARACTER_BIT_COUNT = 7;
    static final int MAX_CHARACTER_COUNT = Long.BYTES;

    private static final int MAX_PREFIX_LENGTH = 2 * Long.BYTES;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** The common prefix and the largest length of the strings that a column has had. */
    static final class Shape {
        private long firstWord;
        private long secondWord;
        private int prefixLength = MAX_PREFIX_LENGTH;
        private int maxLength = -1;

        /** It stops at the first string after which no packing is possible. */
        void observeStrings(Vector column, int rowCount) {
            for (int row = 0; row < rowCount && countVaryingCharacters() <= MAX_CHARACTER_COUNT; row++) {
                if (!column.isNull(row)) {
                    observeString(column.getStringAddress(row), column.getStringLength(row));
                }
            }
        }

        int countVaryingCharacters() {
            return Math.max(0, maxLength - prefixLength);
        }

        /** The prefix is as short as {@code characterCount} allows, so that it fits the most later strings. */
        TextPacking createPacking(int characterCount) {
            int length = Math.max(0, maxLength - characterCount);
            return new TextPacking(
                    firstWord & getByteMask(length),
                    secondWord & getByteMask(length - Long.BYTES),
                    length,
                    characterCount);
        }

        private void observeString(long address, int length) {
            if (maxLength < 0) {
                firstWord = NativeMemory.getLong(address);
                secondWord = NativeMemory.getLong(address + Long.BYTES);
            }
            int equalBitCount = Long.numberOfTrailingZeros(NativeMemory.getLong(address) ^ firstWord);
            if (equalBitCount == Long.SIZE) {
                equalBitCount += Long.numberOfTrailingZeros(NativeMemory.getLong(address + Long.BYTES) ^ secondWord);
            }
            prefixLength = Math.min(prefixLength, Math.min(length, equalBitCount / Byte.SIZE));
            maxLength = Math.max(maxLength, length);
        }
    }

    /** Adds each string's integer, shifted left by {@code shift}, to {@code words}, and nothing for NULL. Returns whether all fit. */
    boolean tryAddStrings(Vector column, int rowCount, int shift, long[] words) {
        long firstMask = getByteMask(prefixLength);
        long secondMask = getByteMask(prefixLength - Long.BYTES);
        long violations = 0;
        for (int row = 0; row < rowCount; row++) {
            if (column.isNull(row)) {
                continue;
            }
            long address = column.getStringAddress(row);
            int suffixLength = column.getStringLength(row) - prefixLength;
            if (suffixLength < 0 || suffixLength > characterCount) {
                return false;
            }
            // Two shifts, because one by 64 bits would shift by none.
            long padding = -1L << (4 * suffixLength) << (4 * suffixLength);
            long suffix = NativeMemory.getLong(address + prefixLength) & ~padding;
            violations |= ((NativeMemory.getLong(address) & firstMask) ^ firstWord)
                    | ((NativeMemory.getLong(address + Long.BYTES) & secondMask) ^ secondWord)
                    | ((suffix | ((suffix - LOW_BITS) & ~padding)) & HIGH_BITS);
            words[row] += removeHighBits(suffix) << shift;
        }
        return violations == 0;
    }

    /** Returns the strings of the first {@code count} of {@code integers}, in the memory of {@code target}. */
    Buffer restoreStrings(long[] integers, int count, ScratchVector target) {
        Buffer strings = target.prepareValues(count);
        long address = target.allocateStringBytes((long) count * (prefixLength + characterCount));
        for (int index = 0; index < count; index++) {
            long suffix = restoreHighBits(integers[index]);
            int length = prefixLength + (Long.SIZE + 7 - Long.numberOfLeadingZeros(suffix)) / Byte.SIZE;
            NativeMemory.setLong(address, firstWord);
            NativeMemory.setLong(address + Long.BYTES, secondWord);
            NativeMemory.setLong(address + prefixLength, suffix);
            strings.setLong(2L * index, address);
            strings.setLong(2L * index + 1, length);
            address += length;
        }
        return strings;
    }

    /** Returns the mask of the low {@code byteCount} bytes of a word, for any count. */
    private static long getByteMask(int byteCount) {
        return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
    }

    private static long removeHighBits(long bytes) {
        long pairs = (bytes & 0x007F_007F_007F_007FL) | ((bytes >>> 1) & 0x3F80_3F80_3F80_3F80L);
        long quadruples = (pairs & 0x0000_3FFF_0000_3FFFL) | ((pairs >>> 2) & 0x0FFF_C000_0FFF_C000L);
        return (quadruples & 0x0FFF_FFFFL) | (quadruples >>> 32 << 28);
    }

    private static long restoreHighBits(long bits) {
        long quadruples = (bits & 0x0FFF_FFFFL) | (bits >>> 28 << 32);
        long pairs = (quadruples & 0x0000_3FFF_0000_3FFFL) | ((quadruples & 0x0FFF_C000_0FFF_C000L) << 2);
        return (pairs & 0x007F_007F_007F_007FL) | ((pairs & 0x3F80_3F80_3F80_3F80L) << 1);
    }
}
