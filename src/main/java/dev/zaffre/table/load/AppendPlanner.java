package dev.zaffre.table.load;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.load.SourceStates.State;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.migration.EarlierLoads;
import dev.zaffre.table.migration.RowSearch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides from a table's load history which files one append loads; see docs/tables.md. Its methods block. Not thread-safe. */
final class AppendPlanner {
    /** A request id of which the table has no rows may be used again this long after its append. */
    private static final Duration REQUEST_ID_RETENTION = Duration.ofDays(7);

    private static final HistoryIndex<AppendedSnapshot> SNAPSHOTS =
            new HistoryIndex<>("snapshot", AppendedSnapshot.class);

    private static final Plan REPEATED_REQUEST = new Plan(FileSelection.of(List.of()), 0, 0, "");

    /**
     * The decision for one table version. Without {@code files}, the append changes nothing.
     *
     * @param reloadedFileCount those of {@code files} of which the table has, or may have, rows already
     * @param argumentsHash see {@link LoadedRequest}
     */
    record Plan(FileSelection files, int skippedFileCount, int reloadedFileCount, String argumentsHash) {
        boolean isRepeat() {
            return files.getFileCount() == 0;
        }
    }

    /** The number of data files that an Iceberg or Delta table had when it was appended. */
    private record AppendedSnapshot(int fileCount) {}

    /** Equal for the copies of one file on several workers. */
    private record NamedRows(String name, long rowsHash) {}

    private final Append request;
    private final LoadSource source;
    private final BlobReader blobs;
    private final long nowMillis;
    private final EarlierLoads earlierLoads;
    private @Nullable Manifest plannedTable;
    private Plan plan = REPEATED_REQUEST;

    AppendPlanner(Append request, LoadSource source, BlobReader blobs, RowSearch rowSearch, long nowMillis) {
        this.request = request;
        this.source = source;
        this.blobs = blobs;
        this.nowMillis = nowMillis;
        earlierLoads = new EarlierLoads(request, source, blobs, rowSearch);
    }

    /** Throws INVALID_REQUEST if a file is ambiguous, or if the request id was used for another append. */
    @SuppressWarnings("ReferenceEquality") // Comparing two manifests would cost more than planning again.
    Plan planAppend(Manifest table) throws IOException {
        if (table != plannedTable) {
            plan = createPlan(table);
            plannedTable = table;
        }
        return plan;
    }

    private Plan createPlan(Manifest table) throws IOException {
        if (request.requestId() != null && isRepeatedRequest(table, request.requestId())) {
            return REPEATED_REQUEST;
        }
        if (request.predicate() != null) {
            List<DescribedFile> files = source.describeFiles(source.listFiles());
            return new Plan(FileSelection.of(files), 0, 0, hashArguments(listDistinctFiles(Map.of(), files)));
        }
        LoadedFiles history = new LoadedFiles(table, blobs);
        Map<ListedFile, Long> unchanged = history.findUnchangedFiles(source.listFiles());
        List<DescribedFile> files = source.describeFiles(source.listFiles().stream()
                .filter(file -> !unchanged.containsKey(file))
                .toList());
        Map<DescribedFile, FileStatus> statuses = new LinkedHashMap<>();
        Streams.forEachPair(files.stream(), history.classifyFiles(files).stream(), statuses::put);
        // Earlier releases loaded only plain Parquet files from the machines of the nodes.
        if (Iterables.all(files, file -> file.file().external() == null)) {
            statuses.putAll(earlierLoads.classifyFiles(table, selectFiles(statuses, FileStatus.New.class::isInstance)));
        }
        FileSelection newFiles = FileSelection.of(selectFiles(statuses, FileStatus.New.class::isInstance));
        List<NamedRows> allFiles = listDistinctFiles(unchanged, files);
        if (request.requestId() == null && source.findSnapshot().isPresent()) {
            refuseRewrittenSnapshot(table, allFiles.size() - newFiles.getFileCount());
        }
        FileSelection selection = newFiles;
        if (!request.loadsOnlyNewFiles() && request.requestId() == null) {
            refuseAmbiguousFiles(statuses);
        } else if (!request.loadsOnlyNewFiles()) {
            // A new request id states that the append is not a repeat, so it always loads something.
            List<DescribedFile> unloaded = selectFiles(statuses, status -> !(status instanceof FileStatus.Loaded));
            selection = FileSelection.of(unloaded.isEmpty() ? source.describeFiles(source.listFiles()) : unloaded);
        }
        return new Plan(
                selection,
                allFiles.size() - selection.getFileCount(),
                selection.getFileCount() - newFiles.getFileCount(),
                hashArguments(allFiles));
    }

    /** Returns {@code history} after the commit of the last plan. */
    LoadHistory recordAppend(LoadHistory history, boolean hasRows) throws IOException {
        Lineage sources = Lineage.ofRange(0, plan.files().getFileCount()).shift(history.sourceCount());
        LoadedRequest loaded = new LoadedRequest(sources, hasRows, nowMillis, plan.argumentsHash(), describeCommand());
        List<BlobTrie.Item> requests = request.requestId() == null
                ? List.of()
                : List.of(LoadedRequest.INDEX.createItem(LoadedRequest.computeKey(request.requestId()), loaded));
        LoadHistory next = LoadedFiles.recordLoad(history, plan.files(), requests, blobs);
        return source.findSnapshot().isEmpty()
                ? next
                : LoadedFiles.replaceFiles(
                        next,
                        next.files()
                                .addItems(
                                        List.of(SNAPSHOTS.createItem(
                                                describeSnapshotSource(),
                                                new AppendedSnapshot(
                                                        source.listFiles().size()))),
                                        blobs));
    }

