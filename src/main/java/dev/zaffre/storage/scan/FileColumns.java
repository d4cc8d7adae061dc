package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.Evaluator;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.parquet.ChunkDecoder;
import dev.zaffre.storage.parquet.ChunkLocation;
import dev.zaffre.storage.parquet.ChunkLocation.ByteRange;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkEncoder;
import dev.zaffre.storage.segment.ChunkValues;
import dev.zaffre.storage.segment.SegmentLayout;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads whole columns of any data file, segment or Parquet, as the table defines them. It blocks for the disk. */
public record FileColumns(FileIndex index, ByteSource source) {
    /** Returns the rows of one split in flat vectors, which {@code memory} owns. */
    public Batch readSplit(int splitIndex, List<Column> columns, MemoryContext memory) throws IOException {
        List<Vector> vectors = new ArrayList<>();
        for (Column column : columns) {
            vectors.add(readColumn(splitIndex, column, memory));
        }
        return new Batch(index.getRowCount(splitIndex), vectors);
    }

    Vector readColumn(int splitIndex, Column column, MemoryContext memory) throws IOException {
        int rowCount = index.getRowCount(splitIndex);
        if (column.equals(RowIds.ROW_INDEX)) {
            return numberRows(splitIndex, memory);
        }
        int columnIndex = index.findStoredColumn(splitIndex, column);
        if (columnIndex < 0) {
            return ChunkValues.readAll(createConstant(index, splitIndex, column, memory), column.type(), memory);
        }
        SegmentLayout segment = index.segment();
        Vector stored = segment == null
                ? decodeParquet(splitIndex, columnIndex, memory)
                : ChunkValues.readAll(
                        segment.getChunk(splitIndex, columnIndex).extent().readChunk(source, null, memory),
                        index.getType(columnIndex),
                        memory);
        if (FileIndex.haveSameRepresentation(stored.type(), column.type())) {
            return new Vector(column.type(), stored.values(), stored.nulls(), null);
        }
        Expression cast = new Call(ScalarFunction.CAST, List.of(new ColumnReference(0, stored.type())), column.type());
        return Evaluator.create(cast, memory).evaluate(new Batch(rowCount, List.of(stored)));
    }

    /** Returns the chunk of a column for which a split stores no value: a partition value, or else NULL. */
    static Chunk createConstant(FileIndex index, int splitIndex, Column column, MemoryContext memory) {
        VectorBuilder value = new VectorBuilder(column.type(), memory);
        JavaValues.append(value, index.getConstant(column));
        return ChunkEncoder.encodeConstant(value.build(), index.getRowCount(splitIndex), memory);
    }

    private Vector numberRows(int splitIndex, MemoryContext memory) {
        long firstIndex =
                IntStream.range(0, splitIndex).mapToLong(index::getRowCount).sum();
        VectorBuilder indexes = new VectorBuilder(RowIds.ROW_INDEX.type(), memory);
        LongStream.range(firstIndex, firstIndex + index.getRowCount(splitIndex)).forEach(indexes::appendLong);
        return indexes.build();
    }

    private Vector decodeParquet(int splitIndex, int columnIndex, MemoryContext memory) throws IOException {
        ParquetLayout layout = requireNonNull(index.layout());
        SplitLayout split = layout.splits().get(splitIndex);
        ChunkLocation location = split.chunks().get(columnIndex);
        try (MemoryContext pageMemory = memory.createChild()) {
            ChunkDecoder.Pages pages = new ChunkDecoder.Pages(
                    readRange(location.dictionaryPage(), pageMemory), readRange(location.dataPages(), pageMemory));
            try {
                return ChunkDecoder.decode(
                        layout.columns().get(columnIndex), location, split.rowCount(), pages, memory);
            } catch (IOException e) {
                // The bytes match their checksums, so the copy is intact and must not be withdrawn.
                throw new ZaffreException(ErrorCode.DATA_CORRUPT, String.valueOf(e.getMessage()), e);
            }
        }
    }

    private MemorySegment readRange(ByteRange range, MemoryContext memory) throws IOException {
        long start = range.offset() / DataFile.BLOCK_SIZE * DataFile.BLOCK_SIZE;
        long end = Math.ceilDiv(range.offset() + range.length(), DataFile.BLOCK_SIZE) * DataFile.BLOCK_SIZE;
        Buffer blocks = memory.allocate(Math.min(end, index.file().size()) - start);
        source.readFully(start, blocks);
        index.file().verifyBlocks(start, blocks.asSegment());
        return blocks.asSegment().asSlice(range.offset() - start, range.length());
    }
}
