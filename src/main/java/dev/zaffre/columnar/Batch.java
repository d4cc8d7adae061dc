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
}
