package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.transaction.WorkerCalls;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adds, replaces and drops tables. Thread-safe. */
public final class TableLoader {
    private static final Pattern TABLE_NAME = Pattern.compile("[^/\\p{Cntrl}]{1,128}");

    private final SourceWriter writer;
    private final LoadServices services;
    private final WorkerCalls workerCalls;
    private final BlobReader blobs;

    /** {@code sync} and {@code snapshot} are present for an Iceberg or Delta source. */
    private record WrittenTable(
            FileSelection sources,
            Manifest manifest,
            @Nullable SyncState sync,
            Optional<SourceSnapshot> snapshot) {}

    public TableLoader(SourceWriter writer, LoadServices services) {
        this.writer = writer;
        this.services = services;
        workerCalls = services.workerCalls();
        blobs = services.blobs();
    }

    /** Blocks until the change is confirmed. */
    public void applyChange(TableChange request, CatalogChange change) throws IOException {
        if (request.isPrivate()) {
            change.addUpdateExtension((update, _) ->
                    AccessEntries.makePrivate(update, Securable.ofRelation(resolveName(request, update.getBase()))));
        }
        WrittenTable table = null;
        Optional<TableProperties> inherited = Optional.empty();
        while (true) {
            TableSet base = change.readLatestTables();
            String name = resolveName(request, base.getState());
            // The files are written again if the layout, the constraints or the owner that they inherit has changed.
            Optional<TableProperties> properties = base.findTable(name)
                    .map(each -> each.getManifest().properties().withBucketWorkers(List.of()));
            if (request.action() != Action.DROP && (table == null || !properties.equals(inherited))) {
                table = writeTable(name, requireNonNull(request.source()), null, base);
                inherited = properties;
            } else if (change.commitTable(base, name, table == null ? null : createVersion(table, name, base))) {
                return;
            }
        }
    }

    /** Stores the rows of {@code source} like those of a new table, in the types of any {@code copyTarget}, and commits nothing. */
    public Manifest writeSource(
            String name, Source source, ImportTarget.@Nullable CopyTarget copyTarget, TableSet tables)
            throws IOException {
        return writeTable(name, source, copyTarget, tables).manifest();
    }

    public static void requireValidName(String name) {
        if (!TABLE_NAME.matcher(name).matches()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid table name '" + name + "': expected 1 to 128 characters without a slash");
        }
    }

    /** Returns the name in the spelling of the existing table, because SQL ignores the case of names. */
    private static String resolveName(TableChange change, CatalogState state) {
        RelationName parts = RelationName.parseKey(change.tableName());
        requireValidName(parts.simpleName());
        String name = change.action() == Action.ADD ? Definitions.resolveNewKey(state, parts) : parts.getKey();
        Optional<String> storedName = state.findTableName(name);
        if (storedName.isEmpty() != (change.action() == Action.ADD)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Table " + name + (storedName.isEmpty() ? " does not exist" : " already exists"));
        }
        return storedName.orElse(name);
    }

    private WrittenTable writeTable(
            String name, Source request, ImportTarget.@Nullable CopyTarget copyTarget, TableSet tables)
            throws IOException {
        CatalogState state = tables.getState();
        int workerCount =
                workerCalls.listEligibleWorkers(state.drainedWorkerIds()).size();
        int replicaCount =
                request.replicaCount() > 0 ? request.replicaCount() : chooseReplicaCount(workerCount, tables);
        LoadSource source = new LoadSource(
                services,
                state,
                name,
                request,
                List.of(),
                Lists.transform(requireNonNullElse(request.options().copyColumns(), List.<Column>of()), Column::name));
        if (copyTarget != null) {
            source.prepareCopy();
        }
        SyncState sync = null;
        if (source.findSnapshot().isPresent()) {
            Manifest previous =
                    tables.findTable(name).map(TableVersion::getManifest).orElse(null);
            List<Column> boundedColumns = TableSynchronizer.chooseBoundedColumns(
                    source.findSnapshot().get(),
                    previous == null ? TableProperties.NONE : previous.properties(),
                    request.properties());
            source.setBoundedColumns(boundedColumns);
            Optional<SyncState> previousSync =
                    previous == null ? Optional.empty() : SyncState.readState(previous, blobs);
            long intervalMillis =
                    previousSync.map(each -> each.schedule().intervalMillis()).orElse(0L);
            sync = SyncState.createState(
                    request, source.findSnapshot().get(), boundedColumns, new SyncState.Schedule(intervalMillis, null));
        }
        FileSelection files = FileSelection.of(source.describeFiles(source.listFiles()));
        ImportTarget target = new ImportTarget(
                        name,
                        replicaCount,
                        state.drainedWorkerIds(),
                        request.getPropertyValues(),
                        tables.findTable(name).orElse(null),
                        /* isAppend= */ false)
                .withCopyTarget(copyTarget);
        return new WrittenTable(files, source.writeFiles(writer, target, files, null), sync, source.findSnapshot());
    }

    /** Returns the manifest to commit on {@code base}. Its history continues that of the version that it replaces. */
    private Manifest createVersion(WrittenTable table, String name, TableSet base) throws IOException {
        LoadHistory history = base.findTable(name)
                .map(previous -> previous.getManifest().loadHistory().recordReplacement())
                .orElse(LoadHistory.EMPTY);
        Manifest manifest = FileSelection.numberSources(table.manifest(), history.sourceCount());
        manifest = manifest.withEntries(
                workerCalls.evacuateFiles(manifest.entries(), base.getState().drainedWorkerIds()));
        FileSelection sources = table.sources();
        return table.sync() == null
                ? manifest.withLoadHistory(LoadedFiles.recordLoad(history, sources, List.of(), blobs))
                : table.sync()
                        .recordState(
                                manifest,
                                history,
                                sources.getFileCount(),
                                table.snapshot().orElseThrow(),
                                SyncState.numberFiles(sources, history.sourceCount()),
                                blobs);
    }

    /** Absent workers count, so that a restart cannot lower the replica count of a table. */
    public static int chooseReplicaCount(int connectedCount, TableSet tables) {
        int workerCount = Math.max(connectedCount, tables.getState().workerIds().size());
        int usualCount = Math.max(tables.getMaxReplicaCount(), CopySets.getDefaultReplicaCount(workerCount));
        return Math.clamp(workerCount, 1, usualCount);
    }
}
