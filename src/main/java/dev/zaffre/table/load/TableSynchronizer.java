package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.SyncState.SyncedFile;
import dev.zaffre.table.load.TableAdministration.SyncResult;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableLayout;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.RevisionCommitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Brings a table to the current snapshot of its Iceberg or Delta source, in one commit. Its methods block. */
public record TableSynchronizer(LoadServices services, SourceWriter writer, RevisionCommitter committer) {

    /** {@code intervalMillis} is absent to keep the table's; zero ends its periodic synchronization. */
    public SyncResult synchronizeTable(String tableName, @Nullable Long intervalMillis, CatalogChange change)
            throws IOException {
        if (intervalMillis != null && intervalMillis == 0) {
            // This must work while the source is unreadable.
            SyncState state = updateSchedule(tableName, change, _ -> SyncState.Schedule.NONE);
            return new SyncResult(state.snapshotId(), false, 0, 0, 0);
        }
        UnaryOperator<SyncState.Schedule> reschedule =
                schedule -> new SyncState.Schedule(requireNonNullElse(intervalMillis, schedule.intervalMillis()), null);
        while (true) {
            Optional<SyncResult> result = attemptSync(tableName, reschedule, change);
            if (result.isPresent()) {
                return result.get();
            }
        }
    }

    /** Returns the state before the update, once every coordinator has the table as of then or later. */
    SyncState updateSchedule(String tableName, CatalogChange change, UnaryOperator<SyncState.Schedule> reschedule)
            throws IOException {
        AtomicReference<@Nullable SyncState> previous = new AtomicReference<>();
        committer.commitUpdate(change, tableName, base -> {
            Manifest table = base.getReadableTable(tableName).getManifest();
            SyncState state = requireState(table);
            previous.set(state);
            SyncState next = state.withSchedule(reschedule.apply(state.schedule()));
            CatalogUpdate update = new CatalogUpdate(base.getState());
            if (next.equals(state)) {
                update.fenceTable(table.schema().name());
            } else {
                update.moveTable(table.schema().name(), next.replaceState(table, services.blobs()));
            }
            return update;
        });
        return requireNonNull(previous.get());
    }

    /** Returns whether {@code table} was added or replaced from an Iceberg or Delta table. */
    public static boolean hasSource(Manifest table, BlobReader blobs) throws IOException {
        return SyncState.readState(table, blobs).isPresent();
    }

    /** Returns whether the source has another snapshot or other columns than the table. */
    static boolean isOutdated(LoadServices services, TableSet tables, String tableName, SyncState state) {
        return !state.equals(state.withSnapshot(readSnapshot(createSource(services, tables, tableName, state), state)));
    }

    /** Returns nothing if a concurrent change has invalidated the written files. */
    private Optional<SyncResult> attemptSync(
            String tableName, UnaryOperator<SyncState.Schedule> reschedule, CatalogChange change) throws IOException {
        TableSet tables = change.readLatestTables();
        TableVersion table = tables.getReadableTable(tableName);
        Manifest manifest = table.getManifest();
        String name = manifest.schema().name();
        SyncState state = requireState(manifest);
        requireOnlySyncedRows(state, manifest);
        // Before the slow steps, because the blobs of a superseded history are deleted.
        List<SyncedFile> storedFiles = state.readFiles(manifest, services.blobs());
        LoadSource source = createSource(services, tables, name, state);
        SourceSnapshot snapshot = readSnapshot(source, state);
        if (state.equals(state.withSnapshot(snapshot))) {
            var _ = updateSchedule(name, change, reschedule);
            return Optional.of(new SyncResult(snapshot.id(), false, 0, 0, 0));
        }
        List<SyncedFile> syncedFiles = snapshot.isOwnSnapshot().test(state.snapshotId())
                ? replaceEarlierKeys(storedFiles, source)
                : storedFiles;
        boolean isIncremental = onlyAddsColumns(state, snapshot);
        List<Column> boundedColumns = isIncremental
                ? selectColumns(snapshot, state.boundedColumnNames())
                : chooseBoundedColumns(snapshot, manifest.properties(), Map.of());
        Set<String> keptKeys = new HashSet<>();
        if (isIncremental) {
            Set<String> currentKeys = findUnchangedKeys(source, syncedFiles, listAddedColumns(state, snapshot));
            SyncPlan.createPlan(manifest, syncedFiles, boundedColumns, file -> currentKeys.contains(file.key()))
                    .keptFiles()
                    .forEach(file -> keptKeys.add(file.key()));
        }
        source.setBoundedColumns(boundedColumns);
        FileSelection loaded = FileSelection.of(source.describeFiles(source.listFiles().stream()
                .filter(file -> !keptKeys.contains(file.statusHash()))
                .toList()));
        Manifest written = source.writeFiles(
                writer,
                new ImportTarget(
                        name,
                        manifest.replicaCount(),
                        tables.getState().drainedWorkerIds(),
                        Map.of(),
                        table,
                        isIncremental),
                loaded,
                null);
        AtomicReference<@Nullable SyncResult> result = new AtomicReference<>();
        committer.commitUpdate(change, name, base -> {
            TableVersion current = base.getReadableTable(name);
            Manifest latest = current.getManifest();
            SyncState latestState = requireState(latest);
            requireOnlySyncedRows(latestState, latest);
            boolean isValid = latestState.getSource().equals(state.getSource())
                    && latestState.rowsKey().equals(state.rowsKey())
                    && latestState.snapshotId().equals(state.snapshotId())
                    && TableLayout.of(latest).equals(TableLayout.of(manifest));
            SyncPlan plan = isValid && isIncremental
                    ? SyncPlan.createPlan(latest, syncedFiles, boundedColumns, file -> keptKeys.contains(file.key()))
                    : new SyncPlan(List.of(), List.of());
            CatalogUpdate update = new CatalogUpdate(base.getState());
            // A compaction may have merged a removed file with a kept one.
            if (!isValid || plan.keptFiles().size() != keptKeys.size()) {
                result.set(null);
                return update;
            }
            LoadHistory history = latest.loadHistory();
            Manifest files = FileSelection.numberSources(written, history.sourceCount());
            files = files.withEntries(services.workerCalls()
                    .evacuateFiles(files.entries(), base.getState().drainedWorkerIds()));
            Manifest next = SyncState.createState(
                            state.getSource(), snapshot, boundedColumns, reschedule.apply(latestState.schedule()))
                    .recordState(
                            isIncremental ? reviseTable(current, plan, files) : files,
                            history,
                            loaded.getFileCount(),
                            snapshot,
                            ImmutableList.copyOf(Iterables.concat(
                                    plan.keptFiles(), SyncState.numberFiles(loaded, history.sourceCount()))),
                            services.blobs());
            if (isIncremental) {
                AccessEntries.retainColumnGrants(update, name, latest.schema());
                update.putTable(name, next);
            } else {
                update.createTable(name, next);
            }
            long rowCount = written.schema().rowCount();
            result.set(new SyncResult(
                    snapshot.id(),
                    true,
                    loaded.getFileCount(),
                    rowCount,
                    latest.schema().rowCount() + rowCount - next.schema().rowCount()));
            return update;
        });
        return Optional.ofNullable(result.get());
    }

