package dev.zaffre.join.image;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.SpillSpace;
import dev.zaffre.plan.ColumnBounds;
import dev.zaffre.plan.ImageSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The input of a build. It takes batches in any interleaving of their sources and replays them in source order, so that
 * an image does not depend on the timing of its build. Each column has its own file of frames. After {@link #seal},
 * several threads may replay it at once.
 */
public final class StagedTable implements AutoCloseable {

    /** One appended batch, with its frame in each column's file. */
    private record Block(int sourceId, int rowCount, List<Frame> frames) {}

    private record Frame(long offset, int size, int checksum) {}

    /** Decodes the frames of one column. One in a mapped file is verified as a copy, since its pages may be read back again. */
    private static final class ColumnReader {
        private final StagedColumn column;
        private final MemoryContext memory;
        private final BatchDecoder decoder;
        private Buffer copy = Buffer.EMPTY;

        ColumnReader(StagedColumn column, MemoryContext memory, @Nullable MemoryContext dictionaryMemory) {
            this.column = column;
            this.memory = memory;
            decoder = new BatchDecoder(List.of(column.type), memory, dictionaryMemory);
        }

        Vector readFrame(Frame frame) {
            Buffer bytes = column.frames.slice(frame.offset(), frame.size());
            if (column.file.isOnDisk()) {
                copy = memory.grow(copy, frame.size());
                bytes.copyTo(0, copy, 0, frame.size());
                bytes = copy.slice(0, frame.size());
                BatchDecoder.verifyChecksum(bytes, frame.checksum());
            }
            return decoder.decode(bytes).getColumn(0);
        }
    }

    @FunctionalInterface
    interface BatchVisitor {
        /** Returns whether to continue. */
        boolean visitBatch(Batch batch, int firstRow);
    }

    private static final class StagedColumn {
        final Type type;
        final StagingFile file;

        final ColumnProfile profile = new ColumnProfile();
        Buffer frames = Buffer.EMPTY;

        /** The {@link SymbolTable} of each source whose strings are compressed. */
        final Map<Integer, Buffer> symbolsBySource = new HashMap<>();

        StagedColumn(Type type, StagingFile file) {
            this.type = type;
            this.file = file;
        }
    }

    private final MemoryContext memory;
    private final BatchEncoder encoder;
    private final boolean isShortLived;
    private final List<StagedColumn> columns = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final BitSet begunSources = new BitSet();
    private int rowCount;
    private int maxBatchSize;

    public StagedTable(List<Type> types, MemoryContext memory, SpillSpace.Account spillAccount) {
        this(types, false, memory, spillAccount);
    }

    /** A table that {@code isShortLived} takes more memory, and less time. */
    public StagedTable(List<Type> types, boolean isShortLived, MemoryContext memory, SpillSpace.Account spillAccount) {
        this.isShortLived = isShortLived;
        this.memory = memory;
        encoder = new BatchEncoder(memory);
        types.forEach(type -> columns.add(new StagedColumn(type, new StagingFile(memory, spillAccount))));
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the bytes of an index and of the values as they were appended, where a string takes 4 more than its length. */
    public long estimateImageSize() {
        return columns.stream().mapToLong(column -> column.profile.getRawSize()).sum()
                + (long) ImageSpec.INDEX_BYTES_PER_ROW * rowCount;
    }

    public List<ColumnBounds> listBounds() {
        return IntStream.range(0, columns.size())
                .filter(index -> getType(index).getLayout() == Layout.LONG)
                .mapToObj(index -> new ColumnBounds(
                        index,
                        getWordRange(index, 0).getMinimum(),
                        getWordRange(index, 0).getMaximum()))
                .toList();
    }

    /** Returns the bytes that {@link #flush} would write. */
    public long getBufferedSize() {
        return columns.stream()
                .mapToLong(column -> column.file.getBufferedSize())
                .sum();
    }

    public void append(Batch batch) {
        int count = batch.rowCount();
        List<Frame> frames = new ArrayList<>(columns.size());
        for (StagedColumn column : columns) {
            Vector values = batch.getColumn(frames.size());
            Batch columnBatch = new Batch(count, List.of(values));
            long offset = column.file.getSize();
            column.file.append(BatchEncoder.getMaxEncodedSize(columnBatch), target -> {
                int size = encoder.encode(columnBatch, target, isShortLived);
                frames.add(new Frame(offset, size, BatchDecoder.getChecksum(target)));
                return size;
            });
            column.profile.addValues(values, count);
        }
        blocks.add(new Block(batch.sourceId(), count, frames));
        rowCount = Math.addExact(rowCount, count);
        maxBatchSize = Math.max(maxBatchSize, count);
    }

    /** Appends the output of {@link dev.zaffre.plan.PlanNode.CompressStrings}. */
    public void appendCompressed(Batch batch) {
        if (begunSources.get(batch.sourceId())) {
            append(batch);
            return;
        }
        begunSources.set(batch.sourceId());
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            Vector header = batch.getColumn(columnIndex);
            if (header.getLayout() == Layout.STRING && header.getStringLength(0) == SymbolTable.SIZE) {
                Buffer symbols = memory.allocateCopy(new Buffer(header.getStringAddress(0), SymbolTable.SIZE));
                columns.get(columnIndex).symbolsBySource.put(batch.sourceId(), symbols);
            }
        }
        if (batch.rowCount() > 1) {
            append(batch.slice(1, batch.rowCount() - 1));
        }
    }

    /** Moves the buffered rows to disk. It blocks. */
    public void flush() {
        for (StagedColumn column : columns) {
            column.file.flush();
        }
    }

    /** Ends appending. It blocks if {@link #flush} was called before. */
    public void seal() throws IOException {
        blocks.sort(Comparator.comparingInt(Block::sourceId));
        for (StagedColumn column : columns) {
            column.frames = column.file.seal();
        }
    }

    /** Returns a source of all rows, for use after {@link #seal}. */
    public SourceOperator createSource(OperatorContext context) {
        return createSource(context.getMemory(), context.getFragment().memory());
    }

    /** As {@link #createSource(OperatorContext)}. Without {@code dictionaryMemory}, the strings are flat. */
    public SourceOperator createSource(MemoryContext decoderMemory, @Nullable MemoryContext dictionaryMemory) {
        List<Integer> columnIndexes = IntStream.range(0, columns.size()).boxed().toList();
        List<ColumnReader> decoders = createDecoders(columnIndexes, decoderMemory, dictionaryMemory);
        return new SourceOperator() {
            private int blockIndex;

            @Override
            public Batch getOutput() {
                return readBlock(blocks.get(blockIndex++), columnIndexes, decoders);
            }

            @Override
            public boolean isFinished() {
                return blockIndex == blocks.size();
            }
        };
    }

    @Override
    public void close() throws IOException {
        for (StagedColumn column : columns) {
            column.file.close();
        }
    }

    public Type getType(int columnIndex) {
        return columns.get(columnIndex).type;
    }

    WordRange getWordRange(int columnIndex, int wordIndex) {
        return columns.get(columnIndex).profile.getWordRange(wordIndex);
    }

    ColumnSource getColumn(int columnIndex) {
        StagedColumn column = columns.get(columnIndex);
        return new ColumnSource(
                column.type,
                rowCount,
                column.profile,
                column.symbolsBySource,
                memory,
                visitor -> visitBatches(List.of(columnIndex), visitor));
    }

    int getMaxBatchSize() {
        return maxBatchSize;
    }

    public MemoryContext createScratchMemory() {
        return memory.createChild();
    }

    /**
     * Replays {@code columnIndexes}, and returns whether every batch was visited. A batch is valid during its visit,
     * and NULL strings are empty.
     */
    boolean visitBatches(List<Integer> columnIndexes, BatchVisitor visitor) {
        try (MemoryContext scratchMemory = createScratchMemory()) {
            List<ColumnReader> decoders = createDecoders(columnIndexes, scratchMemory, null);
            int firstRow = 0;
            for (Block block : blocks) {
                if (!visitor.visitBatch(readBlock(block, columnIndexes, decoders), firstRow)) {
                    return false;
                }
                firstRow += block.rowCount();
                Throttle.pauseIfDue();
            }
            return true;
        }
    }

    private List<ColumnReader> createDecoders(
            List<Integer> columnIndexes, MemoryContext decoderMemory, @Nullable MemoryContext dictionaryMemory) {
        return columnIndexes.stream()
                .map(columnIndex -> new ColumnReader(columns.get(columnIndex), decoderMemory, dictionaryMemory))
                .toList();
    }

    private Batch readBlock(Block block, List<Integer> columnIndexes, List<ColumnReader> decoders) {
        List<Vector> vectors = new ArrayList<>();
        for (int columnIndex : columnIndexes) {
            vectors.add(readColumn(block, columnIndex, decoders.get(vectors.size())));
        }
        return new Batch(block.rowCount(), vectors, block.sourceId());
    }

    private Vector readColumn(Block block, int columnIndex, ColumnReader decoder) {
        Vector values = decoder.readFrame(block.frames().get(columnIndex));
        if (values.nulls() != null && values.getLayout() == Layout.STRING && values.dictionary() == null) {
            clearNullStrings(values, block.rowCount());
        }
        return values;
    }

    private static void clearNullStrings(Vector strings, int count) {
        for (int row = 0; row < count; row++) {
            if (strings.isNull(row)) {
                strings.values().setLong(2L * row + 1, 0);
            }
        }
    }
}