    /** A compaction or a delete in an Iceberg or Delta table gives new files with rows that were loaded before. */
    private void refuseRewrittenSnapshot(Manifest table, int knownFileCount) throws IOException {
        String name = describeSnapshotSource();
        if (SyncState.readState(table, blobs)
                        .filter(sync -> sync.describeSource().equals(name))
                        .isPresent()
                || SNAPSHOTS.findValues(table.loadHistory().files(), List.of(name), blobs).values().stream()
                        .anyMatch(snapshot -> snapshot.fileCount() > knownFileCount)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The append to %s %s: the table has loaded %s before, and its new files may repeat those rows. No table was changed. `table sync` follows a source that `table add` or `table replace` has loaded"
                            .formatted(request.tableName(), TableAdministration.AMBIGUOUS_APPEND_REASON, name));
        }
    }

    private String describeSnapshotSource() {
        return requireNonNullElse(
                request.source().options().icebergTable(), request.source().directory());
    }

    private boolean isRepeatedRequest(Manifest table, String requestId) throws IOException {
        LoadedRequest earlier = LoadedRequest.INDEX
                .findValues(table.loadHistory().requests(), List.of(LoadedRequest.computeKey(requestId)), blobs)
                .values()
                .stream()
                .max(Comparator.comparingLong(LoadedRequest::epochMillis))
                .orElse(null);
        if (earlier == null) {
            return false;
        }
        State state = earlier.hasRows() ? new SourceStates(table).getState(earlier.sources()) : State.INTACT;
        boolean isDeleted = state == State.DELETED;
        if ((isDeleted || !earlier.hasRows()) && nowMillis - earlier.epochMillis() > REQUEST_ID_RETENTION.toMillis()) {
            return false;
        }
        if (isDeleted) {
            throw createReuseError(TableAdministration.DELETED_APPEND_REASON);
        }
        if (!hasSameArguments(table, earlier)) {
            throw createReuseError(
                    earlier.command() == null
                            ? "an earlier release did not record it with these files and this predicate"
                            : "it had other files or another predicate");
        }
        if (state == State.UNCERTAIN && !request.loadsOnlyNewFiles()) {
            throw createReuseError("its repeat %s, because a delete may have removed some or all of its rows since"
                    .formatted(TableAdministration.AMBIGUOUS_APPEND_REASON));
        }
        return true;
    }

    private boolean hasSameArguments(Manifest table, LoadedRequest earlier) throws IOException {
        LoadedRequest.Command command = describeCommand();
        List<DescribedFile> files;
        try {
            files = source.describeFiles(source.listFiles());
        } catch (ZaffreException e) {
            // A job may have removed its files before it repeats the command.
            if (SourceDirectory.isAbsentSourceError(e)) {
                return command.equals(earlier.command());
            }
            throw e;
        }
        if (earlier.command() == null) {
            return earlierLoads.hasContentId(table, files, earlier.argumentsHash());
        }
        List<NamedRows> distinctFiles = listDistinctFiles(Map.of(), files);
        // A drained worker's files are missing from a repeat.
        boolean isComplete = request.source().onWorkers()
                || distinctFiles.size() == earlier.sources().streamNumbers().count();
        return command.predicateHash().equals(earlier.command().predicateHash())
                && (hashArguments(distinctFiles).equals(earlier.argumentsHash())
                        || (isComplete && new LoadedFiles(table, blobs).areAllAmong(files, earlier.sources())));
    }

    private void refuseAmbiguousFiles(Map<DescribedFile, FileStatus> statuses) {
        List<DescribedFile> files = selectFiles(statuses, FileStatus.Ambiguous.class::isInstance);
        if (!files.isEmpty() && statuses.get(files.getFirst()) instanceof FileStatus.Ambiguous(String reason)) {
            int fileCount = FileSelection.of(files).getFileCount();
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The append to %s %s: %s %s%s. No table was changed. A new --request-id loads such files, and --new-files-only skips them"
                            .formatted(
                                    request.tableName(),
                                    TableAdministration.AMBIGUOUS_APPEND_REASON,
                                    files.getFirst().file().path(),
                                    reason,
                                    fileCount == 1 ? "" : " (the first of " + fileCount + " ambiguous files)"));
        }
    }

    private ZaffreException createReuseError(String reason) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                "The request '%s' was already appended to %s, and %s; no table was changed. A new append needs a new --request-id"
                        .formatted(request.requestId(), request.tableName(), reason));
    }

    private LoadedRequest.Command describeCommand() {
        return new LoadedRequest.Command(
                request.source().directory(), ContentHash.compute(requireNonNullElse(request.predicate(), "")));
    }

    private static List<DescribedFile> selectFiles(
            Map<DescribedFile, FileStatus> statuses, Predicate<FileStatus> isSelected) {
        return statuses.entrySet().stream()
                .filter(file -> isSelected.test(file.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<NamedRows> listDistinctFiles(
            Map<ListedFile, Long> unchanged, Collection<DescribedFile> others) {
        Map<ListedFile, Long> hashes = new HashMap<>(unchanged);
        others.forEach(file -> hashes.put(file.file(), file.hashRows()));
        return hashes.entrySet().stream()
                .map(file -> new NamedRows(file.getKey().name(), file.getValue()))
                .distinct()
                .toList();
    }

    private static String hashArguments(List<NamedRows> files) {
        return ContentHash.compute(
                files.stream().map(NamedRows::rowsHash).sorted().toList().toString());
    }
}
