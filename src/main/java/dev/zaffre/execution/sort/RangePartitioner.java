package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to ranges of a sort order. A row's partition is the number of bounds that sort before it, so N bounds
 * make N + 1 partitions, and rows with equal keys get the same one. Not thread-safe.
 */
public final class RangePartitioner {
    private final RowOrder order;
    private final Batch boundRows;
    /** The first prefix word of each bound, padded with at least one maximum to a power of two. */
    private final long[] boundWords;

    private long[] rowWords = new long[0];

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
        boundWords = new long[Integer.highestOneBit(2 * bounds.size() + 1)];
        Arrays.fill(boundWords, Long.MAX_VALUE);
        this.order.computeFirstWords(boundRows, boundWords);
    }

    /** Stores the partition of each row of {@code batch} in {@code partitions}. */
    public void assignPartitions(Batch batch, int[] partitions) {
        int rowCount = batch.rowCount();
        if (rowWords.length < rowCount) {
            rowWords = new long[rowCount];
        }
        order.computeFirstWords(batch, rowWords);
        Arrays.fill(partitions, 0, rowCount, 0);
        for (int step = boundWords.length / 2; step > 0; step /= 2) {
            advanceSearches(boundWords, step, rowWords, rowCount, partitions);
        }
        for (int row = 0; row < rowCount; row++) {
            if (boundWords[partitions[row]] == rowWords[row]) {
                partitions[row] = searchTiedBounds(batch, row, partitions[row]);
            }
        }
    }

    /** Does one step of every row's binary search, without branches. */
    private static void advanceSearches(long[] boundWords, int step, long[] rowWords, int rowCount, int[] partitions) {
        for (int row = 0; row < rowCount; row++) {
            int partition = partitions[row];
            partitions[row] =
                    partition + (step & (int) KeyWords.getLessMask(boundWords[partition + step - 1], rowWords[row]));
        }
    }

    private int searchTiedBounds(Batch batch, int row, int firstBound) {
        int low = firstBound;
        int high = boundRows.rowCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (boundWords[middle] == rowWords[row] && order.compareRows(boundRows, middle, batch, row) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
