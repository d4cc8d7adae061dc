package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.execution.rows.RowPrefetcher;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a sort, in row-major form, so that reading a row in sorted order misses the cache once or twice instead of
 * once for each column. A row is a null bitmap, the field of each {@link RowColumn}, and the bytes of its strings.
 */
final class RowBuffer implements AutoCloseable {
    /** Columns are copied for this many rows at a time, which stay in the cache and the TLB meanwhile. */
    private static final int BLOCK_ROW_COUNT = 1024;

    private static final int ADDRESS_CHUNK_SIZE = 256 << 10;

    private final MemoryContext memory;
    private final RowPages pages;
    private final List<RowColumn> columns = new ArrayList<>();
    private final int bitmapSize;
    private final int fixedSize;
    private long[] blockRows = {};
    private long[] blockSizes = {};
    private final List<Buffer> addressChunks = new ArrayList<>();
    private final RowPrefetcher prefetcher = new RowPrefetcher();
    private int rowCount;
    private long totalRowSize;
    private long maxRowSize;

    RowBuffer(List<Type> types, MemoryContext parentMemory) {
        memory = parentMemory.createChild();
        pages = new RowPages(memory);
        bitmapSize = types.size() / 8 + 1;
        int offset = bitmapSize;
        for (Type type : types) {
            columns.add(new RowColumn(type, columns.size(), offset));
            offset += columns.getLast().getFieldSize();
        }
        fixedSize = offset;
    }

    /** Returns the memory that is freed with the rows. */
    MemoryContext getMemory() {
        return memory;
    }

    int getRowCount() {
        return rowCount;
    }

    RowColumn getColumn(int columnIndex) {
        return columns.get(columnIndex);
    }

    /** Returns the address of the row that was appended as number {@code rowIndex}. */
    long getAddress(int rowIndex) {
        return addressChunks.get(rowIndex / (ADDRESS_CHUNK_SIZE / 8)).getLong(rowIndex % (ADDRESS_CHUNK_SIZE / 8));
    }

    /** Frees what {@link #getAddress} needs. */
    void freeAddresses() {
        addressChunks.forEach(memory::free);
        addressChunks.clear();
    }

