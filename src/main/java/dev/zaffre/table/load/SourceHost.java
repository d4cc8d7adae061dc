package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.storage.conversion.ConvertedSplit;
import dev.zaffre.storage.conversion.VerifyingSource;
import dev.zaffre.storage.external.FileSummary.StoredColumns;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.metadata.DurationUnits.ColumnUnit;
import dev.zaffre.table.metadata.MergedSchema;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.codec.Ignorable;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the source files on this node's machine to the workers of a load. A source stays open until its coordinator closes
 * it or disconnects, and every range is verified against the checksums that the file had when it was opened. Thread-safe.
 */
public final class SourceHost {
    public static final RequestType<OpenRequest, SourceSummary> OPEN_SOURCE =
            new RequestType<>("source.open", OpenRequest.class, SourceSummary.class);
    static final RequestType<ColumnRequest, ColumnSummary> DESCRIBE_COLUMN =
            new RequestType<>("source.describe_column", ColumnRequest.class, ColumnSummary.class);
    static final RequestType<ConversionRequest, ConversionResult> VERIFY_CONVERSION =
            new RequestType<>("source.verify_conversion", ConversionRequest.class, ConversionResult.class);
    static final RequestType<IndexRequest, FileIndex> READ_INDEX =
            new RequestType<>("source.read_index", IndexRequest.class, FileIndex.class);

    /** The payload of the response has the bytes. */
    static final RequestType<RangeRequest, Empty> READ_RANGE =
            new RequestType<>("source.read_range", RangeRequest.class, Empty.class);

    static final MessageType<SourceId> CLOSE_SOURCE = new MessageType<>("source.close", SourceId.class);

    public record SourceId(long value) {}

    /**
     * See {@link SourceTable#open(String, List, List)}.
     *
     * @param listsSchemas always true; a host of cluster version 11 reads it
     */
    public record OpenRequest(
            SourceId sourceId,
            String tableName,
            List<SourceLocation> files,
            List<Column> knownColumns,
            @Ignorable boolean listsSchemas) {}

    /**
     * The columns of a source's files, and the rows of the splits of each.
     *
     * @param columnNames unused and empty, like {@code columns}
     * @param schemas see {@link SourceTable#listDistinctSchemas}
     */
    public record SourceSummary(
            List<String> columnNames,
            List<Column> columns,
            List<ColumnUnit> durationUnits,
            List<List<Integer>> splitRowCounts,
            List<StoredColumns> schemas) {}

    /** Names the column of the files that have it with {@code type}; that is absent for an unsupported type. */
    record ColumnRequest(
            SourceId sourceId, String columnName, @Nullable Type type) {}

    /** The bounds of a column over those files, and the name of one that has values in it. */
    record ColumnSummary(String fileName, ChunkStatistics statistics) {}

    /** Asks whether every value of the files with {@code column} is also one of {@code targetType}. */
    record ConversionRequest(SourceId sourceId, Column column, Type targetType) {}

    record ConversionResult(boolean isExact) {}

    record FileKey(SourceId sourceId, int fileIndex) {}

    record IndexRequest(FileKey file, int firstSplitIndex, int splitCount) {}

    record RangeRequest(FileKey file, long offset, int length) {}

    private record OpenSource(SourceTable table, Runnable closeListener) {}

    private final Map<SourceId, OpenSource> sources = new ConcurrentHashMap<>();

    private SourceHost() {}

    public static void registerHandlers(Transport transport, Executor executor) {
        SourceHost host = new SourceHost();
        BlockingHandlers handlers = new BlockingHandlers(transport, executor);
        handlers.register(OPEN_SOURCE, host::openSource);
        handlers.register(DESCRIBE_COLUMN, (_, request) -> host.describeColumn(request));
        handlers.register(VERIFY_CONVERSION, (_, request) -> host.verifyConversion(request));
        handlers.register(READ_INDEX, (_, request) -> host.readIndex(request));
        transport.registerHandler(
                READ_RANGE, (_, request, _) -> CompletableFuture.supplyAsync(() -> host.readRange(request), executor));
        transport.registerHandler(CLOSE_SOURCE, (connection, sourceId, _) -> host.closeSource(connection, sourceId));
    }

