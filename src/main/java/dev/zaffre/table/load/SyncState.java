package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.HistoryIndex;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a table has loaded of its Iceberg or Delta source. It is stored among the items of {@link LoadHistory#files}, so it commits,
 * moves and ends with the table. The components of these records are part of the stored format.
 *
 * @param location the source, unless it is the {@code icebergTable} of the catalog
 * @param fieldKeys for each column, a text that changes if its values may
 * @param boundedColumnNames the columns of {@link SyncedFile#bounds}
 * @param rowsKey see {@link #computeRowsKey}
 * @param groupIndexes the stored groups of files, each of which has a range of source numbers
 * @param revision counts the changes of {@code schedule} since the last snapshot
 */
record SyncState(
        String location,
        @Nullable String icebergTable,
        String snapshotId,
        List<String> fieldKeys,
        List<String> boundedColumnNames,
        String rowsKey,
        List<Long> groupIndexes,
        Schedule schedule,
        long revision) {
    private static final HistoryIndex<SyncState> STATE = new HistoryIndex<>("sync", SyncState.class);
    private static final HistoryIndex<FileGroup> GROUPS = new HistoryIndex<>("synced files", FileGroup.class);
    private static final int GROUP_FILE_COUNT = 512;

    /** {@code intervalMillis} is 0 unless the cluster synchronizes the table by itself; {@code failure} is that of its last attempt. */
    record Schedule(long intervalMillis, @Nullable String failure) {
        static final Schedule NONE = new Schedule(0, null);
    }

    /** A data file of the source, by its {@link ListedFile#statusHash}, with its source number. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record SyncedFile(String key, long number, long rowCount, List<ChunkStatistics> bounds) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    private record FileGroup(List<SyncedFile> files) {}

    static Optional<SyncState> readState(Manifest table, BlobReader blobs) throws IOException {
        return STATE.findValues(table.loadHistory().files(), List.of(""), blobs).values().stream()
                .max(Comparator.comparingLong(SyncState::revision));
    }

    /** Returns the state of a table that is about to get all files of {@code snapshot}. */
    static SyncState createState(
            Source source, SourceSnapshot snapshot, List<Column> boundedColumns, Schedule schedule) {
        return new SyncState(
                source.directory(),
                source.options().icebergTable(),
                snapshot.id(),
                listFieldKeys(snapshot),
                boundedColumns.stream().map(Column::name).toList(),
                "",
                List.of(),
                schedule,
                0);
    }

    static List<String> listFieldKeys(SourceSnapshot snapshot) {
        return snapshot.fields().stream()
                .map(field -> String.join(
                        "\0",
                        field.name(),
                        field.type() == null ? "" : field.type().getCastName(),
                        describeStorage(field),
                        field.missingValue() == null
                                ? ""
                                : "=" + field.missingValue().text()))
                .toList();
    }

    /** Returns how {@code field} is found in a file, which for one without field ids depends on the name mapping. */
    private static String describeStorage(TableField field) {
        return field.id() == TableField.NO_ID
                ? field.storedNames().getFirst()
                : field.id() + (field.storedNames().isEmpty() ? "" : " " + field.storedNames());
    }

    /** Returns {@code files}, with source numbers from {@code firstNumber} on. */
    static List<SyncedFile> numberFiles(FileSelection files, long firstNumber) {
        return Streams.mapWithIndex(
                        files.copiesByFile().stream().map(List::getFirst),
                        (file, index) -> new SyncedFile(
                                requireNonNull(file.file().statusHash()),
                                firstNumber + index,
                                file.content().rowCount(),
                                requireNonNull(file.content().summary()).bounds()))
                .toList();
    }

    Source getSource() {
        return new Source(
                location, false, 0, null, Map.of(), new SourceOptions(Map.of(), Map.of(), icebergTable, null));
    }

    String describeSource() {
        return requireNonNullElse(icebergTable, location);
    }

    /** Returns whether {@code table} has exactly the rows of the recorded snapshot. */
    boolean hasOnlySyncedRows(Manifest table) {
        return rowsKey.equals(computeRowsKey(table));
    }

    List<SyncedFile> readFiles(Manifest table, BlobReader blobs) throws IOException {
        return GROUPS
                .findValues(table.loadHistory().files(), Lists.transform(groupIndexes, String::valueOf), blobs)
                .values()
                .stream()
                .flatMap(group -> group.files().stream())
                .sorted(Comparator.comparingLong(SyncedFile::number))
                .toList();
    }

    SyncState withSnapshot(SourceSnapshot snapshot) {
        return new SyncState(
                location,
                icebergTable,
                snapshot.id(),
                listFieldKeys(snapshot),
                boundedColumnNames,
                rowsKey,
                groupIndexes,
                schedule,
                revision);
    }

    SyncState withSchedule(Schedule newSchedule) {
        return new SyncState(
                location,
                icebergTable,
                snapshotId,
                fieldKeys,
                boundedColumnNames,
                rowsKey,
                groupIndexes,
                newSchedule,
                newSchedule.equals(schedule) ? revision : revision + 1);
    }

    /**
     * Returns {@code table}, which has exactly the rows of {@code files}, with a history that records this state.
     *
     * @param snapshot the version of the source that has {@code files}
     * @param previous the history to continue; its deleted sources are those from before the table's first snapshot
     */
    Manifest recordState(
            Manifest table,
            LoadHistory previous,
            int newSourceCount,
            SourceSnapshot snapshot,
            List<SyncedFile> files,
            BlobReader blobs)
            throws IOException {
        Manifest next = table.withLoadHistory(new LoadHistory(
                previous.sourceCount() + newSourceCount,
                previous.deletedSources(),
                previous.files(),
                previous.requests(),
                List.of(),
                null));
        List<Long> indexes =
                files.stream().map(SyncState::getGroupIndex).distinct().toList();
        return new SyncState(
                        location,
                        icebergTable,
                        snapshotId,
                        fieldKeys,
                        boundedColumnNames,
                        computeRowsKey(next),
                        indexes,
                        schedule,
                        0)
                .storeItems(next, snapshot, files, blobs);
    }

    /** Returns {@code table} with this state, whose {@code revision} hides the stored one: a trie cannot remove an item. */
    Manifest replaceState(Manifest table, BlobReader blobs) throws IOException {
        return withFiles(table, table.loadHistory().files().addItems(List.of(STATE.createItem("", this)), blobs));
    }

    private Manifest storeItems(Manifest table, SourceSnapshot snapshot, List<SyncedFile> files, BlobReader blobs)
            throws IOException {
        List<BlobTrie.Item> items = new ArrayList<>(List.of(STATE.createItem("", this)));
        items.addAll(LoadedSnapshot.createItems(snapshot, describeSource()));
        Multimaps.asMap(Multimaps.index(files, SyncState::getGroupIndex))
                .forEach((index, group) -> items.add(GROUPS.createItem(index.toString(), new FileGroup(group))));
        return withFiles(table, BlobTrie.EMPTY.addItems(items, blobs));
    }

    /** The blobs of unchanged groups are not stored again. */
    private static Manifest withFiles(Manifest table, BlobTrie trie) {
        LoadHistory history = table.loadHistory();
        Set<String> storedIds = Set.copyOf(history.files().blobIdsByPrefix().values());
        return table.withLoadHistory(LoadedFiles.replaceFiles(
                history,
                new BlobTrie(trie.blobIdsByPrefix(), Maps.filterKeys(trie.newBlobs(), id -> !storedIds.contains(id)))));
    }

    private static long getGroupIndex(SyncedFile file) {
        return file.number() / GROUP_FILE_COUNT;
    }

    /** Any other change of the rows changes this: a delete adds deleted sources, a load adds sources, and an INSERT adds rows. */
    private static String computeRowsKey(Manifest table) {
        LoadHistory history = table.loadHistory();
        return ContentHash.compute(List.of(
                        table.schema().rowCount(),
                        history.sourceCount(),
                        history.deletedSources().start(),
                        history.deletedSources().end(),
                        history.deletedSources().gaps())
                .toString());
    }
}
