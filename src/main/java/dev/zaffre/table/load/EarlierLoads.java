package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.load.SourceInspection.Inspected;
import dev.zaffre.table.load.SourceStates.State;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.LoadHistory.Upgrade;
import dev.zaffre.table.metadata.LoadHistoryMigration;
import dev.zaffre.table.metadata.LoadHistoryMigration.TaggedAppend;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the files of one append that a table may have loaded in stored format 3 or 4, from what {@link LoadHistoryMigration} has
 * kept. Only an exact repeat of an append of release 64e145e1 can be proven; any other match is ambiguous. Not thread-safe.
 */
public final class EarlierLoads {
    private static final FileStatus AMBIGUOUS = new FileStatus.Ambiguous(
            "may have been loaded by an earlier release, which did not record its source files");

    private static final FileStatus UNVERIFIED = new FileStatus.Unverified(
            "resembles the rows that an earlier release loaded, but the table has none of its sampled rows, so it was deleted or never loaded");

    private static final FileStatus PARTLY_STORED = new FileStatus.Unverified(
            "has a few rows that an earlier release loaded, so it is either a copy of a file whose other rows were deleted, or new");

    private static final FileStatus MATCHED_BY_WILDCARD = new FileStatus.Unverified(
            "resembles the rows that an earlier release loaded, but matches them only if its NULLs and long strings are ignored");

    private final Map<ListedFile, Inspected> fileIds = new HashMap<>();
    private final Map<ListedFile, Inspected> fileBounds = new HashMap<>();

    /** The rows of an earlier release can only become fewer, so one search is enough. */
    private final Map<ListedFile, FileStatus> searchResults = new HashMap<>();

    private final RowSearch rowSearch;
    private final Append request;
    private final LoadSource source;
    private final BlobReader blobs;

    public EarlierLoads(Append request, LoadSource source, BlobReader blobs, RowSearch rowSearch) {
        this.rowSearch = rowSearch;
        this.request = request;
        this.source = source;
        this.blobs = blobs;
    }

    /** Registers the handler of a worker. */
    public static void registerHandler(BlockingHandlers handlers) {
        handlers.register(SourceInspection.INSPECT_FILES, (_, files) -> SourceInspection.inspectFiles(files));
        handlers.register(RowHashes.HASH_ROWS, (_, request) -> RowHashes.hashRows(request));
    }

    /** Returns the status of those {@code files} that are not new. None of them was loaded after the upgrade. */
    public Map<DescribedFile, FileStatus> classifyFiles(Manifest table, List<DescribedFile> files) throws IOException {
        Upgrade upgrade = table.loadHistory().upgrade();
        if (upgrade == null || files.isEmpty()) {
            return Map.of();
        }
        Map<DescribedFile, FileStatus> statuses = new HashMap<>();
        if (!upgrade.appendedSources().isEmpty()) {
            statuses.putAll(findAppendedFiles(table, files));
        }
        List<DescribedFile> otherFiles = files.stream()
                .filter(file -> file.content().rowCount() > 0
                        && (!statuses.containsKey(file) || statuses.get(file) instanceof FileStatus.Deleted))
                .toList();
        statuses.putAll(classifySimilarFiles(table, upgrade, otherFiles));
        return statuses;
    }

    /** Returns whether {@code files} and the request's predicate have {@code contentId}. */
    public boolean hasContentId(Manifest table, List<DescribedFile> files, String contentId) {
        return !contentId.isEmpty()
                && computeContentId(readFileIds(table, files), Inspected::fileId)
                        .equals(contentId);
    }

    /** Returns the status of {@code files} if together they were an earlier append, or else of each that was one by itself. */
    private Map<DescribedFile, FileStatus> findAppendedFiles(Manifest table, List<DescribedFile> files)
            throws IOException {
        List<Inspected> allIds = readFileIds(table, files);
        List<String> contentIds = new ArrayList<>(listContentIds(allIds));
        allIds.forEach(id -> contentIds.addAll(listContentIds(List.of(id))));
        ListMultimap<String, TaggedAppend> appends =
                LoadHistoryMigration.APPENDS.findValues(table.loadHistory().files(), contentIds, blobs);
        SourceStates states = new SourceStates(table);
        FileStatus commonStatus = classifyAppend(allIds, appends, states);
        return Maps.filterValues(
                Maps.toMap(
                        files,
                        file -> commonStatus instanceof FileStatus.Loaded
                                        || commonStatus instanceof FileStatus.Ambiguous
                                ? commonStatus
                                : classifyAppend(readFileIds(table, List.of(file)), appends, states)),
                status -> !(status instanceof FileStatus.New));
    }

