package dev.zaffre.table.metadata;

import dev.zaffre.columnar.Column;
import java.util.List;

/** The properties of a table that decide how its new files are written. Files for one layout must not be committed to another. */
public record TableLayout(
        List<Column> columns,
        List<String> partitionColumns,
        List<String> clusteringKey,
        int layoutId,
        int replicaCount) {
    public static TableLayout of(Manifest table) {
        List<Column> columns = Manifest.listStoredColumns(table.schema().columns());
        return new TableLayout(
                columns,
                PartitionPaths.listPartitionColumns(table),
                table.clusteringKey(),
                table.properties().layoutId(),
                table.replicaCount());
    }
}
