package dev.zaffre.execution.sort;

import dev.zaffre.memory.Buffer;

/**
 * Observes a set of digits and maps them to few bits in the same order: either the distance from the minimum, which
 * suits numbers, or only the bits that vary, which suits text.
 */
final class DigitCompressor {
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private long union;
    private long intersection = -1;

    void observe(Buffer digits, int start, int end) {
        long low = minimum;
        long high = maximum;
        long anyBits = union;
        long allBits = intersection;
        for (int index = start; index < end; index++) {
            long digit = digits.getLong(index);
            low = Math.min(low, digit);
            high = Math.max(high, digit);
            anyBits |= digit;
            allBits &= digit;
        }
        minimum = low;
        maximum = high;
        union = anyBits;
        intersection = allBits;
    }

    /** Returns the OR of the observed digits. */
    long getUnion() {
        return union;
    }

    /** Returns the bits of a compressed digit, which is 0 if all digits are equal. */
    int getBitCount() {
        return Math.min(getRangeBitCount(), Long.bitCount(union ^ intersection));
    }

    /**
     * Stores the leading bits of the compressed digits in the {@code freeBitCount} low bits of the sort words, as many as
     * fit, and keeps the higher bits of the words.
     */
    void pack(Buffer digits, int start, int end, boolean descending, int freeBitCount, SortEntries entries) {
        int bitCount = getBitCount();
        boolean usesRange = bitCount == getRangeBitCount();
        long base = usesRange ? minimum : Long.MIN_VALUE;
        long varyingBits = union ^ intersection;
        long inversion = descending ? -1 : 0;
        long keptBits = -1L << freeBitCount;
        for (int index = start; index < end; index++) {
            long distance = (digits.getLong(index) - base) ^ inversion;
            long bits = (usesRange ? distance : Long.compress(distance, varyingBits)) << (64 - bitCount);
            entries.setWord(index, (entries.getWord(index) & keptBits) | bits >>> (64 - freeBitCount));
        }
    }

    private int getRangeBitCount() {
        return 64 - Long.numberOfLeadingZeros(maximum - minimum);
    }
}
