package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.external.CopyFile;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.external.FileSummary;
import dev.zaffre.storage.lakehouse.Lakehouses;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.load.DescribedFile.Content;
import dev.zaffre.table.load.SourceScanner.Contents;
import dev.zaffre.table.load.SourceScanner.FileList;
import dev.zaffre.table.load.SourceScanner.ListRequest;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartitionPaths;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The source of one command: in S3, on the coordinator's machine or on those of the workers. It lists the files once, and reads each
 * at most once. Its methods block. Not thread-safe.
 */
public final class LoadSource {
    /** Bounds the size of a worker's response, which has the column names of each file. */
    private static final int BATCH_FILE_COUNT = 128;

    private final Map<ListedFile, DescribedFile> descriptions = new HashMap<>();
    private final Interner<List<String>> columnNameLists = Interners.newStrongInterner();
    private final WorkerCalls workerCalls;
    private final Source source;
    private final CatalogState state;
    private final Supplier<List<ListedFile>> listing;
    private final ExternalFiles externalFiles;
    private final Supplier<Optional<SourceSnapshot>> snapshot;
    private List<Column> boundedColumns = List.of();
    private boolean isCopy;

    /**
     * Reads nothing yet.
     *
     * @param partitionColumns see {@link PartitionPaths}
     * @param tableColumnNames see {@link FileFormat.Csv}
     */
    LoadSource(
            LoadServices services,
            CatalogState state,
            String tableName,
            Source source,
            List<String> partitionColumns,
            List<String> tableColumnNames) {
        workerCalls = services.workerCalls();
        externalFiles = services.externalFiles();
        this.source = source;
        this.state = state;
        snapshot = Suppliers.memoize(this::fetchSnapshot);
        listing = Suppliers.memoize(() -> fetchListing(
                new ObjectListing(externalFiles, tableName, source.options(), tableColumnNames), partitionColumns));
    }

    /** Returns the current version of the source, if it is an Iceberg or Delta table. */
    Optional<SourceSnapshot> findSnapshot() {
        return snapshot.get();
    }

    /** Makes the summaries of the files of a snapshot have the bounds of {@code columns}. */
    void setBoundedColumns(List<Column> columns) {
        boundedColumns = columns;
    }

    /** Makes a local Parquet file convert like an object, in a session's zone. No history records a COPY, so nothing is hashed. */
    void prepareCopy() {
        isCopy = true;
    }

    /** Returns the files in table order. Several workers may have a copy of one file. */
    public List<ListedFile> listFiles() {
        return listing.get();
    }

    /** Returns the result of {@link SnapshotKeys#listEarlierKeys} for each of {@link #listFiles}; nothing unless the source is a snapshot. */
    Map<ListedFile, String> computeEarlierKeys() {
        Map<ListedFile, String> keys = new HashMap<>();
        findSnapshot()
                .ifPresent(current -> Streams.forEachPair(
                        listFiles().stream(), SnapshotKeys.listEarlierKeys(current).stream(), keys::put));
        return keys;
    }

    /** Returns those {@code files} of a snapshot that have only NULLs in {@code columns}. */
    Set<ListedFile> selectFilesWithoutValues(List<ListedFile> files, List<Column> columns) {
        return columns.isEmpty()
                ? Set.copyOf(files)
                : Maps.filterValues(
                                summarizeFiles(files, columns),
                                summary -> summary.bounds().stream().noneMatch(ChunkStatistics::mayHaveValues))
                        .keySet();
    }

    List<DescribedFile> describeFiles(List<ListedFile> files) {
        List<ListedFile> unread =
                files.stream().filter(file -> !descriptions.containsKey(file)).toList();
        Map<ListedFile, Content> contents = Iterables.all(unread, file -> file.external() == null)
                ? mapFiles(
                        unread,
                        SourceScanner.DESCRIBE_FILES,
                        FileList::new,
                        SourceScanner::describeFiles,
                        this::internColumnNames)
                : Maps.transformEntries(summarizeFiles(unread, boundedColumns), LoadSource::createContent);
        contents.forEach((file, content) -> descriptions.put(file, new DescribedFile(file, content)));
        return files.stream()
                .map(file -> requireNonNull(descriptions.get(file)))
                .toList();
    }