    private SourceSummary openSource(Connection coordinator, OpenRequest request) {
        SourceTable table = SourceTable.open(request.tableName(), request.files(), request.knownColumns());
        SourceId sourceId = request.sourceId();
        OpenSource source = new OpenSource(table, () -> sources.remove(sourceId));
        sources.put(sourceId, source);
        coordinator.addCloseListener(source.closeListener());
        return new SourceSummary(
                List.of(),
                List.of(),
                table.getDurationUnits(),
                table.getFiles().stream()
                        .map(SourceFile::index)
                        .map(index -> IntStream.range(0, index.getSplitCount())
                                .mapToObj(index::getRowCount)
                                .toList())
                        .toList(),
                table.listDistinctSchemas().stream()
                        .map(types -> new StoredColumns(
                                List.copyOf(types.keySet()), MergedSchema.listColumns(types), Map.of()))
                        .toList());
    }

    private void closeSource(Connection coordinator, SourceId sourceId) {
        OpenSource source = sources.remove(sourceId);
        if (source != null) {
            coordinator.removeCloseListener(source.closeListener());
        }
    }

    private ColumnSummary describeColumn(ColumnRequest request) {
        SourceTable table = getTable(request.sourceId());
        String name = request.columnName();
        Type type = request.type();
        List<SourceFile> files = table.selectFiles(name, type);
        if (type == null) {
            return new ColumnSummary(files.getFirst().file().name(), ChunkStatistics.UNKNOWN);
        }
        List<ChunkStatistics> statistics = files.parallelStream()
                .map(file -> file.computeStatistics(new Column(name, type)))
                .toList();
        SourceFile file = files.get(Math.max(0, Iterables.indexOf(statistics, ChunkStatistics::mayHaveValues)));
        return new ColumnSummary(file.file().name(), StatisticsUnion.compute(type, statistics));
    }

    private ConversionResult verifyConversion(ConversionRequest request) {
        Column column = request.column();
        Column target = new Column(column.name(), request.targetType());
        return new ConversionResult(
                getTable(request.sourceId()).selectFiles(column.name(), column.type()).parallelStream()
                        .allMatch(file -> ConvertedSplit.isExact(() -> file.verifyConversion(target))));
    }

    /** The index omits the block checksums of the whole file, because this node verifies the ranges. */
    private FileIndex readIndex(IndexRequest request) {
        FileIndex index = getFile(request.file()).index();
        ParquetLayout layout = requireNonNull(index.layout());
        return new FileIndex(
                new DataFile(index.file().id(), index.file().name(), 0, new int[0]),
                new ParquetLayout(
                        layout.columns(),
                        layout.splits()
                                .subList(request.firstSplitIndex(), request.firstSplitIndex() + request.splitCount())),
                null,
                null);
    }

    private Response<Empty> readRange(RangeRequest request) {
        SourceFile file = getFile(request.file());
        ByteBuf bytes = Payloads.allocate(request.length());
        try {
            return ByteSource.readFile(file.path(), source -> {
                new VerifyingSource(file.file(), source)
                        .readFully(request.offset(), Buffer.wrap(bytes.nioBuffer(0, request.length())));
                return new Response<>(
                        Empty.INSTANCE, bytes.writerIndex(request.length()).retain());
            });
        } catch (IOException e) {
            throw DataFile.createReadError(file.file().name(), e);
        } finally {
            bytes.release();
        }
    }

    private SourceFile getFile(FileKey key) {
        return getTable(key.sourceId()).getFiles().get(key.fileIndex());
    }

    private SourceTable getTable(SourceId sourceId) {
        OpenSource source = sources.get(sourceId);
        if (source == null) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "A node with source files has lost the coordinator of their load; no table was changed");
        }
        return source.table();
    }
}