    /** Release 72eaf68 ignored a partition directory that named no column of the table. */
    private List<String> listContentIds(List<Inspected> ids) {
        return List.of(computeContentId(ids, Inspected::fileId), computeContentId(ids, Inspected::relativeId));
    }

    private FileStatus classifyAppend(
            List<Inspected> ids, ListMultimap<String, TaggedAppend> appends, SourceStates states) {
        long rowCount = ids.stream().mapToLong(Inspected::rowCount).sum();
        FileStatus status = new FileStatus.New();
        for (TaggedAppend append : Iterables.concat(Lists.transform(listContentIds(ids), appends::get))) {
            State state = states.getState(Lineage.of(append.number()));
            if (state == State.INTACT
                    && append.rowCount() == rowCount
                    && append.details().contains(computeSourceHash(ids))) {
                return new FileStatus.Loaded();
            }
            status = state == State.DELETED && !status.equals(AMBIGUOUS) ? new FileStatus.Deleted() : AMBIGUOUS;
        }
        return status;
    }

    /**
     * Returns the status of the files that have the row count and the bounds of a data file, and of those whose bounds overlap those of
     * an appended file, or of one with their name. For a file that was created after the upgrade, an overlap counts only with an equal row.
     */
    private Map<DescribedFile, FileStatus> classifySimilarFiles(
            Manifest table, Upgrade upgrade, List<DescribedFile> files) throws IOException {
        BlobTrie trie = table.loadHistory().files();
        ListMultimap<String, Long> numbersByName = LoadHistoryMigration.FILE_NAMES.findValues(
                trie, Lists.transform(files, EarlierLoads::getFileName), blobs);
        ListMultimap<String, Lineage> lineagesByRowCount = LoadHistoryMigration.ROW_COUNTS.findValues(
                trie, Lists.transform(files, EarlierLoads::formatRowCount), blobs);
        Function<DescribedFile, Lineage> getEqualCandidates =
                file -> Lineage.union(lineagesByRowCount.get(formatRowCount(file)));
        Function<DescribedFile, Lineage> getOverlapCandidates = file -> Lineage.union(Stream.concat(
                        Stream.of(upgrade.appendedSources()),
                        numbersByName.get(getFileName(file)).stream().map(Lineage::of))
                .toList());
        Map<DescribedFile, FileStatus> statuses = new HashMap<>();
        List<DescribedFile> candidates = files.stream()
                .filter(file -> !getEqualCandidates.apply(file).isEmpty()
                        || !getOverlapCandidates.apply(file).isEmpty())
                .toList();
        List<Column> columns = Manifest.listStoredColumns(table.schema().columns());
        inspectFiles(table, candidates, columns, fileBounds);
        for (DescribedFile file : candidates) {
            Inspected inspected = requireNonNull(fileBounds.get(file.file()));
            List<Manifest.Entry> equalFiles = streamOverlappingFiles(table, getEqualCandidates.apply(file), inspected)
                    .filter(inspected::hasBoundsOf)
                    .toList();
            List<Manifest.Entry> overlapping = streamOverlappingFiles(
                            table, getOverlapCandidates.apply(file), inspected)
                    .toList();
            Predicate<List<Manifest.Entry>> hasSampledRow = entries -> !entries.isEmpty()
                    && rowSearch.hasMatchingRow(entries, inspected.sample().createScan(table.schema()));
            statuses.put(file, searchResults.computeIfAbsent(file.file(), _ -> {
                for (List<Manifest.Entry> entries : List.of(equalFiles, overlapping)) {
                    if (hasSampledRow.test(entries)) {
                        return classifySampleMatch(table, entries, file, inspected);
                    }
                }
                if (!equalFiles.isEmpty()
                        || (!overlapping.isEmpty() && file.file().modifiedMillis() <= upgrade.epochMillis())) {
                    return UNVERIFIED;
                }
                return hasAnyRow(table, overlapping, file, inspected.sample().columns())
                        ? PARTLY_STORED
                        : new FileStatus.New();
            }));
        }
        return Maps.filterValues(statuses, status -> !(status instanceof FileStatus.New));
    }

    /** Returns the status of {@code file}, whose sample matches a row of {@code entries}. A match that ignores values permits no skip. */
    private FileStatus classifySampleMatch(
            Manifest table, List<Manifest.Entry> entries, DescribedFile file, Inspected inspected) {
        List<Column> columns = Manifest.listStoredColumns(table.schema().columns());
        for (String name : Iterables.concat(
                file.content().columnNames(),
                Partitions.parseValues(file.file().name()).keySet())) {
            if (ColumnNames.findColumn(columns, name)
                    .filter(column -> !inspected.bounds().containsKey(column.name()))
                    .isPresent()) {
                return new FileStatus.Unverified(
                        "resembles the rows that an earlier release loaded, but the type of its column %s cannot be compared with the table's"
                                .formatted(name));
            }
        }
        boolean needsHashes =
                inspected.sample().hasWildcard() && source.supportsVersion(file.file(), ClusterVersions.SECOND);
        return needsHashes
                        && !hasAnyRow(table, entries, file, inspected.sample().columns())
                ? MATCHED_BY_WILDCARD
                : AMBIGUOUS;
    }

