package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BitPacking;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a {@link RowBuffer} piecewise, and then reads its first rows in order.
 *
 * <p>It packs as many compressed {@link KeyDigits} as fit into the sort word of each row, and sorts by that word with a
 * most-significant-digit radix sort. Each large set of rows with equal words is packed and sorted again, from the first
 * digit that did not fit; small sets use insertion sort, which compares the rows themselves on a tie.
 */
final class RowSorter implements SortedRows {
    /** The memory that sorting needs for each row, in addition to the buffer. */
    static final int BYTES_PER_ROW = 2 * SortEntries.ENTRY_SIZE;

    private static final int WORD_BIT_COUNT = 63;
    /** Fewer free bits than this do not amortize another pass over the rows. */
    private static final int MIN_FREE_BIT_COUNT = 6;

    /** Words with this many more bits than their count needs are rarely equal, so packing a further key would be a wasted pass. */
    private static final int DISTINCT_SURPLUS_BIT_COUNT = 6;

    /** A sample has this many times the square root of the rows. It has half the square of this in ties if each row has one. */
    private static final int TIE_SAMPLE_FACTOR = 4;

    private static final int MAX_INSERTION_SORT_COUNT = 24;

    private record Digit(int keyIndex, int digitIndex) {}

    private final RowBuffer rows;
    private final KeyDigits[] keys;
    private final SortEntries entries;
    private final SortEntries scratch;
    private final StepStack steps = new StepStack();
    private final RadixPass radixPass = new RadixPass();
    private final int firstSortedIndex;
    private final int outputCount;
    private int nextOutputIndex;

    /**
     * Starts to find the first {@code outputCount} rows, of which there is at least one.
     *
     * @param firstSortedIndex the rows before this index need not be in order among themselves
     */
    RowSorter(RowBuffer rows, List<SortKey> order, int firstSortedIndex, int outputCount) {
        this(rows, KeyDigits.createAll(order, rows), 0, rows.getRowCount(), firstSortedIndex, outputCount);
    }

    /** Starts to sort the rows of the buckets from {@code firstBucket} to {@code endBucket}, of which there is at least one. */
    RowSorter(RowBuffer rows, KeyDigits[] keys, int firstBucket, int endBucket) {
        this(rows, keys, firstBucket, rows.getBuckets().countRows(firstBucket, endBucket), 0, Integer.MAX_VALUE);
    }

    private RowSorter(
            RowBuffer rows, KeyDigits[] keys, int firstBucket, int rowCount, int firstSortedIndex, int maxOutputCount) {
        this.rows = rows;
        this.keys = keys;
        this.firstSortedIndex = firstSortedIndex;
        outputCount = Math.min(rowCount, maxOutputCount);
        entries = new SortEntries(rows.getMemory().allocate((long) SortEntries.ENTRY_SIZE * rowCount));
        scratch = new SortEntries(rows.getMemory().allocate((long) SortEntries.ENTRY_SIZE * rowCount));
        steps.push(() -> rows.getMemory().free(scratch.buffer()));
        steps.runPass(
                0, rowCount, rows.createReader(firstBucket, entries), () -> sortTies(0, rowCount, getFirstDigit(0)));
    }

    /** Frees the memory of a sorter whose rows have been read. */
    void freeEntries() {
        rows.getMemory().free(entries.buffer());
    }

    @Override
    public boolean advance() {
        return steps.advance();
    }

    /** Copies the last output row to {@code columns}. */
    Batch readLastRow(List<ScratchVector> columns) {
        return rows.gather(entries, outputCount - 1, 1, columns);
    }

    @Override
    public boolean hasRemaining() {
        return nextOutputIndex < outputCount;
    }

    @Override
    public Batch read(List<ScratchVector> columns, int maxRowCount) {
        int count = rows.countRowsWithin(
                entries, nextOutputIndex, Math.min(maxRowCount, outputCount - nextOutputIndex), MAX_BYTE_COUNT);
        nextOutputIndex += count;
        return rows.gather(entries, nextOutputIndex - count, count, columns);
    }

