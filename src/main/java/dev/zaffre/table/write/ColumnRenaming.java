package dev.zaffre.table.write;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.load.DurationUnits.ColumnUnit;
import dev.zaffre.table.load.TableSynchronizer;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.metadata.TableVersion;
import dev.zaffre.table.transaction.AccessEntries;
import dev.zaffre.table.transaction.CatalogDraft;
import dev.zaffre.table.transaction.CatalogUpdate;
import dev.zaffre.table.transaction.Definitions;
import dev.zaffre.table.transaction.Operation;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Renames a column of a table among {@code tables}. It rewrites every file, because a file has its columns by name. */
record ColumnRenaming(WritePlan.ColumnRenaming plan, TableSet tables, WriteServices services) {
    /** Blocks until the new files are stored. */
    PreparedWrite prepareWrite(WriteJob job, BlobReader blobs) {
        TableIdentity table = TableIdentity.read(tables, plan.tableName());
        TableVersion version = table.resolveIn(tables);
        Manifest read = version.getManifest();
        new Definitions(new CatalogUpdate(tables.getState())).requireRenamableColumns(table.name());
        refuseSynchronizedTable(read, blobs);
        Manifest renamed = renameColumn(read);
        List<Manifest.Entry> files = new FileRewrites(job, services)
                        .renameColumns(
                                tables,
                                version,
                                Manifest.listStoredColumns(renamed.schema().columns()),
                                renamed.properties())
                        .stream()
                        .flatMap(rewrite -> rewrite.requireOutputs().stream())
                        .toList();
        // A new id invalidates the concurrent writes, whose files have the old name.
        long tableId = ThreadLocalRandom.current().nextLong();
        Operation operation = (latest, update) -> {
            table.requireSameRows(read, latest, update, null);
            new Definitions(update).requireRenamableColumns(table.name());
            update.createTable(
                    table.name(),
                    tableId,
                    renameColumn(table.resolveIn(latest).getManifest())
                            .withEntries(services.workerCalls()
                                    .evacuateFiles(files, latest.getState().drainedWorkerIds())));
            AccessEntries.moveColumnGrants(update, Securable.ofRelation(table.name()), plan.oldName(), plan.newName());
        };
        return new PreparedWrite(operation, table.name(), () -> 0);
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
                table.loadHistory());
    }

    private String mapName(String columnName) {
        return columnName.equals(plan.oldName()) ? plan.newName() : columnName;
    }
}
