package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.placement.CopySets;
import dev.zaffre.table.transaction.AccessEntries;
import dev.zaffre.table.transaction.CatalogChange;
import dev.zaffre.table.transaction.CatalogState;
import dev.zaffre.table.write.WorkerCalls;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Adds, replaces and drops tables. Thread-safe. */
public final class TableLoader {
    private static final Pattern TABLE_NAME = Pattern.compile("[^/\\p{Cntrl}]{1,128}");

    private final SourceWriter writer;
    private final WorkerCalls workerCalls;
    private final BlobReader blobs;

    private record WrittenTable(FileSelection sources, Manifest manifest) {}

    public TableLoader(SourceWriter writer, WorkerCalls workerCalls, BlobReader blobs) {
        this.writer = writer;
        this.workerCalls = workerCalls;
        this.blobs = blobs;
    }

    /** Blocks until the change is confirmed. */
    public void applyChange(TableChange request, CatalogChange change) throws IOException {
        TableSet base = change.readLatestTables();
        String name = resolveName(request, base.getState());
        WrittenTable table =
                request.action() == Action.DROP ? null : writeTable(name, requireNonNull(request.source()), base);
        if (request.isPrivate()) {
            change.addUpdateExtension((update, _) ->
                    AccessEntries.makePrivate(update, Securable.ofRelation(resolveName(request, update.getBase()))));
        }
        do {
            base = change.readLatestTables();
            name = resolveName(request, base.getState());
        } while (!change.commitTable(base, name, table == null ? null : createVersion(table, name, base)));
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
        String name = change.tableName();
        requireValidName(name);
        Optional<String> storedName = state.findTableName(name);
        if (storedName.isEmpty() != (change.action() == Action.ADD)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Table " + name + (storedName.isEmpty() ? " does not exist" : " already exists"));
        }
        return storedName.orElse(name);
    }

    private WrittenTable writeTable(String name, Source request, TableSet tables) throws IOException {
        CatalogState state = tables.getState();
        int workerCount =
                workerCalls.listEligibleWorkers(state.drainedWorkerIds()).size();
        int replicaCount =
                request.replicaCount() > 0 ? request.replicaCount() : chooseReplicaCount(workerCount, tables);
        LoadSource source = new LoadSource(workerCalls, state, name, request, List.of());
        FileSelection files = FileSelection.of(source.describeFiles(source.listFiles()));
        ImportTarget target = new ImportTarget(
                name,
                replicaCount,
                state.drainedWorkerIds(),
                request.getPropertyValues(),
                tables.findTable(name).orElse(null),
                /* isAppend= */ false);
        return new WrittenTable(files, source.writeFiles(writer, target, files, null));
    }

    /** Returns the manifest to commit on {@code base}. Its history continues that of the version that it replaces. */
    private Manifest createVersion(WrittenTable table, String name, TableSet base) throws IOException {
        LoadHistory history = base.findTable(name)
                .map(previous -> previous.getManifest().loadHistory().recordReplacement())
                .orElse(LoadHistory.EMPTY);
        Manifest manifest = FileSelection.numberSources(table.manifest(), history.sourceCount());
        return manifest.withEntries(workerCalls.evacuateFiles(
                        manifest.entries(), base.getState().drainedWorkerIds()))
                .withLoadHistory(LoadedFiles.recordLoad(history, table.sources(), List.of(), blobs));
    }

    /** Absent workers count, so that a restart cannot lower the replica count of a table. */
    public static int chooseReplicaCount(int connectedCount, TableSet tables) {
        int workerCount = Math.max(connectedCount, tables.getState().workerIds().size());
        int usualCount = Math.max(tables.getMaxReplicaCount(), CopySets.getDefaultReplicaCount(workerCount));
        return Math.clamp(workerCount, 1, usualCount);
    }
}
