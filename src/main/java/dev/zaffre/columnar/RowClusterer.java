package dev.zaffre.columnar;

import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders rows by the high bits of one integer column, with one stable counting sort. A frame of n such rows stores about
 * log2(n) bits of that column in two. Not thread-safe.
 */
public final class RowClusterer {
    /** Fewer rows, or a narrower range, save under 5 bits for each row. */
    private static final int MIN_BUCKET_COUNT = 128;

    private final int columnIndex;
    private final List<ScratchVector> columns;
    private int[] buckets = {};
    private int[] rows = {};
    private int[] bucketEnds = {};

    /** {@code columnIndex} is that of a column with the LONG layout. */
    public RowClusterer(List<Type> types, int columnIndex, MemoryContext memory) {
        this.columnIndex = columnIndex;
        columns = ScratchVector.createAll(types, memory);
    }

    /** Returns the rows of {@code batch}, whose strings they share, valid until the next call. */
    public Batch clusterRows(Batch batch) {
        int rowCount = batch.rowCount();
        int bucketCount = rowCount < MIN_BUCKET_COUNT ? 0 : assignBuckets(batch.getColumn(columnIndex), rowCount);
        if (bucketCount < MIN_BUCKET_COUNT) {
            return batch;
        }
        CountingSort.sortRows(buckets, rowCount, bucketEnds, bucketCount, rows);
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (ScratchVector column : columns) {
            vectors.add(column.gather(batch.getColumn(vectors.size()), rows, rowCount));
        }
        return new Batch(rowCount, vectors, batch.sourceId());
    }

    /** A row's bucket is the high part that {@link IntegerEncoder} will compute, or 0 for NULL. Returns the bucket count. */
    private int assignBuckets(Vector key, int rowCount) {
        if (rows.length < rowCount) {
            rows = new int[Math.max(rowCount, 2 * rows.length)];
            buckets = new int[rows.length];
            bucketEnds = new int[2 * rows.length + 1];
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            if (!key.isNull(row)) {
                minimum = Math.min(minimum, key.getLong(row));
                maximum = Math.max(maximum, key.getLong(row));
            }
        }
        int shift = IntegerEncoder.chooseLowWidth(maximum - minimum, rowCount);
        computeBuckets(key, rowCount, minimum, shift, buckets);
        return (int) ((maximum - minimum) >>> shift) + 1;
    }

    private static void computeBuckets(Vector key, int rowCount, long minimum, int shift, int[] buckets) {
        for (int row = 0; row < rowCount; row++) {
            buckets[row] = key.isNull(row) ? 0 : (int) ((key.getLong(row) - minimum) >>> shift);
        }
    }
}
