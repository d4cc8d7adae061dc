package dev.zaffre.table.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.write.AccessChange;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.table.load.TableLoader;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.metadata.TableVersion;
import dev.zaffre.table.transaction.AccessUpdater;
import dev.zaffre.table.transaction.CatalogChange;
import dev.zaffre.table.transaction.CatalogState;
import dev.zaffre.table.transaction.CatalogUpdate;
import dev.zaffre.table.transaction.EntryKind;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.view.ViewCreator;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs and commits the write statements of SQL. Its methods block. Thread-safe. */
public final class StatementWriter {
    private final WriteServices services;
    private final RevisionCommitter committer;
    private final Function<WriteJob, CatalogChange> beginChange;
    private final Consumer<String> refuseLookupTable;

    StatementWriter(
            WriteServices services,
            RevisionCommitter committer,
            Function<WriteJob, CatalogChange> beginChange,
            Consumer<String> refuseLookupTable) {
        this.services = services;
        this.committer = committer;
        this.beginChange = beginChange;
        this.refuseLookupTable = refuseLookupTable;
    }

    /** Returns the number of stored rows, once every later statement on every coordinator sees the change. */
    public long runStatement(WritePlan plan, String userName, WriteJob job) {
        if (plan instanceof WritePlan.LayoutChange layout) {
            new TableAlteration(job, services, new TableCommits(committer, () -> beginChange.apply(job)))
                    .runStatement(layout);
            return 0;
        }
        try (CatalogChange change = beginChange.apply(job)) {
            change.setPrecondition(job::beginCommit);
            return switch (plan) {
                case WritePlan.TableCreation creation -> createTable(creation, userName, change, job);
                case WritePlan.Insertion insertion -> insertRows(insertion, change, job);
                case WritePlan.TableRemoval removal -> dropTables(removal, change);
                case WritePlan.ViewCreation creation -> {
                    TableLoader.requireValidName(creation.viewName());
                    refuseLookupTable.accept(creation.viewName());
                    yield new ViewCreator(creation, userName, new StateWriter(job, services))
                            .createView(change, committer);
                }
                case AccessChange access -> {
                    committer.commitUpdate(change, "", tables -> AccessUpdater.createUpdate(access, tables));
                    yield 0;
                }
                case WritePlan.NoChange _ -> 0;
                default -> throw new IllegalArgumentException("A change of a layout has several commits");
            };
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Cannot store the manifest: " + IoErrors.describeError(e) + "; no table was changed",
                    e);
        }
    }

    private long createTable(WritePlan.TableCreation creation, String userName, CatalogChange change, WriteJob job)
            throws IOException {
        String name = creation.tableName();
        TableLoader.requireValidName(name);
        refuseLookupTable.accept(name);
        Manifest manifest = null;
        while (true) {
            TableSet base = change.readLatestTables();
            CatalogUpdate update = new CatalogUpdate(base.getState());
            long rowCount = 0;
            if (base.getState().findTableName(name).isPresent()) {
                if (!creation.ifNotExists()) {
                    throw new ZaffreException(ErrorCode.INVALID_SQL, "Table " + name + " already exists");
                }
                // The commit confirms that every coordinator has the table.
                update.requireUnchanged(EntryKind.TABLE, name);
            } else {
                if (manifest == null) {
                    List<Column> columns = creation.columns().stream()
                            .map(WritePlan.NewColumn::column)
                            .toList();
                    manifest = new QueryWriter(job, services)
                            .writeRows(createTarget(creation, columns, userName, base), columns, creation.rows());
                }
                manifest = manifest.withEntries(services.workerCalls()
                        .evacuateFiles(manifest.entries(), base.getState().drainedWorkerIds()));
                update.createTable(name, manifest);
                rowCount = manifest.schema().rowCount();
            }
            if (change.commitUpdate(update)) {
                return rowCount;
            }
        }
    }

    private WriteTarget createTarget(
            WritePlan.TableCreation creation, List<Column> columns, String userName, TableSet tables) {
        Set<String> drainedIds = tables.getState().drainedWorkerIds();
        int workerCount = services.workerCalls().listEligibleWorkers(drainedIds).size();
        TableProperties properties = new LayoutProperties(creation.tableName(), columns, tables)
                .parseProperties(creation.propertyValues(), TableProperties.NONE.withOwner(userName), workerCount)
                .withConstraints(creation.columns().stream()
                        .filter(column -> column.isNotNull() || column.maxLength() > 0)
                        .map(column -> new TableProperties.ColumnConstraint(
                                column.column().name(), column.isNotNull(), column.maxLength()))
                        .toList());
        return WriteTarget.forNewTable(
                creation.tableName(), properties, TableLoader.chooseReplicaCount(workerCount, tables), drainedIds);
    }

    private long insertRows(WritePlan.Insertion insertion, CatalogChange change, WriteJob job) throws IOException {
        String name = insertion.tableName();
        TableSet base = change.readLatestTables();
        CatalogUpdate.refuseView(base.getState(), name);
        TableVersion table = base.findTable(name)
                .filter(current -> Manifest.listStoredColumns(
                                current.getManifest().schema().columns())
                        .equals(insertion.columns()))
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.WRITE_CONFLICT,
                        "Table " + name
                                + " was dropped, or its columns changed, before the write began; it had no effect"));
        Manifest files = new QueryWriter(job, services)
                .writeRows(
                        WriteTarget.forExistingTable(table, base.getState().drainedWorkerIds()),
                        insertion.columns(),
                        insertion.rows());
        var _ = committer.commitAppend(change, base, name, (_, latest) -> {
            ManifestRevision revision = new ManifestRevision(latest.getIndex());
            if (files.schema().rowCount() > 0) {
                revision.appendFiles(files);
            }
            return revision;
        });
        return files.schema().rowCount();
    }

    /** Drops all tables or views, or none. */
    private long dropTables(WritePlan.TableRemoval removal, CatalogChange change) throws IOException {
        while (true) {
            CatalogState base = change.readLatestTables().getState();
            CatalogUpdate update = new CatalogUpdate(base);
            for (String name : removal.tableNames()) {
                base.findTableName(name).ifPresentOrElse(storedName -> dropTable(removal, storedName, update), () -> {
                    refuseLookupTable.accept(name);
                    if (!removal.ifExists()) {
                        throw new ZaffreException(
                                ErrorCode.INVALID_SQL,
                                (removal.dropsViews() ? "Materialized view '" : "Table '") + name + "' not found");
                    }
                    update.fenceTable(name);
                });
            }
            if (change.commitUpdate(update)) {
                return 0;
            }
        }
    }

    private static void dropTable(WritePlan.TableRemoval removal, String name, CatalogUpdate update) {
        if (update.getBase().isView(name) != removal.dropsViews()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL,
                    removal.dropsViews()
                            ? name + " is a table; remove it with DROP TABLE"
                            : name + " is a materialized view; remove it with DROP MATERIALIZED VIEW");
        }
        if (removal.isCascade()) {
            update.getBase().listDependentViewNames(name).forEach(update::dropTable);
        }
        update.dropTable(name);
    }
}
