package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.conversion.ConvertedSplit;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.codec.Ignorable;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Describes and reads the {@link ExternalFile}s of loads on one node, whatever their format and store. Its methods block. Thread-safe. */
public final class ExternalFiles implements AutoCloseable {
    public static final RequestType<DescribeRequest, Summaries> DESCRIBE_FILES =
            new RequestType<>("external.describe_files", DescribeRequest.class, Summaries.class);

    /** The exports for which the heap of a worker has space, with one task on each core. */
    public static final int CONCURRENT_EXPORT_COUNT = 3;

    /** Describing a Parquet file mostly waits for the store. */
    private static final int CONCURRENT_FOOTER_COUNT = 16;

    /**
     * Each summary has the bounds of {@code boundedColumns}, which are computed from the rows.
     *
     * @param hashesBytes whether to read whole Parquet objects for {@link FileSummary#byteHash}
     */
    public record DescribeRequest(
            List<ExternalFile> files,
            List<Column> boundedColumns,
            @Ignorable boolean hashesBytes) {}

    /** One summary for each file of the request. */
    public record Summaries(List<FileSummary> files) {}

    /** The row that one task of an export emits. */
    public record ExportedFiles(List<ExportFile.Result> files) {}

    private final ObjectStores store;
    private final Semaphore exportPermits;
    private final Transport transport;
    private final Path scratchDirectory;
    private final DeleteFiles deleteFiles;
    private final int cpuCount;

    /** Registers handlers, so {@code transport} is not started yet. */
    public ExternalFiles(Configuration configuration, Path nodeDirectory, BlockingHandlers handlers) {
        store = new ObjectStores(configuration);
        transport = handlers.transport();
        scratchDirectory = nodeDirectory.resolve("spill");
        deleteFiles = new DeleteFiles(scratchDirectory);
        cpuCount = configuration.get(NodeSettings.CPU_COUNT);
        exportPermits = new Semaphore(CONCURRENT_EXPORT_COUNT * (cpuCount + 1));
        handlers.register(DESCRIBE_FILES, (_, request) -> describeFiles(request));
        NodeRanges.registerHandler(transport, handlers.executor(), store);
    }

    public ObjectStores getStore() {
        return store;
    }

    public NodeAddress getAddress() {
        return transport.getAddress();
    }

    public Summaries describeFiles(DescribeRequest request) {
        boolean decodesOnlyFooters = request.boundedColumns().isEmpty()
                && request.files().stream().allMatch(file -> file.format() instanceof FileFormat.Parquet);
        return new Summaries(BlockingTasks.mapConcurrently(
                request.files(),
                decodesOnlyFooters ? CONCURRENT_FOOTER_COUNT : Math.min(CONCURRENT_FOOTER_COUNT, cpuCount + 1),
                file -> describeFile(
                        file, request, Math.max(1, cpuCount / request.files().size()))));
    }

    /** Opens {@code columns} of a slice that has a {@link ExternalSlice#file}. */
    public SplitStream openSlice(ExternalSlice slice, List<Column> columns) {
        ExternalFile file = requireNonNull(slice.file());
        RangeReader reader = createReader(file.host());
        SplitStream splits = readFile(file.object(), () -> switch (file.format()) {
            case FileFormat.CsvRange range -> new CsvSplits(file, range, columns, reader);
            case FileFormat.Copy copy ->
                ConvertedSplit.convertSplits(
                        new CopyFile(file.object(), copy, reader),
                        columns,
                        _ -> true,
                        ConvertedSplit.Origin.of(file, /* refusesCodes= */ false),
                        0);
            default ->
                new ParquetReader(file, deleteFiles, reader, scratchDirectory)
                        .openRowGroups(slice.firstSplitIndex(), slice.splitCount(), columns);
        });
        return new SplitStream() {
            @Override
            public @Nullable SourceSplit readNextSplit(MemoryContext memory) {
                return readFile(file.object(), () -> Optional.ofNullable(splits.readNextSplit(memory)))
                        .orElse(null);
            }

            @Override
            public void close() {
                splits.close();
            }
        };
    }

    /** A row group takes at most 1/16 of the heap for each core, and a task has up to two. */
    public OperatorFactory createExportFactory(PlanNode.Export export) {
        return context -> new ExportOperator(
                name -> new ExportFile(store, export.spec(), name, 2 * (cpuCount + 1)), exportPermits, context);
    }

    @Override
    public void close() {
        store.close();
    }

    private FileSummary describeFile(ExternalFile listed, DescribeRequest request, int threadCount) {
        return readFile(listed.object(), () -> {
            ExternalFile file = listed.object().size() == ExternalFile.UNKNOWN_SIZE
                    ? new ExternalFile(
                            store.getObject(listed.object().location()), listed.name(), listed.format(), null)
                    : listed;
            RangeReader reader = createReader(file.host());
            if (file.format() instanceof FileFormat.Csv csv) {
                return new CsvProfiler(file.object(), csv, reader).describeFile(threadCount);
            }
            if (file.format() instanceof FileFormat.Copy copy) {
                return CopyFile.describeFile(file.object(), copy, reader);
            }
            FileSummary summary;
            try (ParquetReader parquet = new ParquetReader(file, deleteFiles, reader, scratchDirectory)) {
                summary = parquet.describeFile(request.boundedColumns());
            }
            if (!request.hashesBytes() || !(file.format() instanceof FileFormat.Parquet)) {
                return summary;
            }
            try (InputStream content =
                    reader.openRange(file.object(), 0, file.object().size())) {
                return summary.withByteHash(DataFile.hashBytes(content));
            }
        });
    }

    private RangeReader createReader(@Nullable NodeAddress host) {
        return (object, offset, length) ->
                host == null || Locations.isS3(object.location()) || host.equals(getAddress())
                        ? store.openRange(object, offset, length)
                        : new NodeRanges(transport, host).openRange(object, offset, length);
    }

    /** Any failure of {@code step} becomes a ZaffreException that names {@code object}. */
    private static <T> T readFile(StoredObject object, Callable<T> step) {
        try {
            return step.call();
        } catch (Exception e) {
            if (e instanceof ZaffreException named && named.getMessage().contains(object.location())) {
                throw named;
            }
            throw DataFile.createReadError(
                    object.location(), e instanceof UncheckedIOException io ? requireNonNull(io.getCause()) : e);
        }
    }
}