    /** Returns the columns whose bounds tell which stored files may have rows of a source file. */
    static List<Column> chooseBoundedColumns(
            SourceSnapshot snapshot, TableProperties properties, Map<String, String> propertyValues) {
        List<String> names = new ArrayList<>(snapshot.partitionColumnNames());
        if (properties.partitioning() != null) {
            names.add(properties.partitioning().column());
        }
        // A column too many only costs its read.
        Splitter.onPattern("[\\s,()\"]")
                .split(propertyValues.getOrDefault("partition_by", ""))
                .forEach(names::add);
        return selectColumns(snapshot, names);
    }

    private static List<Column> selectColumns(SourceSnapshot snapshot, List<String> names) {
        return snapshot.fields().stream()
                .filter(field -> field.type() != null
                        && ColumnNames.findName(names, field.name()).isPresent())
                .map(TableField::toColumn)
                .toList();
    }

    private static Manifest reviseTable(TableVersion table, SyncPlan plan, Manifest files) {
        ManifestRevision revision = new ManifestRevision(table.getIndex());
        plan.removedEntries().forEach(entry -> revision.replaceFiles(List.of(entry), List.of()));
        revision.appendFiles(files);
        return revision.createManifest();
    }

    /** Returns {@code files} with the current key of each that has one of {@link SnapshotKeys#listEarlierKeys}. */
    private static List<SyncedFile> replaceEarlierKeys(List<SyncedFile> files, LoadSource source) {
        Map<String, String> keys = new HashMap<>();
        source.computeEarlierKeys().forEach((file, key) -> keys.put(key, requireNonNull(file.statusHash())));
        return files.stream()
                .map(file -> new SyncedFile(
                        keys.getOrDefault(file.key(), file.key()), file.number(), file.rowCount(), file.bounds()))
                .toList();
    }

    /** Returns the keys of those {@code syncedFiles} that the source still has, unless they store values of {@code addedColumns}. */
    private static Set<String> findUnchangedKeys(
            LoadSource source, List<SyncedFile> syncedFiles, List<Column> addedColumns) {
        Set<String> syncedKeys = syncedFiles.stream().map(SyncedFile::key).collect(Collectors.toSet());
        List<ListedFile> files = source.listFiles().stream()
                .filter(file -> syncedKeys.contains(file.statusHash()))
                .toList();
        return source.selectFilesWithoutValues(files, addedColumns).stream()
                .map(ListedFile::statusHash)
                .collect(Collectors.toSet());
    }

    private static List<Column> listAddedColumns(SyncState state, SourceSnapshot snapshot) {
        return snapshot.fields().stream()
                .skip(state.fieldKeys().size())
                .filter(field -> field.type() != null)
                .map(TableField::toColumn)
                .toList();
    }

    private static boolean onlyAddsColumns(SyncState state, SourceSnapshot snapshot) {
        List<String> keys = SyncState.listFieldKeys(snapshot);
        int count = state.fieldKeys().size();
        return keys.size() >= count
                && keys.subList(0, count).equals(state.fieldKeys())
                && snapshot.fields().stream().skip(count).allMatch(field -> field.missingValue() == null);
    }

    private static LoadSource createSource(LoadServices services, TableSet tables, String tableName, SyncState state) {
        return new LoadSource(services, tables.getState(), tableName, state.getSource(), List.of(), List.of());
    }

    private static SourceSnapshot readSnapshot(LoadSource source, SyncState state) {
        return source.findSnapshot()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        state.describeSource() + " is no longer an Iceberg or Delta table; no table was changed"));
    }

    private SyncState requireState(Manifest table) throws IOException {
        return SyncState.readState(table, services.blobs())
                .orElseThrow(
                        () -> new ZaffreException(
                                ErrorCode.INVALID_REQUEST,
                                "Table " + table.schema().name()
                                        + " was not added or replaced from an Iceberg or Delta table, so it has no source to synchronize"));
    }

    private static void requireOnlySyncedRows(SyncState state, Manifest table) {
        if (!state.hasOnlySyncedRows(table)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The rows of table %s were changed since it was loaded from %s, and a synchronization would undo that. `table replace` loads the source again"
                            .formatted(table.schema().name(), state.describeSource()));
        }
    }
}
