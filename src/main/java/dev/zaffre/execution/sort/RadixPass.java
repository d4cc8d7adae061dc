package dev.zaffre.execution.sort;

import dev.zaffre.execution.rows.ScratchArrays;
import java.util.Arrays;

/** Distributes a range of entries to buckets by the highest bits in which their words differ. Reusable. */
final class RadixPass {
    private static final int MAX_RADIX_BITS = 11;

    /** The entries of a range of up to this size stay in the cache, so that it can have more buckets. */
    private static final int MAX_CACHED_ENTRY_COUNT = 64 << 10;

    private static final int MAX_CACHED_RADIX_BITS = 14;

    private int[] offsets = {};
    private long firstWord;
    private long previousWord;
    private long varyingBits;
    /** Negative if a word is less than the one before it. */
    private long differenceUnion;

    private int shift;
    private int mask;

    /** Starts a range whose first word is {@code word}. The order of calls is the order of the methods below. */
    void reset(long word) {
        firstWord = word;
        previousWord = word;
        varyingBits = 0;
        differenceUnion = 0;
    }

    void inspect(SortEntries entries, int start, int end) {
        long previous = previousWord;
        long varying = varyingBits;
        long differences = differenceUnion;
        for (int index = start; index < end; index++) {
            long word = entries.getWord(index);
            varying |= word ^ firstWord;
            differences |= word - previous;
            previous = word;
        }
        previousWord = previous;
        varyingBits = varying;
        differenceUnion = differences;
    }

    boolean isSorted() {
        return differenceUnion >= 0;
    }

    /** Chooses about one bucket for each of {@code entryCount} entries. */
    void chooseBuckets(int entryCount) {
        int maxBits = entryCount <= MAX_CACHED_ENTRY_COUNT ? MAX_CACHED_RADIX_BITS : MAX_RADIX_BITS;
        int radixBits = Math.min(maxBits, 32 - Integer.numberOfLeadingZeros(entryCount));
        shift = Math.max(0, 64 - Long.numberOfLeadingZeros(varyingBits) - radixBits);
        mask = (1 << radixBits) - 1;
        offsets = ScratchArrays.ensureLength(offsets, mask + 1);
        Arrays.fill(offsets, 0, mask + 1, 0);
    }

    void countEntries(SortEntries entries, int start, int end) {
        int[] counts = offsets;
        int wordShift = shift;
        int bucketMask = mask;
        for (int index = start; index < end; index++) {
            counts[(int) (entries.getWord(index) >>> wordShift) & bucketMask]++;
        }
    }

    void computeOffsets(int rangeStart) {
        int offset = rangeStart;
        for (int bucket = 0; bucket <= mask; bucket++) {
            int count = offsets[bucket];
            offsets[bucket] = offset;
            offset += count;
        }
    }

    void scatter(SortEntries source, int start, int end, SortEntries target) {
        int[] nextIndexes = offsets;
        int wordShift = shift;
        int bucketMask = mask;
        for (int index = start; index < end; index++) {
            long word = source.getWord(index);
            target.set(nextIndexes[(int) (word >>> wordShift) & bucketMask]++, word, source.getRow(index));
        }
    }

    int getBucketCount() {
        return mask + 1;
    }

    int getBucketEnd(int bucket) {
        return offsets[bucket];
    }
}
