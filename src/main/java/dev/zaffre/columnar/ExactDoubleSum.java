package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;

/**
 * A sum of doubles without rounding, so it does not depend on their order. It is a two's complement integer in units of {@link
 * Double#MIN_VALUE}. A state has {@link #SIZE} bytes of native memory, which are zeros for the empty sum. It holds the words
 * around its first value, until a value outside them makes it take all words from an {@code allocator}, which maps a size to an
 * address. The encoded form has no pointer and only the significant words.
 */
public final class ExactDoubleSum {
    public static final int SIZE = 64;

    private static final int FRACTION_BIT_COUNT = Double.PRECISION - 1;
    private static final int LOWEST_EXPONENT = Double.MIN_EXPONENT - FRACTION_BIT_COUNT;

    /** The last of these words receives only carries, so it cannot overflow. */
    private static final int INLINE_WORD_COUNT = 6;

    private static final int FULL_WORD_COUNT = 36;

    /** A state starts with the int counts of the positive and of the negative infinities. A NaN counts as both. */
    private static final int NEGATIVE_COUNT_OFFSET = 4;
    /** The int index after the last word: 0 without words, and {@link #FULL_WORD_COUNT} if a pointer replaces them. */
    private static final int END_INDEX_OFFSET = 8;

    private static final int WORDS_OFFSET = 16;

    /** An encoded sum starts with its non-finite part as a float, and one byte for each of these fields. */
    private static final int ENCODED_START_INDEX_OFFSET = 4;

    private static final int ENCODED_WORD_COUNT_OFFSET = 5;
    private static final int ENCODED_SIGN_OFFSET = 6;
    private static final int ENCODED_WORDS_OFFSET = 8;

    private ExactDoubleSum() {}

    /** Adds {@code value} if {@code sign} is 1, and removes an added {@code value} if it is -1. */
    private static void addValue(long state, double value, int sign, LongUnaryOperator allocator) {
        if (!Double.isFinite(value)) {
            addToCount(state, value < 0 ? 0 : sign);
            addToCount(state + NEGATIVE_COUNT_OFFSET, value > 0 ? 0 : sign);
            return;
        }
        int lowestBit = Math.max(Math.getExponent(value) - Double.MIN_EXPONENT, 0);
        long significand = Double.doubleToRawLongBits(Math.abs(value)) - ((long) lowestBit << FRACTION_BIT_COUNT);
        int index = lowestBit / Long.SIZE;
        int shift = lowestBit % Long.SIZE;
        boolean subtracts = sign * value < 0;
        addWord(state, index, significand << shift, subtracts, allocator);
        addWord(state, index + 1, significand >>> 1 >>> (Long.SIZE - 1 - shift), subtracts, allocator);
    }

    /** Applies {@link #addValue} to {@code states} and, if {@code sumCount} is 2, the unrounded square to the next state. */
    public static void addPowers(long states, int sumCount, double value, int sign, LongUnaryOperator allocator) {
        addValue(states, value, sign, allocator);
        if (sumCount > 1) {
            addValue(states + SIZE, value * value, sign, allocator);
            addValue(states + SIZE, PowerSums.computeProductError(value, value), sign, allocator);
        }
    }

    /** Adds the sum at {@code encoded}, and returns the address after it. */
    public static long merge(long state, long encoded, LongUnaryOperator allocator) {
        addValue(state, getEncodedNonFinite(encoded), 1, allocator);
        int index = NativeMemory.getByte(encoded + ENCODED_START_INDEX_OFFSET);
        long end = getEncodedEnd(encoded);
        for (long address = encoded + ENCODED_WORDS_OFFSET; address < end; address += Long.BYTES) {
            addWord(state, index++, NativeMemory.getLong(address), false, allocator);
        }
        addWord(state, index, -NativeMemory.getByte(encoded + ENCODED_SIGN_OFFSET), true, allocator);
        return end;
    }

    /** Returns the bytes that {@link #encode} writes. */
    public static int getEncodedSize(long states, int sumCount) {
        int size = 0;
        for (long state = states; state < states + (long) sumCount * SIZE; state += SIZE) {
            int startIndex = findSignificantStart(state);
            size += ENCODED_WORDS_OFFSET + Long.BYTES * (findSignificantEnd(state, startIndex) - startIndex);
        }
        return size;
    }

    /** Writes {@code sumCount} consecutive {@code states} to {@code target}. */
    public static void encode(long states, int sumCount, long target) {
        long encoded = target;
        for (long state = states; state < states + (long) sumCount * SIZE; state += SIZE) {
            float nonFinite = (NativeMemory.getInt(state) > 0 ? Float.POSITIVE_INFINITY : 0)
                    + (NativeMemory.getInt(state + NEGATIVE_COUNT_OFFSET) > 0 ? Float.NEGATIVE_INFINITY : 0);
            int startIndex = findSignificantStart(state);
            int wordCount = findSignificantEnd(state, startIndex) - startIndex;
            NativeMemory.setLong(encoded, 0);
            NativeMemory.setInt(encoded, Float.floatToIntBits(nonFinite));
            NativeMemory.setByte(encoded + ENCODED_START_INDEX_OFFSET, (byte) startIndex);
            NativeMemory.setByte(encoded + ENCODED_WORD_COUNT_OFFSET, (byte) wordCount);
            NativeMemory.setByte(encoded + ENCODED_SIGN_OFFSET, (byte) getSignWord(state));
            NativeMemory.copy(
                    getWordAddress(state, startIndex), encoded + ENCODED_WORDS_OFFSET, (long) Long.BYTES * wordCount);
            encoded = getEncodedEnd(encoded);
        }
    }

