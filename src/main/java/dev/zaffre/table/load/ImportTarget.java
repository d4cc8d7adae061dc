package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.external.TableField;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The table that a {@link SourceWriter} stores files for.
 *
 * @param propertyValues the table properties that the command names, unparsed
 * @param table the current version; absent for a new table
 * @param fields the columns to store; absent if they are those of the files
 */
public record ImportTarget(
        String tableName,
        int replicaCount,
        Set<String> drainedWorkerIds,
        Map<String, String> propertyValues,
        @Nullable TableVersion table,
        boolean isAppend,
        SourceOptions options,
        @Nullable List<TableField> fields) {
    public ImportTarget(
            String tableName,
            int replicaCount,
            Set<String> drainedWorkerIds,
            Map<String, String> propertyValues,
            @Nullable TableVersion table,
            boolean isAppend) {
        this(tableName, replicaCount, drainedWorkerIds, propertyValues, table, isAppend, SourceOptions.NONE, null);
    }

    ImportTarget withSource(SourceOptions newOptions, @Nullable List<TableField> newFields) {
        return new ImportTarget(
                tableName, replicaCount, drainedWorkerIds, propertyValues, table, isAppend, newOptions, newFields);
    }

    /** Returns the columns that the table keeps, which decide how partition values and timestamps are read. */
    public List<Column> listKnownColumns() {
        return isAppend && table != null
                ? Manifest.listStoredColumns(table.getManifest().schema().columns())
                : List.of();
    }
}
