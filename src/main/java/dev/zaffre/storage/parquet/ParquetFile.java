package dev.zaffre.storage.parquet;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import dev.zaffre.storage.parquet.SchemaConverter.Field;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * What the footer and the page headers of one file say.
 *
 * @param columnNames every top-level column, in file order; {@code layout} lacks those of an unsupported type
 * @param durationUnits by name, the unit of each column that has values and was written from an Arrow duration
 */
@SuppressWarnings("NullAway") // Every Thrift getter is nullable; a missing field is reported as a corrupt file.
public record ParquetFile(List<String> columnNames, ParquetLayout layout, Map<String, String> durationUnits) {
    /** "PAR1". */
    private static final int MAGIC = 0x31524150;

    private static final int MAX_SPLIT_ROW_COUNT = 1 << 18;
    private static final long MAX_SPLIT_SIZE = 64 << 20;
    /** The limit where a split follows the rows of a large page. */
    private static final int MAX_LARGE_SPLIT_ROW_COUNT = 1 << 21;

    /** The limit of the decoded words of such a split. */
    private static final long MAX_LARGE_SPLIT_SIZE = 256 << 20;

    /** A decoded footer and its page headers take about ten times this on the heap. */
    private static final int MAX_FOOTER_SIZE =
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 24);

    /** Shared by the footers that a process decodes at the same time. */
    private static final Semaphore FREE_FOOTER_BYTES = new Semaphore(MAX_FOOTER_SIZE, true);

    /** The top-level columns and the row count that a footer states. */
    public record Summary(List<String> columnNames, long rowCount) {}

    interface FooterFunction<T> {
        T apply(FileMetaData footer) throws IOException;
    }

    public static MemorySegment mapFile(Path path, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
    }

    /** Parses {@code file} and verifies its page CRCs. Malformed input may also cause an unchecked exception. */
    public static ParquetFile parse(MemorySegment file) throws IOException {
        return decodeFooter(file, footer -> parseRowGroups(file, footer));
    }

    /** Like {@link #parse}, but reads only the footer. */
    public static Summary readSummary(MemorySegment file) throws IOException {
        return decodeFooter(
                file,
                footer -> new Summary(
                        SchemaConverter.convertSchema(footer).stream()
                                .map(Field::name)
                                .toList(),
                        listRowGroups(footer).stream()
                                .mapToLong(RowGroup::getNum_rows)
                                .sum()));
    }

    static <T> T decodeFooter(MemorySegment file, FooterFunction<T> function) throws IOException {
        int footerSize = (int) (file.byteSize() - 8 - findFooterOffset(file));
        if (footerSize > MAX_FOOTER_SIZE) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "its footer has %d bytes, but the Java heap allows %d; write larger row groups or several files"
                            .formatted(footerSize, MAX_FOOTER_SIZE));
        }
        FREE_FOOTER_BYTES.acquireUninterruptibly(footerSize);
        try {
            return function.apply(readFooter(file));
        } finally {
            FREE_FOOTER_BYTES.release(footerSize);
        }
    }

    private static ParquetFile parseRowGroups(MemorySegment file, FileMetaData footer) throws IOException {
        List<Field> allFields = SchemaConverter.convertSchema(footer);
        List<String> columnNames = allFields.stream().map(Field::name).toList();
        requireDistinctNames(columnNames);
        Map<String, String> declaredUnits = ArrowMetadata.readDurationUnits(footer);
        Map<String, String> durationUnits = new TreeMap<>();
        List<Field> fields = new ArrayList<>();
        for (Field field : allFields) {
            if (field.column() != null) {
                fields.add(field);
            } else if (hasOnlyNulls(file, footer, field)) {
                // With any supported type, it merges with the columns of other files.
                fields.add(new Field(
                        field.name(), field.id(), field.leafIndex(), field.physicalColumn(), field.physicalColumn()));
            }
            if (declaredUnits.containsKey(field.name()) && !hasOnlyNulls(file, footer, field)) {
                durationUnits.put(field.name(), declaredUnits.get(field.name()));
            }
        }
        List<ParquetColumn> columns =
                fields.stream().map(field -> requireNonNull(field.column())).toList();
        List<SplitLayout> splits = new ArrayList<>();
        for (RowGroup rowGroup : listRowGroups(footer)) {
            List<ChunkPages> pages = new ArrayList<>();
            for (Field field : fields) {
                pages.add(new ChunkPages(file, getChunk(rowGroup, field), rowGroup.getNum_rows()));
            }
            splits.addAll(divideRowGroup(rowGroup, pages));
        }
        return new ParquetFile(columnNames, new ParquetLayout(columns, splits), durationUnits);
    }

    static void requireDistinctNames(List<String> columnNames) throws IOException {
        if (new HashSet<>(columnNames).size() != columnNames.size()) {
            throw new IOException("a name occurs twice among the columns " + columnNames);
        }
    }

    public static long findFooterOffset(MemorySegment file) throws IOException {
        long size = file.byteSize();
        if (size < 12 || file.get(JAVA_INT_UNALIGNED, 0) != MAGIC || file.get(JAVA_INT_UNALIGNED, size - 4) != MAGIC) {
            throw new IOException("it is not a Parquet file: its " + size + " bytes do not start and end with PAR1");
        }
        int footerSize = file.get(JAVA_INT_UNALIGNED, size - 8);
        if (footerSize < 0 || footerSize > size - 12) {
            throw new IOException("the footer has the invalid size " + footerSize);
        }
        return size - 8 - footerSize;
    }

    /** Decodes the column up to its first split with a value, because the footer's statistics may be incorrect. */
    private static boolean hasOnlyNulls(MemorySegment file, FileMetaData footer, Field field) throws IOException {
        if (field.physicalColumn() == null) {
            return false;
        }
        for (RowGroup rowGroup : listRowGroups(footer)) {
            ChunkPages chunk = new ChunkPages(file, getChunk(rowGroup, field), rowGroup.getNum_rows());
            for (SplitLayout split : divideRowGroup(rowGroup, List.of(chunk))) {
                ChunkLocation location = split.chunks().getFirst();
                try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                    ChunkDecoder.Pages pages = new ChunkDecoder.Pages(
                            copyRange(file, location.dictionaryPage(), memory),
                            copyRange(file, location.dataPages(), memory));
                    Vector values =
                            ChunkDecoder.decode(field.physicalColumn(), location, split.rowCount(), pages, memory);
                    if (!IntStream.range(0, split.rowCount()).allMatch(values::isNull)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** A native decompressor would end the process if the mapped {@code file} were truncated. */
    private static MemorySegment copyRange(MemorySegment file, ChunkLocation.ByteRange range, MemoryContext memory) {
        return memory.allocate(range.length()).asSegment().copyFrom(file.asSlice(range.offset(), range.length()));
    }

    private static FileMetaData readFooter(MemorySegment file) throws IOException {
        long offset = findFooterOffset(file);
        byte[] footer = file.asSlice(offset, file.byteSize() - 8 - offset).toArray(JAVA_BYTE);
        return ThriftReader.readStruct(new FileMetaData(), new ByteArrayInputStream(footer), footer.length);
    }

    static List<RowGroup> listRowGroups(FileMetaData footer) {
        return footer.getRow_groups().stream()
                .filter(rowGroup -> rowGroup.getNum_rows() != 0)
                .toList();
    }

    private static ColumnMetaData getChunk(RowGroup rowGroup, Field field) {
        return rowGroup.getColumns().get(field.leafIndex()).getMeta_data();
    }

    static List<SplitLayout> divideRowGroup(RowGroup rowGroup, List<ChunkPages> chunks) throws IOException {
        long rowCount = rowGroup.getNum_rows();
        if (rowCount < 0 || rowCount > Integer.MAX_VALUE) {
            throw new IOException("a row group has the invalid row count " + rowCount);
        }
        // A decoded value takes at least one word, however well it is encoded.
        long minRowSize = (long) Long.BYTES * Math.max(1, chunks.size());
        long rowSize = Math.max(minRowSize, rowGroup.getTotal_byte_size() / rowCount);
        long maxLargeRowCount = Math.min(MAX_LARGE_SPLIT_SIZE / minRowSize, MAX_LARGE_SPLIT_ROW_COUNT);
        long maxRowCount = Math.clamp(MAX_SPLIT_SIZE / rowSize, 1, MAX_SPLIT_ROW_COUNT);
        for (ChunkPages chunk : chunks) {
            maxRowCount = Math.max(maxRowCount, Math.min(chunk.getLargePageRowCount(), maxLargeRowCount));
        }
        long splitCount = Math.ceilDiv(rowCount, maxRowCount);
        List<SplitLayout> splits = new ArrayList<>();
        for (long index = 0; index < splitCount; index++) {
            long firstRow = rowCount * index / splitCount;
            long endRow = rowCount * (index + 1) / splitCount;
            splits.add(new SplitLayout(
                    (int) (endRow - firstRow),
                    chunks.stream()
                            .map(chunk -> chunk.locateRows(firstRow, endRow))
                            .toList()));
        }
        return splits;
    }
}
