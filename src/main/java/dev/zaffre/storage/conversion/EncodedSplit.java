package dev.zaffre.storage.conversion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.execution.expression.Evaluator;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.parquet.ChunkDecoder;
import dev.zaffre.storage.parquet.ChunkLocation;
import dev.zaffre.storage.parquet.ParquetColumn;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkExtent;
import dev.zaffre.storage.segment.ChunkValues;
import dev.zaffre.storage.segment.Rows;
import dev.zaffre.storage.segment.SegmentLayout;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The bytes of some columns of one split of a segment or Parquet file, in memory, so that decoding waits for no I/O. */
public final class EncodedSplit implements SourceSplit {
    private final FileIndex index;
    private final int splitIndex;
    private final List<Column> columns;

    /** For each of {@link #columns}, its index in the file, or -1 for a constant. */
    private final int[] storedIndexes;

    private final Map<Integer, Chunk> chunksByStoredIndex = new HashMap<>();
    private final NavigableMap<Long, Buffer> pagesByOffset = new TreeMap<>();
    private long payloadSize;

    /** Blocks until the bytes are in {@code memory}. {@code source} must verify those of a Parquet file. */
    public EncodedSplit(FileIndex index, int splitIndex, List<Column> columns, ByteSource source, MemoryContext memory)
            throws IOException {
        this.index = index;
        this.splitIndex = splitIndex;
        this.columns = columns;
        storedIndexes = columns.stream()
                .mapToInt(column -> index.findStoredColumn(splitIndex, column))
                .toArray();
        SegmentLayout segment = index.segment();
        RangeSet<Long> pageRanges = TreeRangeSet.create();
        for (int storedIndex : IntStream.of(storedIndexes)
                .filter(value -> value >= 0)
                .distinct()
                .toArray()) {
            if (segment != null) {
                ChunkExtent extent = segment.getChunk(splitIndex, storedIndex).extent();
                chunksByStoredIndex.put(storedIndex, extent.readChunk(source, null, memory));
            } else {
                ChunkLocation location = getLocation(storedIndex);
                payloadSize +=
                        index.getType(storedIndex).getLayout() == Layout.STRING ? location.uncompressedSize() : 0;
                for (ChunkLocation.ByteRange range : List.of(location.dictionaryPage(), location.dataPages())) {
                    pageRanges.add(Range.closedOpen(range.offset(), range.offset() + range.length()));
                }
            }
        }
        for (Range<Long> range : pageRanges.asRanges()) {
            Buffer bytes = memory.allocate(range.upperEndpoint() - range.lowerEndpoint());
            source.readFully(range.lowerEndpoint(), bytes);
            pagesByOffset.put(range.lowerEndpoint(), bytes);
        }
    }

    @Override
    public int getRowCount() {
        return index.getRowCount(splitIndex);
    }

    @Override
    public int getColumnCount() {
        return columns.size();
    }

    @Override
    public long estimateDecodedSize() {
        long wordCount = columns.stream()
                .mapToLong(column -> column.type().getLayout().getWordCount())
                .sum();
        return payloadSize + Long.BYTES * wordCount * getRowCount();
    }

    @Override
    public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
        Column column = columns.get(columnIndex);
        int storedIndex = storedIndexes[columnIndex];
        try {
            if (storedIndex < 0) {
                return repeatValue(column.type(), index.getConstant(column), rowCount, memory);
            }
            Chunk chunk = chunksByStoredIndex.get(storedIndex);
            Vector stored = chunk == null
                    ? decodePages(storedIndex, firstRow, rowCount, memory)
                    : new ChunkValues(
                                    chunk,
                                    null,
                                    requireNonNull(index.segment())
                                            .getChunk(splitIndex, storedIndex)
                                            .hasNulls())
                            .read(
                                    Rows.ofRange(firstRow, rowCount),
                                    new ScratchVector(index.getType(storedIndex), memory));
            return convertType(stored, column.type(), rowCount, memory);
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(index.file().name(), e);
        }
    }

    private Vector decodePages(int storedIndex, int firstRow, int rowCount, MemoryContext memory) throws IOException {
        ParquetColumn column = requireNonNull(index.layout()).columns().get(storedIndex);
        ChunkLocation location = getLocation(storedIndex);
        ChunkDecoder.Pages pages =
                new ChunkDecoder.Pages(getBytes(location.dictionaryPage()), getBytes(location.dataPages()));
        Vector values = ChunkDecoder.decode(column, location.skipRows(firstRow), rowCount, pages, memory);
        // Only a source has no statistics. A copy in stored format 3 keeps such values, for which its table was
        // widened.
        if (index.statistics() == null) {
            ValueValidator.requireValidValues(values, rowCount, column.name());
        }
        return values;
    }

    private ChunkLocation getLocation(int storedIndex) {
        return requireNonNull(index.layout()).splits().get(splitIndex).chunks().get(storedIndex);
    }

    private MemorySegment getBytes(ChunkLocation.ByteRange range) {
        if (range.length() == 0) {
            return Buffer.EMPTY.asSegment();
        }
        Map.Entry<Long, Buffer> pages = requireNonNull(pagesByOffset.floorEntry(range.offset()));
        return pages.getValue()
                .slice(range.offset() - pages.getKey(), range.length())
                .asSegment();
    }

    private static Vector convertType(Vector stored, Type type, int rowCount, MemoryContext memory) {
        if (FileIndex.haveSameRepresentation(stored.type(), type)) {
            return new Vector(type, stored.values(), stored.nulls(), null);
        }
        return castValues(stored, type, rowCount, memory);
    }

    /** Returns {@code stored} after the cast of SQL to {@code type}. */
    public static Vector castValues(Vector stored, Type type, int rowCount, MemoryContext memory) {
        // A column of NULLs may have a type without a cast.
        if (IntStream.range(0, rowCount).allMatch(stored::isNull)) {
            return repeatValue(type, null, rowCount, memory);
        }
        Expression cast = new Call(ScalarFunction.CAST, List.of(new ColumnReference(0, stored.type())), type);
        return Evaluator.create(cast, memory).evaluate(new Batch(rowCount, List.of(stored)));
    }

    public static Vector repeatValue(Type type, @Nullable Object value, int rowCount, MemoryContext memory) {
        VectorBuilder row = new VectorBuilder(type, memory);
        JavaValues.append(row, value);
        return new ScratchVector(type, memory).gather(row.build(), new int[rowCount], rowCount);
    }
}