    /** Calls {@code writer}, and again if a worker is lost whose files other workers have too. */
    Manifest writeFiles(SourceWriter writer, ImportTarget target, FileSelection files, @Nullable String predicate)
            throws IOException {
        Set<String> lostIds = new HashSet<>();
        while (true) {
            List<SourceLocation> locations = files.listLocations(lostIds);
            try {
                return writer.writeFiles(target.withSource(source.options(), listFields()), locations, predicate);
            } catch (ZaffreException e) {
                Set<String> absentIds = locations.stream()
                        .map(SourceLocation::workerId)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toCollection(HashSet::new));
                workerCalls
                        .listEligibleWorkers(state.drainedWorkerIds())
                        .forEach(worker -> absentIds.remove(worker.id()));
                if (!lostIds.addAll(absentIds) || files.listLocations(lostIds).size() < files.getFileCount()) {
                    throw e;
                }
            }
        }
    }

    /**
     * Computes a result for each of {@code files} on the node that has it.
     *
     * @param handleRequest what a worker does for a request of {@code type}
     * @param getResults returns one result for each file of the request
     */
    private <H, R, T> Map<ListedFile, T> mapFiles(
            List<ListedFile> files,
            RequestType<H, R> type,
            Function<List<ListedFile>, H> createRequest,
            Function<H, R> handleRequest,
            Function<R, List<T>> getResults) {
        Map<ListedFile, T> results = new HashMap<>();
        Map<String, List<List<ListedFile>>> batchesByWorkerId = files.stream()
                .collect(Collectors.groupingBy(
                        file -> String.valueOf(file.workerId()),
                        HashMap::new,
                        Collectors.collectingAndThen(
                                Collectors.toList(), list -> Lists.partition(list, BATCH_FILE_COUNT))));
        int roundCount =
                batchesByWorkerId.values().stream().mapToInt(List::size).max().orElse(0);
        for (int round = 0; round < roundCount; round++) {
            int batchIndex = round;
            batchesByWorkerId.values().removeIf(batches -> batches.size() <= batchIndex);
            List<List<ListedFile>> batches;
            List<R> responses;
            if (source.onWorkers()) {
                List<Worker> workers = requireWorkers(batchesByWorkerId.keySet()).stream()
                        .filter(worker -> batchesByWorkerId.containsKey(worker.id()))
                        .toList();
                Function<Worker, List<ListedFile>> getBatch = worker ->
                        requireNonNull(batchesByWorkerId.get(worker.id())).get(batchIndex);
                batches = workers.stream().map(getBatch).toList();
                responses = workerCalls.callWorkers(workers, type, getBatch.andThen(createRequest));
            } else {
                batches = List.of(Lists.partition(files, BATCH_FILE_COUNT).get(batchIndex));
                responses = List.of(handleRequest.apply(createRequest.apply(batches.getFirst())));
            }
            Streams.forEachPair(
                    batches.stream().flatMap(List::stream),
                    responses.stream().map(getResults).flatMap(List::stream),
                    results::put);
        }
        return results;
    }

    /** The node that has a CSV file reads it. Any worker can read all other external files. */
    private Map<ListedFile, FileSummary> summarizeFiles(List<ListedFile> files, List<Column> columnsToBound) {
        Function<List<ListedFile>, List<ExternalFile>> listExternal = list ->
                list.stream().map(file -> requireNonNull(file.external())).toList();
        if (!Locations.isUrl(source.directory()) && findSnapshot().isEmpty()) {
            return mapFiles(
                    files,
                    ExternalFiles.DESCRIBE_FILES,
                    batch -> new ExternalFiles.DescribeRequest(listExternal.apply(batch), List.of(), !isCopy),
                    externalFiles::describeFiles,
                    ExternalFiles.Summaries::files);
        }
        Map<ListedFile, FileSummary> summaries = new HashMap<>();
        Streams.forEachPair(
                files.stream(),
                new FileDescriber(workerCalls, state.drainedWorkerIds(), !isCopy)
                        .describeFiles(listExternal.apply(files), columnsToBound).stream(),
                summaries::put);
        return summaries;
    }

    private static Content createContent(ListedFile file, FileSummary summary) {
        return requireNonNull(file.external()).format() instanceof FileFormat.TableFile table
                ? new Content(
                        summary.object().size(),
                        requireNonNull(file.statusHash()),
                        summary.countRows(),
                        Lists.transform(table.fields(), TableField::name),
                        summary,
                        null)
                : new Content(
                        summary.object().size(),
                        summary.contentHash(),
                        summary.countRows(),
                        summary.schema().names(),
                        summary,
                        summary.byteHash());
    }

    private @Nullable List<TableField> listFields() {
        FileFormat.Copy copy = source.options().findCopyFormat();
        List<Column> copyColumns =
                copy != null ? CopyFile.listColumns(copy) : source.options().copyColumns();
        return copyColumns != null
                ? Lists.transform(copyColumns, TableField::ofColumn)
                : findSnapshot().map(SourceSnapshot::fields).orElse(null);
    }

    private Optional<SourceSnapshot> fetchSnapshot() {
        String icebergTable = source.options().icebergTable();
        if (source.onWorkers() && (icebergTable != null || Locations.isUrl(source.directory()))) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "--on-workers needs a directory. All workers read a URL or an --iceberg-table anyway");
        }
        if (source.onWorkers() || source.options().copyColumns() != null) {
            return Optional.empty();
        }
        if (icebergTable == null
                && !Locations.isUrl(source.directory())
                && !SourceDirectory.mayBeTableFormat(Path.of(source.directory()))) {
            return Optional.empty();
        }
        Lakehouses lakehouses = new Lakehouses(externalFiles.getStore());
        return icebergTable != null
                ? Optional.of(lakehouses.readCatalogTable(icebergTable))
                : lakehouses.findSnapshot(Locations.parseLocation(source.directory()));
    }

    private List<ListedFile> fetchListing(ObjectListing objects, List<String> partitionColumns) {
        if (findSnapshot().isPresent()) {
            return objects.listSnapshotFiles(findSnapshot().get());
        }
        return Locations.isUrl(source.directory())
                ? objects.listObjects(Locations.parseLocation(source.directory()), partitionColumns)
                : objects.addFormats(listLocalFiles(objects.tableName(), partitionColumns), isCopy);
    }

    private List<ListedFile> listLocalFiles(String tableName, List<String> partitionColumns) {
        if (!source.onWorkers()) {
            ListRequest request = new ListRequest(null, tableName, source.directory(), partitionColumns);
            return SourceScanner.listFiles(request, Path.of(""), Instant.now()).files();
        }
        // Even if all other workers have the same files, an absent one may have more.
        List<FileList> lists = workerCalls.repeatAfterWorkerLoss(
                state.drainedWorkerIds(),
                _ -> workerCalls.callWorkers(
                        requireWorkers(Set.copyOf(state.workerIds())),
                        SourceScanner.LIST_FILES,
                        worker -> new ListRequest(worker.id(), tableName, source.directory(), partitionColumns)));
        return lists.stream().flatMap(list -> list.files().stream()).toList();
    }

    /** Returns all eligible workers, and throws DATA_UNAVAILABLE unless they include {@code requiredIds}. */
    private List<Worker> requireWorkers(Set<String> requiredIds) {
        List<Worker> workers = workerCalls.listEligibleWorkers(state.drainedWorkerIds());
        Set<String> absentIds = new TreeSet<>(requiredIds);
        WorkerCalls.getIds(workers).forEach(absentIds::remove);
        if (!absentIds.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The table would lack the files on the absent workers " + absentIds
                            + ". Start or drain them first");
        }
        return workers;
    }

    private List<Content> internColumnNames(Contents response) {
        return response.contents().stream()
                .map(content -> new Content(
                        content.size(),
                        content.hash(),
                        content.rowCount(),
                        columnNameLists.intern(content.columnNames()),
                        null,
                        content.byteHash()))
                .toList();
    }
}