    /** Writes the sum at {@code encoded} as one of the pairs of {@link PowerSums}, and returns the address after that sum. */
    public static long roundToPair(long encoded, long pairAddress) {
        long end = getEncodedEnd(encoded);
        ByteBuffer bytes =
                ByteBuffer.allocate((int) (end - encoded)).putLong(NativeMemory.getByte(encoded + ENCODED_SIGN_OFFSET));
        for (long address = end - Long.BYTES; address > encoded; address -= Long.BYTES) {
            bytes.putLong(NativeMemory.getLong(address));
        }
        BigInteger remainder = new BigInteger(bytes.array());
        int exponent = Long.SIZE * NativeMemory.getByte(encoded + ENCODED_START_INDEX_OFFSET) + LOWEST_EXPONENT;
        for (int offset = 0; offset < PowerSums.PAIR_SIZE; offset += Double.BYTES) {
            int shift = Math.max(0, remainder.bitLength() - Double.PRECISION - 2);
            // The lowest bit is set if any dropped bit is, so the conversion rounds as it would with all bits.
            double rounded = (double) (remainder.shiftRight(shift).longValue()
                    | (shift > 0 && remainder.getLowestSetBit() < shift ? 1 : 0));
            NativeMemory.setDouble(pairAddress + offset, Math.scalb(rounded, exponent + shift));
            remainder = remainder.subtract(BigInteger.valueOf((long) rounded).shiftLeft(shift));
        }
        if (getEncodedNonFinite(encoded) != 0) {
            NativeMemory.setDouble(pairAddress, getEncodedNonFinite(encoded));
        }
        return end;
    }

    private static void addWord(
            long state, int index, long unsignedWord, boolean subtracts, LongUnaryOperator allocator) {
        if (unsignedWord == 0) {
            return;
        }
        if (index < getStartIndex(state) || index >= getEndIndex(state) - 1) {
            includeWord(state, index, allocator);
        }
        long end = getWordAddress(state, getEndIndex(state));
        long operand = unsignedWord;
        for (long address = getWordAddress(state, index); operand != 0 && address < end; address += Long.BYTES) {
            long previous = NativeMemory.getLong(address);
            long next = subtracts ? previous - operand : previous + operand;
            NativeMemory.setLong(address, next);
            operand = Long.compareUnsigned(subtracts ? previous : next, operand) < 0 ? 1 : 0;
        }
    }

    private static void includeWord(long state, int index, LongUnaryOperator allocator) {
        int endIndex = getEndIndex(state);
        if (endIndex == 0) {
            NativeMemory.setInt(
                    state + END_INDEX_OFFSET,
                    Math.clamp(index + INLINE_WORD_COUNT - 1L, INLINE_WORD_COUNT, FULL_WORD_COUNT - 1));
            return;
        }
        long words = allocator.applyAsLong((long) Long.BYTES * FULL_WORD_COUNT);
        for (int wordIndex = 0; wordIndex < FULL_WORD_COUNT; wordIndex++) {
            NativeMemory.setLong(
                    words + (long) Long.BYTES * wordIndex,
                    wordIndex < endIndex ? getWord(state, wordIndex) : getSignWord(state));
        }
        NativeMemory.setLong(state + WORDS_OFFSET, words);
        NativeMemory.setInt(state + END_INDEX_OFFSET, FULL_WORD_COUNT);
    }

    /** The count saturates, which takes more values than a window can remove. */
    private static void addToCount(long address, long addend) {
        NativeMemory.setInt(address, Math.clamp(NativeMemory.getInt(address) + addend, 0, Integer.MAX_VALUE));
    }

    private static int findSignificantStart(long state) {
        int index = getStartIndex(state);
        while (index < getEndIndex(state) && getWord(state, index) == 0) {
            index++;
        }
        return index;
    }

    private static int findSignificantEnd(long state, int startIndex) {
        long signWord = getSignWord(state);
        int index = getEndIndex(state);
        while (index > startIndex && getWord(state, index - 1) == signWord) {
            index--;
        }
        return index;
    }

    private static long getSignWord(long state) {
        return getEndIndex(state) == 0 ? 0 : getWord(state, getEndIndex(state) - 1) >> (Long.SIZE - 1);
    }

    private static long getWord(long state, int index) {
        return index < getStartIndex(state) ? 0 : NativeMemory.getLong(getWordAddress(state, index));
    }

    private static long getWordAddress(long state, int index) {
        long words = getEndIndex(state) == FULL_WORD_COUNT
                ? NativeMemory.getLong(state + WORDS_OFFSET)
                : state + WORDS_OFFSET;
        return words + (long) Long.BYTES * (index - getStartIndex(state));
    }

    private static int getStartIndex(long state) {
        return getEndIndex(state) == FULL_WORD_COUNT ? 0 : Math.max(0, getEndIndex(state) - INLINE_WORD_COUNT);
    }

    private static int getEndIndex(long state) {
        return NativeMemory.getInt(state + END_INDEX_OFFSET);
    }

    private static float getEncodedNonFinite(long encoded) {
        return Float.intBitsToFloat(NativeMemory.getInt(encoded));
    }

    private static long getEncodedEnd(long encoded) {
        return encoded
                + ENCODED_WORDS_OFFSET
                + (long) Long.BYTES * NativeMemory.getByte(encoded + ENCODED_WORD_COUNT_OFFSET);
    }
}
