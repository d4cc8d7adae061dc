package dev.zaffre.table.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.write.InternalQuery;
import dev.zaffre.sql.write.Upload;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.ImportTarget;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableLoader;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec;
import dev.zaffre.table.metadata.ManifestPart;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.CatalogDraft;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.table.write.FileChange;
import dev.zaffre.table.write.FileRewrites;
import dev.zaffre.table.write.InputSlice;
import dev.zaffre.table.write.LayoutProperties;
import dev.zaffre.table.write.PreparedWrite;
import dev.zaffre.table.write.QueryWriter;
import dev.zaffre.table.write.RowIdRewrite;
import dev.zaffre.table.write.RowRemoval;
import dev.zaffre.table.write.ScratchTable;
import dev.zaffre.table.write.StatementContext;
import dev.zaffre.table.write.StorageQuota;
import dev.zaffre.table.write.TableIdentity;
import dev.zaffre.table.write.WriteServices;
import dev.zaffre.table.write.WriteTarget;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Stores the files of the statements that add or remove rows. All read {@code tables}. Its methods block. */
record RowWriter(
        TableSnapshot tables,
        StatementContext context,
        WriteServices services,
        RevisionCommitter committer,
        ManifestCodec.BlobReader blobs) {
    PreparedWrite createTable(WritePlan.TableCreation creation) {
        String name = creation.tableName();
        if (Definitions.findRelationKey(tables.getTables().getState(), name).isPresent()) {
            // The commit confirms that every coordinator has the relation.
            var _ = new Definitions(new CatalogUpdate(tables.getTables().getState()))
                    .reserveKey(name, creation.ifNotExists());
            return new PreparedWrite((_, update) -> update.requireUnchanged(EntryKind.TABLE, name));
        }
        List<Column> columns = Lists.transform(creation.columns(), WritePlan.NewColumn::column);
        Manifest files = createQueryWriter(context.getUserName())
                .writeRows(createTarget(creation, columns), columns, creation.rows());
        long tableId = ThreadLocalRandom.current().nextLong();
        AtomicLong rowCount = new AtomicLong();
        StorageQuota quota = getQuota();
        WorkerCalls workerCalls = services.workerCalls();
        boolean ifNotExists = creation.ifNotExists();
        Operation operation = (latest, update) -> {
            boolean isNew = new Definitions(update).reserveKey(name, ifNotExists);
            rowCount.set(isNew ? files.schema().rowCount() : 0);
            if (isNew) {
                quota.reserveSpace(
                        latest, update, files.properties().owner(), StorageQuota.countBytes(files.entries()));
                update.createTable(
                        name,
                        tableId,
                        files.withEntries(workerCalls.evacuateFiles(
                                files.entries(), latest.getState().drainedWorkerIds())));
            }
        };
        return new PreparedWrite(operation, name, rowCount::get);
    }

    PreparedWrite insertRows(String tableName, WritePlan.NewRows rows) {
        TableIdentity table = TableIdentity.read(tables.getTables(), tableName);

        Manifest files = writeRows(table, rows);
        return new PreparedWrite(createChange(table, List.of(), files), tableName, files.schema()::rowCount);
    }

    /** The workers first load {@code file} or the files at the URL, in the types of the table unless the session has decoded them, and then insert those rows. */
    PreparedWrite copyRows(Upload upload, @Nullable Path file, TableLoader loader) {
        String name = ScratchTable.createName();
        int replicaCount = tables.getTables()
                .getReadableTable(upload.getTableName())
                .getManifest()
                .replicaCount();
        Manifest loaded;
        try {
            loaded = loader.writeSource(
                    name,
                    file == null
                            ? TableAdministration.Source.ofCopy(
                                    requireNonNull(upload.getUrl()), upload.getColumns(), replicaCount)
                            : new TableAdministration.Source(file.toString(), false, replicaCount),
                    upload.hasRowNumbers() ? null : new ImportTarget.CopyTarget(upload.getColumns(), upload.getZone()),
                    tables.getTables());
        } catch (IOException e) {
            throw CatalogDraft.createManifestError(e);
        } catch (ZaffreException e) {
            throw file == null ? e : translateUploadError(e, file);
        }
        try (ScratchTable source = ScratchTable.open(tables, loaded, services.pins(), blobs)) {
            Function<InternalQuery, QueryPlan> planQuery = query -> context.planInternalQuery(source.tables(), query);
            try {
                return insertRows(
                        upload.getTableName(),
                        upload.createRows(planQuery.apply(upload.selectRows(source.getSchema()))));
            } catch (ZaffreException e) {
                boolean isValueError =
                        e.getCode() == ErrorCode.INVALID_VALUE || e.getCode() == ErrorCode.ARITHMETIC_ERROR;
                throw isValueError && upload.hasRowNumbers()
                        ? locateError(e, upload, planQuery.apply(upload.findInvalidRows(source.getSchema())))
                        : e;
            }
        }
    }

    /** A load reports an unreadable file and an invalid one alike, but only the second is an error of the client. */
    private static ZaffreException translateUploadError(ZaffreException failure, Path file) {
        if (failure.getCode() != ErrorCode.DATA_CORRUPT && failure.getCode() != ErrorCode.INVALID_VALUE) {
            return failure;
        }
        try {
            Files.copy(file, OutputStream.nullOutputStream());
        } catch (IOException e) {
            return new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The coordinator cannot read the data of COPY from its disk: " + IoErrors.describeError(e)
                            + "; no table was changed",
                    failure);
        }
        return new ZaffreException(
                ErrorCode.INVALID_VALUE,
                String.valueOf(failure.getMessage())
                        .replaceAll(
                                "(file )?\\S*" + Pattern.quote(String.valueOf(file.getFileName())), "the data of COPY"),
                failure);
    }

    /** Returns {@code failure} itself if every value has its column's type, and so one violates a constraint. */
    private ZaffreException locateError(ZaffreException failure, Upload upload, QueryPlan errorQuery) {
        List<@Nullable Object> rowNumbers = context.getJob().runPlan(errorQuery).getFirst();
        OptionalLong first = rowNumbers.stream()
                .filter(Objects::nonNull)
                .mapToLong(Long.class::cast)
                .min();
        if (first.isEmpty()) {
            return failure;
        }
        Column column = upload.getColumns().get(rowNumbers.indexOf(first.getAsLong()));
        return new ZaffreException(
                failure.getCode(),
                "COPY, row %d: the value of column %s is the first that is not a valid %s. %s"
                        .formatted(
                                first.getAsLong(), column.name(), column.type().getCastName(), failure.getMessage()),
                failure);
    }

    /** With {@code isCommitted}, it also removes the matching rows that other transactions append before the commit. */
    PreparedWrite deleteRows(WritePlan.Deletion deletion, boolean isCommitted) {
        TableIdentity table = TableIdentity.read(tables.getTables(), deletion.tableName());
        RowRemoval removal = createRemoval(table, deletion.filter());
        if (!isCommitted) {
            FileChange change = createChange(table, removal.rewriteFiles(tables.getTables(), getVersion(table)), null);
            return new PreparedWrite(change, table.name(), change::countRemovedRows);
        }
        removal.rewriteInAdvance(tables.getTables(), getVersion(table));
        AtomicLong rowCount = new AtomicLong();
        Operation operation = (latest, update) -> {
            ManifestRevision revision = removal.removeRows(latest, table.resolveIn(latest));
            rowCount.set(revision.getRemovedRowCount());
            committer.addRevision(update, table.name(), revision);
        };
        return new PreparedWrite(operation, table.name(), rowCount::get);
    }

    PreparedWrite truncateTables(WritePlan.Truncation truncation, boolean isCommitted) {
        List<PreparedWrite> writes = truncation.deletions().stream()
                .map(deletion -> deleteRows(deletion, isCommitted))
                .toList();
        return new PreparedWrite(
                (latest, update) -> {
                    for (PreparedWrite write : writes) {
                        write.operation().applyTo(latest, update);
                    }
                },
                writes.getFirst().lockName(),
                () -> 0);
    }

    /** {@code change} is a {@link WritePlan.FilteredUpdate} or a {@link WritePlan.RowIdChange}. */
    RowEffects decideRows(WritePlan.RowChange change) {
        return change instanceof WritePlan.FilteredUpdate update
                ? updateRows(update)
                : changeRows((WritePlan.RowIdChange) change);
    }

    /** Runs the statement as if the table of {@code latest} had only its {@code files}. All other relations stay those of {@link #tables}. */
    RowEffects decideFiles(Manifest latest, List<Manifest.Entry> files) {
        TableSet restricted = new CatalogDraft(tables.getTables(), blobs)
                .applyOperation((_, update) -> update.moveTable(latest.schema().name(), latest.selectFiles(files)))
                .getTables();
        try (TableSnapshot snapshot = new TableSnapshot(services.pins(), restricted)) {
            return new RowWriter(snapshot, context, services, committer, blobs)
                    .decideRows((WritePlan.RowChange) context.planStatement(snapshot));
        }
    }

    private RowEffects updateRows(WritePlan.FilteredUpdate update) {
        TableIdentity table = TableIdentity.read(tables.getTables(), update.tableName());
        Manifest newRows = writeRows(table, update.rows());
        List<FileRewrites.Rewrite> rewrites = newRows.schema().rowCount() == 0
                ? List.of()
                : createRemoval(table, update.filter()).rewriteFiles(tables.getTables(), getVersion(table));
        long removedCount = FileChange.countRemovedRows(rewrites);
        checkState(
                removedCount == newRows.schema().rowCount(),
                "An UPDATE has removed %s rows, but has written %s",
                removedCount,
                newRows.schema().rowCount());
        return createEffects(table, update.filter(), update.readTableNames(), rewrites, newRows, removedCount);
    }

    /** Runs the query of {@code change} once. Every later step reads the effects that it has stored. */
    private RowEffects changeRows(WritePlan.RowIdChange change) {
        TableIdentity table = TableIdentity.read(tables.getTables(), change.tableName());
        try (ScratchTable effects = writeScratchTable(table, change.rows())) {
            RowIdRewrite.Result result = new RowIdRewrite(table, effects, change.assignedColumns(), context, services)
                    .applyEffects(rows -> writeRows(table, rows.withConvertedColumns(change.assignedColumns())));
            return createEffects(
                    table,
                    null,
                    change.readTableNames(),
                    result.rewrites(),
                    result.newRows(),
                    effects.getSchema().rowCount());
        }
    }

    private ScratchTable writeScratchTable(TableIdentity table, WritePlan.NewRows rows) {
        List<Column> columns = Streams.mapWithIndex(
                        rows.values().stream(), (value, index) -> new Column("c" + index, value.type()))
                .toList();
        return ScratchTable.open(
                tables,
                createQueryWriter(getOwner(table)).writeRows(createScratchTarget(table), columns, rows),
                services.pins(),
                blobs);
    }

    private RowEffects createEffects(
            TableIdentity table,
            PlanNode.@Nullable Scan filter,
            Set<String> readNames,
            List<FileRewrites.Rewrite> rewrites,
            @Nullable Manifest newRows,
            long rowCount) {

        Map<TableIdentity, Manifest> readTables = Maps.toMap(
                readNames.stream()
                        .map(name -> TableIdentity.read(tables.getTables(), name))
                        .toList(),
                read -> getVersion(read).getManifest());
        // A source file whose rows were updated is still loaded.
        FileChange change = createChange(
                table,
                rewrites,
                newRows == null
                        ? null
                        : newRows.withEntries(InputSlice.inheritLineage(
                                InputSlice.ofEntries(listInputs(rewrites)), newRows.entries())));
        return new RowEffects(change, getVersion(table).getManifest(), filter, readTables, rowCount);
    }

    private RowRemoval createRemoval(TableIdentity table, PlanNode.@Nullable Scan filter) {
        return new RowRemoval(new FileRewrites(context.getJob(), services), (_, latest) -> {
            if (!Manifest.listStoredColumns(latest.columns()).equals(table.columns())) {
                throw table.createConflict("got other columns");
            }
            return Optional.ofNullable(filter);
        });
    }

    private FileChange createChange(
            TableIdentity table, List<FileRewrites.Rewrite> rewrites, @Nullable Manifest newRows) {
        new FileRewrites(context.getJob(), services).awaitSecondRack(tables.getTables(), rewrites, newRows != null);
        return new FileChange(
                table,
                rewrites,
                newRows == null || newRows.schema().rowCount() == 0 ? List.of() : List.of(newRows),
                committer,
                getQuota());
    }

    /** Declares each REAL column that takes converted values: 19.99 would read as 19.989999771118164 if a load widened it. */
    private Manifest writeRows(TableIdentity table, WritePlan.NewRows rows) {
        Manifest files = createQueryWriter(getOwner(table))
                .writeRows(WriteTarget.forExistingTable(getVersion(table), getDrainedIds()), table.columns(), rows);
        return files.withProperties(files.properties()
                .withTransientTypes(rows.convertedColumns().stream()
                        .filter(column -> column.type().equals(Type.REAL)
                                && ManifestPart.computeUnion(files.parts(), column)
                                        .mayHaveValues())
                        .map(Column::name)
                        .toList()));
    }

    private WriteTarget createScratchTarget(TableIdentity table) {
        return WriteTarget.forNewTable(
                ScratchTable.createName(),
                TableProperties.NONE,
                getVersion(table).getManifest().replicaCount(),
                getDrainedIds());
    }

    private WriteTarget createTarget(WritePlan.TableCreation creation, List<Column> columns) {
        int workerCount =
                services.workerCalls().listEligibleWorkers(getDrainedIds()).size();
        TableProperties properties = new LayoutProperties(
                        creation.tableName(), columns, tables.getTables(), services.owners())
                .parseProperties(
                        creation.propertyValues(), TableProperties.NONE.withOwner(context.getUserName()), workerCount)
                .withConstraints(creation.columns().stream()
                        .filter(column -> column.isNotNull() || column.maxLength() > 0)
                        .map(column -> new TableProperties.ColumnConstraint(
                                column.column().name(), column.isNotNull(), column.maxLength()))
                        .toList());
        return WriteTarget.forNewTable(
                creation.tableName(),
                properties,
                TableLoader.chooseReplicaCount(workerCount, tables.getTables()),
                getDrainedIds());
    }

    private Set<String> getDrainedIds() {
        return services.pins().getCurrent().getState().drainedWorkerIds();
    }

    private QueryWriter createQueryWriter(@Nullable String owner) {
        return new QueryWriter(context.getJob(), services, getQuota().getMaxTaskByteCount(owner));
    }

    private @Nullable String getOwner(TableIdentity table) {
        return getVersion(table).getManifest().properties().owner();
    }

    private StorageQuota getQuota() {
        return context.getStorageQuota();
    }

    private static List<Manifest.Entry> listInputs(List<FileRewrites.Rewrite> rewrites) {
        return rewrites.stream().map(rewrite -> rewrite.inputs().getFirst()).toList();
    }

    private TableVersion getVersion(TableIdentity table) {
        return table.resolveIn(tables.getTables());
    }
}