    /** Copies a batch; {@code scratch} holds the strings of dictionaries other than a column's first. */
    void append(Batch batch, List<ScratchVector> scratch) {
        List<Vector> inlineVectors = new ArrayList<>();
        int[] inlineOffsets = new int[columns.size()];
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).prepareAppend(batch.getColumn(index))) {
                inlineOffsets[inlineVectors.size()] = columns.get(index).getOffset();
                inlineVectors.add(scratch.get(index).flatten(batch.getColumn(index), batch.rowCount()));
            }
        }
        Batch inlineBatch = new Batch(batch.rowCount(), inlineVectors);
        for (int firstRow = 0; firstRow < batch.rowCount(); ) {
            int count = Math.min(BLOCK_ROW_COUNT - rowCount % BLOCK_ROW_COUNT, batch.rowCount() - firstRow);
            appendBlock(batch.slice(firstRow, count), inlineBatch.slice(firstRow, count), inlineOffsets);
            firstRow += count;
        }
    }

    /** Returns how many of {@code maxCount} rows of {@code entries}, from {@code firstIndex} on, reach {@code maxByteCount} as vectors. */
    int countRowsWithin(SortEntries entries, int firstIndex, int maxCount, long maxByteCount) {
        long vectorRowSize = (long) Long.BYTES * columns.size();
        long maxStringBytes = maxRowSize - fixedSize;
        long safeCount = maxByteCount / Math.max(1, vectorRowSize + maxStringBytes);
        if (safeCount >= maxCount || maxRowSize <= 2 * totalRowSize / rowCount) {
            return Math.clamp(safeCount, 1, maxCount);
        }
        int count = 0;
        for (long byteCount = 0; count < maxCount && byteCount < maxByteCount; count++) {
            byteCount += vectorRowSize;
            for (RowColumn column : columns) {
                byteCount += column.getLayout() == Layout.STRING
                        ? column.getStringLength(entries.getRow(firstIndex + count))
                        : 0;
            }
        }
        return count;
    }

    /** Copies {@code count} rows, those of {@code entries} from {@code firstIndex} on, to {@code scratch}. */
    Batch gather(SortEntries entries, int firstIndex, int count, List<ScratchVector> scratch) {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            vectors.add(columns.get(index).prepareOutput(scratch.get(index), count));
        }
        for (int firstRow = 0; firstRow < count; firstRow += BLOCK_ROW_COUNT) {
            int blockCount = Math.min(BLOCK_ROW_COUNT, count - firstRow);
            loadBlockRows(entries, firstIndex + firstRow, blockCount);
            for (int index = 0; index < columns.size(); index++) {
                Vector target = vectors.get(index).slice(firstRow, blockCount);
                columns.get(index).gather(blockRows, blockCount, scratch.get(index), target);
            }
        }
        return new Batch(count, vectors);
    }

    @Override
    public void close() {
        memory.close();
    }

    private void appendBlock(Batch block, Batch inlineBlock, int[] inlineOffsets) {
        int count = block.rowCount();
        int maxBlockRowCount = Math.min(BLOCK_ROW_COUNT, rowCount + count);
        blockRows = ScratchArrays.ensureLength(blockRows, maxBlockRowCount);
        blockSizes = ScratchArrays.ensureLength(blockSizes, count);
        Buffer[] inlineStrings = new Buffer[inlineBlock.columns().size()];
        Arrays.fill(blockSizes, 0, count, fixedSize);
        for (int index = 0; index < inlineStrings.length; index++) {
            inlineStrings[index] = inlineBlock.getColumn(index).values();
            addLengths(inlineStrings[index], count, blockSizes);
        }
        allocateRows(count, prepareAddresses(count));
        if (inlineStrings.length > 0) {
            storeInlineStrings(inlineStrings, inlineOffsets, count);
        }
        for (int offset = 0; offset < bitmapSize; offset++) {
            clearBytes(blockRows, count, offset);
        }
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).store(block.getColumn(index), blockRows, count);
        }
        rowCount += count;
    }

    /** Returns the space for {@code count} more addresses. A block never spans two chunks. */
    private Buffer prepareAddresses(int count) {
        long offset = 8L * rowCount % ADDRESS_CHUNK_SIZE;
        if (offset == 0) {
            addressChunks.add(memory.allocate(rowCount == 0 ? 8 * BLOCK_ROW_COUNT : ADDRESS_CHUNK_SIZE));
        }
        addressChunks.add(memory.grow(addressChunks.removeLast(), offset + 8L * count));
        return addressChunks.getLast().slice(offset, 8L * count);
    }

    private static void addLengths(Buffer strings, int count, long[] sizes) {
        for (int index = 0; index < count; index++) {
            sizes[index] += Integer.BYTES + strings.getLong(2L * index + 1);
        }
    }

    private void allocateRows(int count, Buffer addresses) {
        for (int index = 0; index < count; index++) {
            blockRows[index] = pages.allocate(blockSizes[index]);
            addresses.setLong(index, blockRows[index]);
            totalRowSize += blockSizes[index];
            maxRowSize = Math.max(maxRowSize, blockSizes[index]);
        }
    }

    /** Works row by row, and before the other fields are stored, because a copy overwrites the bytes after it. */
    private void storeInlineStrings(Buffer[] inlineStrings, int[] inlineOffsets, int count) {
        for (int index = 0; index < count; index++) {
            long row = blockRows[index];
            long address = row + fixedSize;
            for (int column = 0; column < inlineStrings.length; column++) {
                Buffer strings = inlineStrings[column];
                address = RowColumn.storeInlineString(
                        row, inlineOffsets[column], address, strings.getLong(2L * index), (int)
                                strings.getLong(2L * index + 1));
            }
        }
    }

    private static void clearBytes(long[] rows, int count, int offset) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setByte(rows[index] + offset, (byte) 0);
        }
    }

    /** Prefetches a little more than the average row, within the longest one and the padding that follows the shortest. */
    private void loadBlockRows(SortEntries entries, int firstIndex, int count) {
        for (int index = 0; index < count; index++) {
            blockRows[index] = entries.getRow(firstIndex + index);
        }
        long maxSize = Math.min(maxRowSize, fixedSize + Buffer.PADDING);
        prefetcher.prefetchRows(blockRows, count, Math.min(totalRowSize / rowCount + 2 * Long.BYTES, maxSize));
    }
}