    /** Returns whether a row of {@code entries} equals one of {@code file} in all {@code columns}. */
    private boolean hasAnyRow(Manifest table, List<Manifest.Entry> entries, DescribedFile file, List<Column> columns) {
        // The release of cluster version 10 lacks the request, and compares only the sample too.
        if (entries.isEmpty() || !source.supportsVersion(file.file(), ClusterVersions.SECOND)) {
            return false;
        }
        for (int splitIndex = 0; splitIndex >= 0; ) {
            RowHashes.Request next = new RowHashes.Request(table.schema().name(), file, columns, splitIndex);
            RowHashes hashes = Iterables.getOnlyElement(
                    source.mapFiles(List.of(file.file()), RowHashes.HASH_ROWS, _ -> next, RowHashes::hashRows, List::of)
                            .values());
            if (hashes.createScans(table.schema(), columns).anyMatch(scan -> rowSearch.hasMatchingRow(entries, scan))) {
                return true;
            }
            splitIndex = hashes.nextSplitIndex();
        }
        return false;
    }

    private static Stream<Manifest.Entry> streamOverlappingFiles(Manifest table, Lineage sources, Inspected file) {
        List<Column> columns = Manifest.listStoredColumns(table.schema().columns()).stream()
                .map(column -> ColumnNames.findColumn(file.sample().columns(), column.name())
                        .orElse(column))
                .toList();
        return table.parts().stream()
                .filter(part ->
                        part.lineage().intersects(sources) && mayOverlap(columns, file.bounds(), part.statistics()))
                .flatMap(part -> part.entries().stream())
                .filter(entry ->
                        entry.lineage().intersects(sources) && mayOverlap(columns, file.bounds(), entry.statistics()));
    }

    private static boolean mayOverlap(
            List<Column> columns, Map<String, ChunkStatistics> bounds, Map<String, ChunkStatistics> storedBounds) {
        return columns.stream()
                .noneMatch(column -> StatisticsUnion.areDisjoint(
                        column.type(),
                        bounds.getOrDefault(column.name(), ChunkStatistics.UNKNOWN),
                        storedBounds.getOrDefault(column.name(), ChunkStatistics.ALL_NULL)));
    }

    /** Returns the ids of {@code files}; those of the copies on several workers count once. */
    private List<Inspected> readFileIds(Manifest table, List<DescribedFile> files) {
        inspectFiles(table, files, List.of(), fileIds);
        return files.stream()
                .map(file -> requireNonNull(fileIds.get(file.file())))
                .distinct()
                .toList();
    }

    /** Adds those of {@code files} that it lacks to {@code results}, with the bounds of {@code columns}. */
    private void inspectFiles(
            Manifest table, List<DescribedFile> files, List<Column> columns, Map<ListedFile, Inspected> results) {
        Map<ListedFile, DescribedFile> unread =
                Maps.filterKeys(Maps.uniqueIndex(files, DescribedFile::file), file -> !results.containsKey(file));
        results.putAll(source.mapFiles(
                List.copyOf(unread.keySet()),
                SourceInspection.INSPECT_FILES,
                batch -> new SourceInspection.Request(
                        table.schema().name(),
                        batch.stream()
                                .map(file -> requireNonNull(unread.get(file)))
                                .toList(),
                        columns),
                SourceInspection::inspectFiles,
                SourceInspection.Response::files));
    }

    private static String getFileName(DescribedFile file) {
        return LoadHistoryMigration.getFileName(file.file().name());
    }

    private static String formatRowCount(DescribedFile file) {
        return Long.toString(file.content().rowCount());
    }

    private String computeContentId(List<Inspected> files, Function<Inspected, Long> getId) {
        return ContentHash.compute("files "
                + new TreeSet<>(files.stream().map(getId).toList()) + requireNonNullElse(request.predicate(), ""));
    }

    /** Returns what release 64e145e1 recorded about the source's path, for an append without a request id and a predicate. */
    private String computeSourceHash(List<Inspected> files) {
        String idSum = HexFormat.of()
                .toHexDigits(files.stream().mapToLong(Inspected::relativeId).sum());
        return ContentHash.compute(
                List.of(Path.of(request.source().directory()).normalize().toString(), idSum) + " null ");
    }
}
