package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.TableField;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import java.time.ZoneId;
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
 * @param copyTarget present if the files are stored for a {@code COPY} into another table
 */
public record ImportTarget(
        String tableName,
        int replicaCount,
        Set<String> drainedWorkerIds,
        Map<String, String> propertyValues,
        @Nullable TableVersion table,
        boolean isAppend,
        SourceOptions options,
        @Nullable List<TableField> fields,
        @Nullable CopyTarget copyTarget) {
    /** The columns that a {@code COPY} assigns, and the zone of its session. */
    public record CopyTarget(List<Column> columns, ZoneId zone) {}

    public ImportTarget(
            String tableName,
            int replicaCount,
            Set<String> drainedWorkerIds,
            Map<String, String> propertyValues,
            @Nullable TableVersion table,
            boolean isAppend) {
        this(
                tableName,
                replicaCount,
                drainedWorkerIds,
                propertyValues,
                table,
                isAppend,
                SourceOptions.NONE,
                null,
                null);
    }

    ImportTarget withSource(SourceOptions newOptions, @Nullable List<TableField> newFields) {
        return new ImportTarget(
                tableName,
                replicaCount,
                drainedWorkerIds,
                propertyValues,
                table,
                isAppend,
                newOptions,
                newFields,
                copyTarget);
    }

    public ImportTarget withCopyTarget(@Nullable CopyTarget newTarget) {
        return new ImportTarget(
                tableName, replicaCount, drainedWorkerIds, propertyValues, table, isAppend, options, fields, newTarget);
    }

    /** Returns the columns that the table keeps, which decide how partition values are read. */
    public List<Column> listKnownColumns() {
        return isAppend && table != null
                ? Manifest.listStoredColumns(table.getManifest().schema().columns())
                : List.of();
    }
}
