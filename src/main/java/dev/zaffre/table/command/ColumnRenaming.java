package dev.zaffre.table.command;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.TableSynchronizer;
import dev.zaffre.table.metadata.DurationUnits.ColumnUnit;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.transaction.CatalogDraft;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.write.FileRewrites;
import dev.zaffre.table.write.PreparedWrite;
import dev.zaffre.table.write.TableIdentity;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Renames a column. It rewrites every file, because a file has its columns by name. Its methods block. Not thread-safe. */
final class ColumnRenaming {
    private final Map<Long, List<Manifest.Entry>> outputsByFileId = new HashMap<>();
    private final WritePlan.ColumnRenaming plan;
    private final WriteJob job;
    private final WriteServices services;
    private final FileRewrites fileRewrites;

    ColumnRenaming(WritePlan.ColumnRenaming plan, WriteJob job, WriteServices services) {
        this.plan = plan;
        this.job = job;
        this.services = services;
        fileRewrites = new FileRewrites(job, services);
    }

    /** With {@code isCommitted}, the operation also rewrites the files that other transactions add first, so they cannot starve it. */
    PreparedWrite prepareWrite(TableSet tables, BlobReader blobs, boolean isCommitted) {
        TableIdentity table = TableIdentity.read(tables, plan.tableName());
        Manifest read = table.resolveIn(tables).getManifest();
        new Definitions(new CatalogUpdate(tables.getState())).requireRenamableColumns(table.name());
        refuseSynchronizedTable(read, blobs);
        var _ = rewriteFiles(tables, table.resolveIn(tables));
        services.workerCalls()
                .awaitSecondRack(read.entries(), tables.getState().drainedWorkerIds(), job::checkCancellation);
        // A new id invalidates the concurrent writes, whose files have the old name.
        long tableId = ThreadLocalRandom.current().nextLong();
        Operation operation = (latest, update) -> {
            TableVersion version = table.resolveIn(latest);
            if (!listColumnNames(version.getManifest()).equals(listColumnNames(read))
                    || !Manifest.listStoredColumns(
                                    version.getManifest().schema().columns())
                            .equals(table.columns())) {
                throw table.createConflict("got other columns");
            }
            if (!isCommitted) {
                table.requireSameRows(read, latest, update, null);
            }
            new Definitions(update).requireRenamableColumns(table.name());
            List<Manifest.Entry> files = services.workerCalls()
                    .evacuateReplacements(
                            version.getManifest().entries(),
                            rewriteFiles(latest, version),
                            latest.getState().drainedWorkerIds());
            update.createTable(
                    table.name(), tableId, renameColumn(version.getManifest()).withEntries(files));
            AccessEntries.moveColumnGrants(update, Securable.ofRelation(table.name()), plan.oldName(), plan.newName());
        };
        return new PreparedWrite(operation, table.name(), () -> 0);
    }

    /** Returns the replacements of all files of {@code table}, and writes those that it has not written yet. */
    private List<Manifest.Entry> rewriteFiles(TableSet tables, TableVersion table) {
        List<Manifest.Entry> files = table.getManifest().entries();
        List<Manifest.Entry> newFiles = files.stream()
                .filter(file -> !outputsByFileId.containsKey(file.fileId()))
                .toList();
        if (!newFiles.isEmpty()) {
            fileRewrites
                    .renameColumns(tables, table, newFiles, renameColumn(table.getManifest()))
                    .forEach(rewrite ->
                            outputsByFileId.put(rewrite.inputs().getFirst().fileId(), rewrite.requireOutputs()));
        }
        return files.stream()
                .flatMap(file -> requireNonNull(outputsByFileId.get(file.fileId())).stream()
                        .map(output -> output.withDistribution(file.distribution())))
                .toList();
    }

    private static List<String> listColumnNames(Manifest table) {
        return table.schema().columns().stream().map(TableColumn::name).toList();
    }

    private void refuseSynchronizedTable(Manifest table, BlobReader blobs) {
        try {
            if (TableSynchronizer.hasSource(table, blobs)) {
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED,
                        "Table %s has the columns of its Iceberg or Delta source. Rename the column there, and run `table sync`"
                                .formatted(RelationName.formatKey(plan.tableName())));
            }
        } catch (IOException e) {
            throw CatalogDraft.createManifestError(e);
        }
    }

    /** Returns {@code table} with the new name, and without files. */
    private Manifest renameColumn(Manifest table) {
        List<TableColumn> columns = table.schema().columns().stream()
                .map(column -> new TableColumn(
                        mapName(column.name()),
                        column.type(),
                        column.distinctCount(),
                        column.averageSize(),
                        column.minimum(),
                        column.maximum()))
                .toList();
        return new Manifest(
                new TableSchema(
                        plan.tableName(),
                        ContentHash.compute(UUID.randomUUID().toString()),
                        columns,
                        table.schema().rowCount(),
                        null),
                table.replicaCount(),
                table.properties().renameColumns(this::mapName),
                /* isModified= */ true,
                List.of(),
                table.durationUnits().stream()
                        .map(unit -> new ColumnUnit(mapName(unit.columnName()), unit.unit(), unit.fileName()))
                        .toList(),
                table.loadHistory().recordRenaming(plan.oldName(), plan.newName()));
    }

    private String mapName(String columnName) {
        return columnName.equals(plan.oldName()) ? plan.newName() : columnName;
    }
}
