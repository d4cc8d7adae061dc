package dev.zaffre.broadcast.image;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The input of a build. It takes batches in any interleaving of their sources and replays them in source order, so that
 * an image does not depend on the timing of its build. Each column has its own file. After {@link #seal}, several
 * threads may replay it at once.
 */
public final class StagedTable implements AutoCloseable {
    /** One appended batch. A column's block has the null flags, if any, then the values or the lengths and bytes. */
    @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
    private record Block(int sourceId, int rowCount, long[] offsets, boolean[] hasNulls) {}

    @FunctionalInterface
    interface BatchVisitor {
        /** Returns whether to continue. */
        boolean visitBatch(Batch batch, int firstRow);
    }

    private final List<Type> types;
    private final MemoryContext memory;
    private final List<StagingFile> files = new ArrayList<>();
    private final List<Buffer> contents = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private int rowCount;
    private int maxBatchSize;

    public StagedTable(List<Type> types, MemoryContext memory, Path directory) {
        this.types = types;
        this.memory = memory;
        types.forEach(_ -> files.add(new StagingFile(memory, directory)));
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the bytes of the rows. */
    public long getSize() {
        return files.stream().mapToLong(StagingFile::getSize).sum();
    }

    /** Returns the bytes that {@link #flush} would write. */
    public long getBufferedSize() {
        return files.stream().mapToLong(StagingFile::getBufferedSize).sum();
    }

    public void append(Batch batch) {
        Block block = new Block(batch.sourceId(), batch.rowCount(), new long[types.size()], new boolean[types.size()]);
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            Vector column = batch.getColumn(columnIndex);
            block.offsets()[columnIndex] = files.get(columnIndex).getSize();
            block.hasNulls()[columnIndex] = column.nulls() != null;
            appendColumn(column, batch.rowCount(), files.get(columnIndex));
        }
        blocks.add(block);
        rowCount = Math.addExact(rowCount, batch.rowCount());
        maxBatchSize = Math.max(maxBatchSize, batch.rowCount());
    }

    /** Moves the buffered rows to disk. It blocks. */
    public void flush() throws IOException {
        for (StagingFile file : files) {
            file.flush();
        }
    }

    /** Ends appending. It blocks if {@link #flush} was called before. */
    public void seal() throws IOException {
        blocks.sort(Comparator.comparingInt(Block::sourceId));
        for (StagingFile file : files) {
            contents.add(file.seal());
        }
    }

    @Override
    public void close() throws IOException {
        for (StagingFile file : files) {
            file.close();
        }
    }

    Type getType(int columnIndex) {
        return types.get(columnIndex);
    }

    long getColumnSize(int columnIndex) {
        return files.get(columnIndex).getSize();
    }

    boolean mayHaveNulls(int columnIndex) {
        return blocks.stream().anyMatch(block -> block.hasNulls()[columnIndex]);
    }

    int getMaxBatchSize() {
        return maxBatchSize;
    }

    MemoryContext createScratchMemory() {
        return memory.createChild();
    }

    /** Replays {@code columnIndexes}, and returns whether every batch was visited. NULL strings are empty. */
    boolean visitBatches(List<Integer> columnIndexes, BatchVisitor visitor) {
        try (MemoryContext scratchMemory = createScratchMemory()) {
            long scratchSize = 16L * maxBatchSize;
            Buffer scratch = scratchMemory.allocate(scratchSize * columnIndexes.size());
            int firstRow = 0;
            for (Block block : blocks) {
                List<Vector> columns = new ArrayList<>();
                for (int columnIndex : columnIndexes) {
                    columns.add(
                            readColumn(block, columnIndex, scratch.slice(scratchSize * columns.size(), scratchSize)));
                }
                if (!visitor.visitBatch(new Batch(block.rowCount(), columns), firstRow)) {
                    return false;
                }
                firstRow += block.rowCount();
            }
            return true;
        }
    }

    private static void appendColumn(Vector column, int count, StagingFile file) {
        Buffer nulls = column.nulls();
        if (nulls != null) {
            nulls.copyTo(0, file.append(count), 0, count);
        }
        if (column.getLayout() == Layout.STRING) {
            long byteCount = writeLengths(column, count, file.append(4L * count));
            writeStringBytes(column, count, file.append(byteCount).address());
        } else {
            long byteCount = 8L * column.getWordCount() * count;
            column.values().copyTo(0, file.append(byteCount), 0, byteCount);
        }
    }

    private static long writeLengths(Vector column, int count, Buffer lengths) {
        long byteCount = 0;
        for (int row = 0; row < count; row++) {
            int length = column.isNull(row) ? 0 : column.getStringLength(row);
            lengths.setInt(row, length);
            byteCount += length;
        }
        return byteCount;
    }

    private static void writeStringBytes(Vector column, int count, long firstAddress) {
        long address = firstAddress;
        for (int row = 0; row < count; row++) {
            if (!column.isNull(row)) {
                int length = column.getStringLength(row);
                Strings.copy(column.getStringAddress(row), address, length);
                address += length;
            }
        }
    }

    private Vector readColumn(Block block, int columnIndex, Buffer scratch) {
        Type type = types.get(columnIndex);
        Buffer content = contents.get(columnIndex);
        int count = block.rowCount();
        long offset = block.offsets()[columnIndex];
        Buffer nulls = block.hasNulls()[columnIndex] ? content.slice(offset, count) : null;
        long valuesOffset = nulls == null ? offset : offset + count;
        if (type.getLayout() != Layout.STRING) {
            return new Vector(
                    type, content.slice(valuesOffset, 8L * type.getLayout().getWordCount() * count), nulls, null);
        }
        locateStrings(content.slice(valuesOffset, 4L * count), count, scratch);
        return new Vector(type, scratch, nulls, null);
    }

    private static void locateStrings(Buffer lengths, int count, Buffer strings) {
        long address = lengths.address() + lengths.size();
        for (int row = 0; row < count; row++) {
            int length = lengths.getInt(row);
            strings.setLong(2L * row, address);
            strings.setLong(2L * row + 1, length);
            address += length;
        }
    }
}
