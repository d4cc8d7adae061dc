package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.load.SourceStates.State;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.LoadedRequest;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides from a table's load history which files one append loads; see docs/tables.md. Its methods block. Not thread-safe. */
final class AppendPlanner {
    /** A request id of which the table has no rows may be used again this long after its append. */
    private static final Duration REQUEST_ID_RETENTION = Duration.ofDays(7);

    private static final FileStatus UNRECORDED = new FileStatus.Unverified(
            "may have been loaded by an earlier release of stored format 3 or 4, which did not record its source files");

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

    /** Equal for the copies of one file on several workers. */
    private record NamedRows(String name, long rowsHash) {}

    private final Append request;
    private final LoadSource source;
    private final BlobReader blobs;
    private final long nowMillis;
    private @Nullable Manifest plannedTable;
    private Plan plan = REPEATED_REQUEST;

    AppendPlanner(Append request, LoadSource source, BlobReader blobs, long nowMillis) {
        this.request = request;
        this.source = source;
        this.blobs = blobs;
        this.nowMillis = nowMillis;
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
        LoadedFiles history = readHistory(table);
        Map<ListedFile, Long> unchanged = history.findUnchangedFiles(source.listFiles());
        List<DescribedFile> files = source.describeFiles(source.listFiles().stream()
                .filter(file -> !unchanged.containsKey(file))
                .toList());
        Map<DescribedFile, FileStatus> statuses = new LinkedHashMap<>();
        Streams.forEachPair(files.stream(), history.classifyFiles(files).stream(), statuses::put);
        List<NamedRows> allFiles = listDistinctFiles(unchanged, files);
        boolean isRewritten =
                isRewrittenSnapshot(table, allFiles.size() - countFiles(statuses, FileStatus.New.class::isInstance));
        statuses.putAll(history.classifySimilarFiles(Maps.filterValues(statuses, AppendPlanner::isAbsent)));
        if (table.loadHistory().upgrade() != null) {
            // Those formats loaded only plain Parquet files from the machines of the nodes.
            selectFiles(statuses, FileStatus.New.class::isInstance).stream()
                    .filter(file ->
                            file.file().external() == null && file.content().rowCount() > 0)
                    .forEach(file -> statuses.put(file, UNRECORDED));
        }
        if (request.requestId() != null && !request.loadsOnlyNewFiles()) {
            // A new request id states that the append is not a repeat, so it always loads something.
            List<DescribedFile> unloaded = selectFiles(statuses, status -> !(status instanceof FileStatus.Loaded));
            FileSelection selection =
                    FileSelection.of(unloaded.isEmpty() ? source.describeFiles(source.listFiles()) : unloaded);
            return new Plan(
                    selection,
                    allFiles.size() - selection.getFileCount(),
                    selection.getFileCount() - (isRewritten ? 0 : countFiles(statuses, AppendPlanner::isAbsent)),
                    hashArguments(allFiles));
        }
        if (isRewritten) {
            throw createAmbiguityError(
                    "the table has loaded %s before, and its new files may repeat those rows"
                            .formatted(describeSnapshotSource()),
                    "`table sync` follows a source that `table add` or `table replace` has loaded, and a new --request-id without --new-files-only appends the new files anyway");
        }
        FileSelection selection = FileSelection.of(selectCertainFiles(statuses, history));
        return new Plan(selection, allFiles.size() - selection.getFileCount(), 0, hashArguments(allFiles));
    }

    /** Returns the files that are certain to be no repeat, and throws unless all others are loaded or may be skipped. */
    private List<DescribedFile> selectCertainFiles(Map<DescribedFile, FileStatus> statuses, LoadedFiles history) {
        refuseFiles(
                statuses,
                status -> status instanceof FileStatus.Unverified(String reason) ? reason : null,
                "To load such a file, append it by its own path with a new --request-id, or with --replace-where if it corrects rows. Otherwise remove it from the source, because --new-files-only does not skip it");
        if (request.loadsOnlyNewFiles()) {
            return selectFiles(statuses, FileStatus.New.class::isInstance);
        }
        // Beside loaded files, a deleted one is more often a remnant than a reload.
        boolean refusesDeletedFiles = Iterables.any(statuses.values(), FileStatus.Deleted.class::isInstance)
                && (history.hasListedRows()
                        || Iterables.any(
                                selectFiles(statuses, FileStatus.Loaded.class::isInstance),
                                file -> file.content().rowCount() > 0));
        refuseFiles(
                statuses,
                status -> switch (status) {
                    case FileStatus.Ambiguous(String reason) -> reason;
                    case FileStatus.Deleted _
                    when refusesDeletedFiles ->
                        "was loaded before and its rows were deleted, but other files of the source are still loaded";
                    default -> null;
                },
                "A new --request-id loads such files, and --new-files-only skips them. With --replace-where, all files replace the rows that match");
        return selectFiles(statuses, AppendPlanner::isAbsent);
    }