    private @Nullable Digit getFirstDigit(int keyIndex) {
        return keyIndex < keys.length ? new Digit(keyIndex, keys[keyIndex].getFirstDigitIndex()) : null;
    }

    private boolean isOrderNeeded(int start, int end) {
        return end - start > 1 && start < outputCount && end > firstSortedIndex;
    }

    /** Sorts rows whose words are equal, and which are equal before {@code digit}; it is absent if they are equal. */
    private void sortTies(int start, int end, @Nullable Digit digit) {
        if (digit == null || !isOrderNeeded(start, end)) {
            return;
        }
        if (end - start <= MAX_INSERTION_SORT_COUNT) {
            sortByInsertion(start, end, digit);
        } else {
            steps.push(() -> packDigit(start, end, digit, WORD_BIT_COUNT));
        }
    }

    private void packDigit(int start, int end, Digit digit, int freeBitCount) {
        KeyDigits key = keys[digit.keyIndex()];
        Buffer digits = scratch.buffer();
        DigitCompressor compressor = new DigitCompressor();
        StepStack.RangeKernel load = (from, to) -> {
            key.loadDigits(entries, from, to, digit.digitIndex(), digits);
            compressor.observe(digits, from, to);
        };
        boolean descending = key.isDescending(digit.digitIndex());
        StepStack.RangeKernel pack = (from, to) -> {
            if (compressor.getBitCount() > 0) {
                compressor.pack(digits, from, to, descending, freeBitCount, entries);
            }
        };
        steps.runPass(
                start,
                end,
                load,
                () -> steps.runPass(start, end, pack, () -> finishDigit(start, end, digit, freeBitCount, compressor)));
    }

    private void finishDigit(int start, int end, Digit digit, int freeBitCount, DigitCompressor compressor) {
        int remainingBitCount = freeBitCount - compressor.getBitCount();
        if (remainingBitCount < 0) {
            sortByWords(start, end, digit);
            return;
        }
        Digit nextDigit = keys[digit.keyIndex()].hasNextDigit(digit.digitIndex(), compressor.getUnion())
                ? new Digit(digit.keyIndex(), digit.digitIndex() + 1)
                : getFirstDigit(digit.keyIndex() + 1);
        boolean mayBeDistinct =
                WORD_BIT_COUNT - remainingBitCount >= BitPacking.countBits(end - start) + DISTINCT_SURPLUS_BIT_COUNT;
        if (nextDigit == null
                || remainingBitCount < MIN_FREE_BIT_COUNT
                || (mayBeDistinct && nextDigit.keyIndex() > digit.keyIndex() && !hasManyTies(start, end))) {
            sortByWords(start, end, nextDigit);
        } else {
            packDigit(start, end, nextDigit, remainingBitCount);
        }
    }

    /** Samples the words, because values such as whole seconds in microseconds are far fewer than their bits suggest. */
    private boolean hasManyTies(int start, int end) {
        int rowCount = end - start;
        long[] words = new long[(int) Math.min(rowCount, TIE_SAMPLE_FACTOR * Math.sqrt(rowCount))];
        Arrays.setAll(words, index -> entries.getWord(start + (int) ((long) index * rowCount / words.length)));
        Arrays.sort(words);
        int tieCount = 0;
        for (int index = 1; index < words.length; index++) {
            tieCount += words[index] == words[index - 1] ? 1 : 0;
        }
        return tieCount >= TIE_SAMPLE_FACTOR * TIE_SAMPLE_FACTOR / 2;
    }

