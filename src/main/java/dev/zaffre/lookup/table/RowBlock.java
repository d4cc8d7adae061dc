package dev.zaffre.lookup.table;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.Objects;

/** A reusable array of packed rows. Not thread-safe. */
public final class RowBlock implements LookupRows, CodedRows {
    /** The string bytes of several rows in a bounded block. A single row may be larger. */
    public static final long MAX_BOUNDED_BYTE_COUNT = 16 << 20;

    private final long maxStringByteCount;
    private final MemoryContext memory;
    private final StringHeap heap;
    private RowFormat format;
    private Buffer rows = Buffer.EMPTY;
    private int rowCount;
    private int[] selectedRows = new int[0];
    private int selectedCount;

    public RowBlock(RowFormat format, MemoryContext memory) {
        this(format, memory, StringHeap.MAX_BYTE_COUNT);
    }

    private RowBlock(RowFormat format, MemoryContext memory, long maxStringByteCount) {
        this.maxStringByteCount = maxStringByteCount;
        this.format = format;
        this.memory = memory;
        this.heap = new StringHeap(memory);
    }

    /** Returns a block that throws MEMORY_LIMIT_EXCEEDED above {@link #MAX_BOUNDED_BYTE_COUNT}. */
    public static RowBlock createBounded(RowFormat format, MemoryContext memory) {
        return new RowBlock(format, memory, MAX_BOUNDED_BYTE_COUNT);
    }

    /** Replaces the content by {@code newRowCount} EMPTY rows. */
    public void reset(RowFormat newFormat, int newRowCount) {
        long byteCount = (long) newFormat.getRowSize() * newRowCount;
        rows = memory.grow(rows, byteCount);
        rows.slice(0, byteCount).fill((byte) 0);
        heap.reset(newRowCount > 1 ? maxStringByteCount : StringHeap.MAX_BYTE_COUNT);
        format = newFormat;
        rowCount = newRowCount;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    public StringHeap getHeap() {
        return heap;
    }

    @Override
    public long getHeader(int row) {
        return NativeMemory.getLong(getRowAddress(row));
    }

    @Override
    public void setHeader(int row, long header) {
        NativeMemory.setLong(getRowAddress(row), header);
    }

    @Override
    public void clearRow(int row) {
        long address = getRowAddress(row);
        for (int offset = 0; offset < getRowSize(); offset += Long.BYTES) {
            NativeMemory.setLong(address + offset, 0);
        }
    }

    @Override
    public void resolvePendingRows(RowBlock[] sources) {
        for (int row = 0; row < rowCount; row++) {
            long header = getHeader(row);
            if (RowHeader.getState(header) == RowHeader.PENDING) {
                copyRow(sources[(int) RowHeader.getGroupId(header)], RowHeader.getKeyIndex(header), row);
            }
        }
    }

    /** Copies a row of a block that has the same format. */
    void copyRow(RowBlock source, int sourceRow, int targetRow) {
        format.copyRow(source.getRowAddress(sourceRow), source.heap, getRowAddress(targetRow), heap);
    }

    /** Writes {@code source[i]} to the row {@code targetRows[i]}, after that row's {@link #setHeader}. */
    public void encodeColumn(int columnIndex, Vector source, int[] targetRows, int count) {
        format.getField(columnIndex).encodeValues(source, targetRows, count, this);
    }

    @Override
    public Vector decodeColumn(int columnIndex, ScratchVector output) {
        return format.getField(columnIndex).decodeValues(this, null, rowCount, output);
    }

    @Override
    public int selectFoundRows(int[] foundRows) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            foundRows[count] = row;
            count += RowHeader.countFound(getHeader(row));
        }
        selectRows(foundRows, count);
        return count;
    }

    @Override
    public void selectRows(int[] newRows, int count) {
        selectedRows = newRows;
        selectedCount = count;
    }

    @Override
    public Vector decodeSelection(int columnIndex, ScratchVector output) {
        return format.getField(columnIndex).decodeValues(this, selectedRows, selectedCount, output);
    }

    @Override
    public void readStates(long[] states) {
        for (int row = 0; row < rowCount; row++) {
            states[row] = RowHeader.getState(getHeader(row));
        }
    }

    @Override
    public long readCodes(int columnIndex, long[] codes) {
        return format.getField(columnIndex).readCodes(this, codes);
    }

    int getRowSize() {
        return format.getRowSize();
    }

    long getRowAddress(int row) {
        return rows.address() + (long) format.getRowSize() * Objects.checkIndex(row, rowCount);
    }
}