    /** Returns {@code history} after the commit of the last plan. */
    LoadHistory recordAppend(LoadHistory history, boolean hasRows) throws IOException {
        Lineage sources = Lineage.ofRange(0, plan.files().getFileCount()).shift(history.sourceCount());
        LoadedRequest loaded = new LoadedRequest(sources, hasRows, nowMillis, plan.argumentsHash(), describeCommand());
        List<BlobTrie.Item> requests = request.requestId() == null
                ? List.of()
                : List.of(LoadedRequest.INDEX.createItem(LoadedRequest.computeKey(request.requestId()), loaded));
        LoadHistory next = LoadedFiles.recordLoad(history, plan.files(), requests, blobs);
        List<BlobTrie.Item> snapshots = source.findSnapshot()
                .map(snapshot -> LoadedSnapshot.createItems(snapshot, describeSnapshotSource()))
                .orElse(List.of());
        return LoadedFiles.replaceFiles(next, next.files().addItems(snapshots, blobs));
    }

    private LoadedFiles readHistory(Manifest table) {
        return new LoadedFiles(table, source.computeEarlierKeys(), blobs);
    }

    /** An empty table may load any snapshot, unless its deleted rows must stay deleted. */
    private boolean isRewrittenSnapshot(Manifest table, int knownFileCount) throws IOException {
        return source.findSnapshot().isPresent()
                && (table.schema().rowCount() > 0 || request.loadsOnlyNewFiles())
                && LoadedSnapshot.hasOtherFiles(
                        table, source.findSnapshot().get(), describeSnapshotSource(), knownFileCount, blobs);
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
                            ? "an earlier release did not record its files"
                            : "it had other files or another predicate");
        }
        if (state == State.UNCERTAIN && !request.loadsOnlyNewFiles()) {
            throw createReuseError("its repeat %s, because a delete may have removed some or all of its rows since"
                    .formatted(TableAdministration.AMBIGUOUS_APPEND_REASON));
        }
        return true;
    }

    private boolean hasSameArguments(Manifest table, LoadedRequest earlier) throws IOException {
        if (earlier.command() == null) {
            return false;
        }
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
        List<NamedRows> distinctFiles = listDistinctFiles(Map.of(), files);
        // A drained worker's files are missing from a repeat.
        boolean isComplete = request.source().onWorkers()
                || distinctFiles.size() == earlier.sources().streamNumbers().count();
        LoadedFiles history = readHistory(table);
        return command.predicateHash().equals(earlier.command().predicateHash())
                && (history.listRowHashes(files).stream()
                                .map(hashes -> hashArguments(listDistinctFiles(hashes, List.of())))
                                .anyMatch(earlier.argumentsHash()::equals)
                        || (isComplete && history.areAllAmong(files, earlier.sources())));
    }

    /** Throws if {@code findReason} returns one for any file. */
    private void refuseFiles(
            Map<DescribedFile, FileStatus> statuses, Function<FileStatus, @Nullable String> findReason, String advice) {
        List<DescribedFile> files = selectFiles(statuses, status -> findReason.apply(status) != null);
        if (!files.isEmpty()) {
            int fileCount = FileSelection.of(files).getFileCount();
            throw createAmbiguityError(
                    "%s %s%s"
                            .formatted(
                                    files.getFirst().file().path(),
                                    findReason.apply(requireNonNull(statuses.get(files.getFirst()))),
                                    fileCount == 1 ? "" : " (the first of " + fileCount + " ambiguous files)"),
                    advice);
        }
    }

    private ZaffreException createAmbiguityError(String reason, String advice) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                "The append to %s %s: %s. No table was changed. %s"
                        .formatted(request.tableName(), TableAdministration.AMBIGUOUS_APPEND_REASON, reason, advice));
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

    /** Returns whether the table has no row of a file with {@code status}. */
    private static boolean isAbsent(FileStatus status) {
        return status instanceof FileStatus.New || status instanceof FileStatus.Deleted;
    }

    private static int countFiles(Map<DescribedFile, FileStatus> statuses, Predicate<FileStatus> isSelected) {
        return FileSelection.of(selectFiles(statuses, isSelected)).getFileCount();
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