    /** Sorts by the packed words, and rows with equal words from {@code tieDigit} on. */
    private void sortByWords(int start, int end, @Nullable Digit tieDigit) {
        radixPass.reset(entries.getWord(start));
        steps.runPass(start, end, (from, to) -> radixPass.inspect(entries, from, to), () -> {
            if (!radixPass.isSorted()) {
                distributeToBuckets(start, end, () -> sortBuckets(start, tieDigit));
            } else if (tieDigit != null) {
                sortEqualRuns(start, end, tieDigit);
            }
        });
    }

    private void distributeToBuckets(int start, int end, Runnable continuation) {
        radixPass.chooseBuckets(end - start);
        Runnable copyBack =
                () -> steps.runPass(start, end, (from, to) -> scratch.copyTo(entries, from, to), continuation);
        steps.runPass(start, end, (from, to) -> radixPass.countEntries(entries, from, to), () -> {
            radixPass.computeOffsets(start);
            steps.runPass(start, end, (from, to) -> radixPass.scatter(entries, from, to, scratch), copyBack);
        });
    }

    /** Sorts each sequence of small buckets with one insertion sort, and schedules the large buckets. */
    private void sortBuckets(int start, @Nullable Digit tieDigit) {
        int smallBucketsStart = start;
        int bucketEnd = start;
        for (int bucket = 0; bucket < radixPass.getBucketCount(); bucket++) {
            int bucketStart = bucketEnd;
            bucketEnd = radixPass.getBucketEnd(bucket);
            if (bucketEnd - bucketStart > MAX_INSERTION_SORT_COUNT) {
                sortByInsertion(smallBucketsStart, bucketStart, tieDigit);
                scheduleBucket(bucketStart, bucketEnd, tieDigit);
                smallBucketsStart = bucketEnd;
            }
        }
        sortByInsertion(smallBucketsStart, bucketEnd, tieDigit);
    }

    private void scheduleBucket(int start, int end, @Nullable Digit tieDigit) {
        if (isOrderNeeded(start, end)) {
            steps.push(() -> sortByWords(start, end, tieDigit));
        }
    }

    /** Sorts the ties of a range that is in order by its words. */
    private void sortEqualRuns(int start, int end, Digit tieDigit) {
        int runEnd = findRunEnd(start, end);
        if (runEnd < end) {
            steps.push(() -> sortEqualRuns(runEnd, end, tieDigit));
        }
        steps.addProcessedCount(runEnd - start);
        sortTies(start, runEnd, tieDigit);
    }

    /** Returns the index after the words that equal the one at {@code start}, by exponential search. */
    private int findRunEnd(int start, int end) {
        long word = entries.getWord(start);
        int lastEqual = start;
        for (int step = 1; step > 0; ) {
            if (step < end - lastEqual && entries.getWord(lastEqual + step) == word) {
                lastEqual += step;
                step *= 2;
            } else {
                step /= 2;
            }
        }
        return lastEqual + 1;
    }

    private void sortByInsertion(int start, int end, @Nullable Digit tieDigit) {
        if (!isOrderNeeded(start, end)) {
            return;
        }
        steps.addProcessedCount(end - start);
        int firstKeyIndex = tieDigit == null ? keys.length : tieDigit.keyIndex();
        for (int next = start + 1; next < end; next++) {
            long word = entries.getWord(next);
            long row = entries.getRow(next);
            int index = next;
            for (; index > start; index--) {
                long previousWord = entries.getWord(index - 1);
                long previousRow = entries.getRow(index - 1);
                if (previousWord < word || (previousWord == word && !isRowBefore(row, previousRow, firstKeyIndex))) {
                    break;
                }
                entries.set(index, previousWord, previousRow);
            }
            entries.set(index, word, row);
        }
    }

    private boolean isRowBefore(long leftRow, long rightRow, int firstKeyIndex) {
        for (int keyIndex = firstKeyIndex; keyIndex < keys.length; keyIndex++) {
            int comparison = keys[keyIndex].compareRows(leftRow, rightRow);
            if (comparison != 0) {
                return comparison < 0;
            }
        }
        return false;
    }
}
