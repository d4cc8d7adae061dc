package dev.zaffre.lookup.table;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.Objects;

/** A reusable array of packed rows. Not thread-safe. */
public final class RowBlock {
    private final MemoryContext memory;
    private final StringHeap heap;
    private RowFormat format;
    private Buffer rows = Buffer.EMPTY;
    private int rowCount;

    public RowBlock(RowFormat format, MemoryContext memory) {
        this.format = format;
        this.memory = memory;
        this.heap = new StringHeap(memory);
    }

    /** Replaces the content by {@code newRowCount} EMPTY rows. */
    public void reset(RowFormat newFormat, int newRowCount) {
        long byteCount = (long) newFormat.getRowSize() * newRowCount;
        rows = memory.grow(rows, byteCount);
        rows.slice(0, byteCount).fill((byte) 0);
        heap.reset();
        format = newFormat;
        rowCount = newRowCount;
    }

    public int getRowCount() {
        return rowCount;
    }

    public StringHeap getHeap() {
        return heap;
    }

    /** Returns the first word of a row; see {@link RowHeader}. */
    public long getHeader(int row) {
        return NativeMemory.getLong(getRowAddress(row));
    }

    public void setHeader(int row, long header) {
        NativeMemory.setLong(getRowAddress(row), header);
    }

    /** Makes a row EMPTY, and all its columns NULL. */
    public void clearRow(int row) {
        long address = getRowAddress(row);
        for (int offset = 0; offset < getRowSize(); offset += Long.BYTES) {
            NativeMemory.setLong(address + offset, 0);
        }
    }

    /** Copies a row of a block that has the same format. */
    public void copyRow(RowBlock source, int sourceRow, int targetRow) {
        format.copyRow(source.getRowAddress(sourceRow), source.heap, getRowAddress(targetRow), heap);
    }

    /** Writes {@code source[i]} to the row {@code targetRows[i]}, after that row's {@link #setHeader}. */
    public void encodeColumn(int columnIndex, Vector source, int[] targetRows, int count) {
        format.getField(columnIndex).encodeValues(source, targetRows, count, this);
    }

    /** Returns one column, dictionary-encoded if all its strings have codes. Other strings point into this block. */
    public Vector decodeColumn(int columnIndex, ScratchVector output) {
        return format.getField(columnIndex).decodeValues(this, null, rowCount, output);
    }

    /** As {@link #decodeColumn}, for the first {@code count} of {@code selectedRows}. */
    public Vector gatherColumn(int columnIndex, int[] selectedRows, int count, ScratchVector output) {
        return format.getField(columnIndex).decodeValues(this, selectedRows, count, output);
    }

    int getRowSize() {
        return format.getRowSize();
    }

    long getRowAddress(int row) {
        return rows.address() + (long) format.getRowSize() * Objects.checkIndex(row, rowCount);
    }
}
