package dev.zaffre.execution.sort;

import com.google.common.base.Verify;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to ranges of a sort order. A row's partition is the number of bounds that sort before it, so N bounds
 * make N + 1 partitions, and rows with equal keys get the same one. A table of buckets gives most rows
 * their partition at once; only rows that share a bucket with a bound need a binary search. Not thread-safe.
 */
public final class RangePartitioner {
    private static final int BUCKET_BITS = 11;

    private final RowOrder order;
    private final BoundPacker packer;

    private final Batch boundRows;
    /** The first prefix word of each bound. */
    private final long[] boundWords;

    private final long[] secondBoundWords;
    /** Words from the lowest to the highest map to buckets of equal width; the others map to the nearest. */
    private final long lowestWord;

    private final long highestWord;
    private final int bucketShift;
    /** For each bucket, and for the end, the number of bounds in lower buckets. */
    private final int[] bucketStarts = new int[(1 << BUCKET_BITS) + 1];

    private long[] rowWords = new long[0];
    private long[] secondRowWords = new long[0];

    /**
     * Creates a partitioner for batches of {@code types}.
     *
     * @param bounds sorted in {@code order}, with one literal for each sort key; bounds may repeat
     */
    public RangePartitioner(List<Type> types, List<SortKey> order, List<List<Literal>> bounds, MemoryContext memory) {
        this.order = new RowOrder(order);
        BatchBuilder builder = new BatchBuilder(types, memory);
        for (List<Literal> bound : bounds) {
            @Nullable Object[] values = new Object[types.size()];
            for (int keyIndex = 0; keyIndex < order.size(); keyIndex++) {
                values[order.get(keyIndex).columnIndex()] = bound.get(keyIndex).getValue();
            }
            builder.appendJavaRow(Arrays.asList(values));
        }
        boundRows = builder.build(Batch.NO_SOURCE);
        for (int index = 1; index < bounds.size(); index++) {
            Verify.verify(
                    this.order.compareRows(boundRows, index - 1, boundRows, index) <= 0,
                    "the bound %s precedes %s in the list, but follows it in the sort order",
                    bounds.get(index - 1),
                    bounds.get(index));
        }
        boundWords = new long[bounds.size()];
        packer = new BoundPacker(order, boundRows);
        secondBoundWords = new long[bounds.size()];
        computeWords(boundRows, boundWords, secondBoundWords);
        LongSummaryStatistics range = Arrays.stream(boundWords)
                .filter(word -> !KeyWords.isExtreme(word))
                .summaryStatistics();
        long minimum = range.getCount() == 0 ? 0 : range.getMin();
        long maximum = range.getCount() == 0 ? 0 : range.getMax();
        // The margins keep the rows of the first and the last partition out of the buckets of bounds.
        long margin = ((maximum - minimum) >>> 4) + 1;
        lowestWord = Math.min(minimum, minimum - margin);
        highestWord = Math.max(maximum, maximum + margin);
        bucketShift = Math.max(0, 64 - Long.numberOfLeadingZeros(highestWord - lowestWord) - BUCKET_BITS);
        for (long word : boundWords) {
            bucketStarts[getBucket(word) + 1]++;
        }
        Arrays.setAll(bucketStarts, bucket -> bucket == 0 ? 0 : bucketStarts[bucket - 1] + bucketStarts[bucket]);
    }

    /** Stores the partition of each row of {@code batch} in {@code partitions}. */
    public void assignPartitions(Batch batch, int[] partitions) {
        int rowCount = batch.rowCount();
        if (rowWords.length < rowCount) {
            rowWords = new long[rowCount];
            secondRowWords = new long[rowCount];
        }
        computeWords(batch, rowWords, secondRowWords);
        computeBuckets(rowCount, partitions);
        for (int row = 0; row < rowCount; row++) {
            int firstBound = bucketStarts[partitions[row]];
            int endBound = bucketStarts[partitions[row] + 1];
            partitions[row] = firstBound == endBound ? firstBound : searchBounds(batch, row, firstBound, endBound);
        }
    }

    /** Packed keys leave the second words zero. */
    private void computeWords(Batch batch, long[] words, long[] secondWords) {
        if (packer.isExact() || packer.getKeyCount() > 1) {
            packer.packKeys(batch, words);
        } else {
            order.computeFirstWords(batch, words);
            order.computeSecondWords(batch, words, secondWords);
        }
    }

    private void computeBuckets(int rowCount, int[] buckets) {
        for (int row = 0; row < rowCount; row++) {
            buckets[row] = getBucket(rowWords[row]);
        }
    }

    private int getBucket(long word) {
        return (int) ((Math.min(Math.max(word, lowestWord), highestWord) - lowestWord) >>> bucketShift);
    }

    private int searchBounds(Batch batch, int row, int firstBound, int endBound) {
        long word = rowWords[row];
        boolean isKeyInWord = packer.isExact();
        int low = firstBound;
        int high = endBound;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int comparison = boundWords[middle] != word
                    ? Long.compare(boundWords[middle], word)
                    : Long.compare(secondBoundWords[middle], secondRowWords[row]);
            if (comparison < 0
                    || (comparison == 0 && !isKeyInWord && order.compareRows(boundRows, middle, batch, row) < 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
