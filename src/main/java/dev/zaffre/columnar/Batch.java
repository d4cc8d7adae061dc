package dev.zaffre.columnar;

import java.util.ArrayList;
import java.util.List;

/**
 * Rows in columnar form; there may be no columns. A batch is borrowed from its producer, which reuses the memory for
 * the next one, so whoever keeps rows copies them with a {@link BatchBuilder}.
 *
 * @param sourceId the split that the rows come from, or {@link #NO_SOURCE}. An operator that works row by row and
 *     keeps their order passes it on, and never puts rows of two sources in one batch.
 */
public record Batch(int rowCount, List<Vector> columns, int sourceId) {
    public static final int NO_SOURCE = -1;
    /** An operator's input has at most this {@link #computeByteCount}, unless it is a single row. */
    public static final int MAX_BYTE_COUNT = 1 << 20;

    public Batch(int rowCount, List<Vector> columns) {
        this(rowCount, columns, NO_SOURCE);
    }

    public Vector getColumn(int columnIndex) {
        return columns.get(columnIndex);
    }

    /** Returns a view of {@code sliceRowCount} rows from {@code firstRow} on. */
    public Batch slice(int firstRow, int sliceRowCount) {
        List<Vector> slices = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            slices.add(column.slice(firstRow, sliceRowCount));
        }
        return new Batch(sliceRowCount, slices, sourceId);
    }

    /** Returns a view of 1 to {@code maxRowCount} rows from {@code firstRow} on: one row, or at most {@code maxByteCount}. */
    public Batch sliceWithin(int firstRow, int maxRowCount, long maxByteCount) {
        int count = Math.min(maxRowCount, rowCount - firstRow);
        while (true) {
            Batch slice = count == rowCount ? this : slice(firstRow, count);
            long byteCount = slice.computeByteCount();
            if (byteCount <= maxByteCount || count == 1) {
                return slice;
            }
            count = Math.ceilDiv(count, (int) Math.min(count, Math.ceilDiv(byteCount, maxByteCount)));
        }
    }

    /** Returns the bytes of the values. A dictionary is shared between batches, so only its codes count. */
    public long computeByteCount() {
        long byteCount = 0;
        for (Vector column : columns) {
            byteCount += (long) Long.BYTES * column.getWordCount() * rowCount;
            if (column.getLayout() == Layout.STRING && column.dictionary() == null) {
                byteCount += column.sumStringLengths(rowCount);
            }
        }
        return byteCount;
    }
}
