package dev.zaffre.columnar;

import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;

/** A growing batch that owns a copy of the appended rows. */
public final class BatchBuilder {
    private final List<VectorBuilder> columns = new ArrayList<>();
    private int rowCount;

    public BatchBuilder(List<Type> types, MemoryContext memory) {
        for (Type type : types) {
            columns.add(new VectorBuilder(type, memory));
        }
    }

    public void append(Batch batch) {
        appendRange(batch, 0, batch.rowCount());
    }

    public void appendRange(Batch batch, int firstRow, int count) {
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            columns.get(columnIndex).appendRange(batch.getColumn(columnIndex), firstRow, count);
        }
        rowCount += count;
    }

    /** Appends {@code batch[rows[i]]} for each {@code i} below {@code count}. */
    public void appendRows(Batch batch, int[] rows, int count) {
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            columns.get(columnIndex).appendRows(batch.getColumn(columnIndex), rows, count);
        }
        rowCount += count;
    }

    /** Appends one row of the objects that {@link JavaValues} describes. */
    public void appendJavaRow(List<?> row) {
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            JavaValues.append(columns.get(columnIndex), row.get(columnIndex));
        }
        rowCount++;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the bytes that the appended rows occupy. */
    public long getByteCount() {
        long byteCount = 0;
        for (VectorBuilder column : columns) {
            byteCount += column.getByteCount();
        }
        return byteCount;
    }

    /** Returns a view of the rows, which is valid until the next change. */
    public Batch build(int sourceId) {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (VectorBuilder column : columns) {
            vectors.add(column.build());
        }
        return new Batch(rowCount, vectors, sourceId);
    }

    /** Removes every row and keeps the memory. */
    public void reset() {
        columns.forEach(VectorBuilder::reset);
        rowCount = 0;
    }
}
