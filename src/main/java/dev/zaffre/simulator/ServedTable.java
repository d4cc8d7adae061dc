package dev.zaffre.simulator;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.RowFormat;
import dev.zaffre.lookup.table.RowTable;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a table in memory. Immutable.
 *
 * @param columns the columns of {@code format}
 * @param partitions one for each partition of {@code PartitionedKeys}
 * @param updatedKeys absent unless rows are updated at random
 */
record ServedTable(
        TableSchema schema,
        Type keyType,
        List<Column> columns,
        RowFormat format,
        List<RowTable> partitions,
        @Nullable KeyDistribution updatedKeys) {

    /** Returns the index of each projected column. Throws INVALID_REQUEST if the projection does not fit the table. */
    int[] resolveProjection(Projection projection) {
        Type requestType = projection.keyType();
        if (requestType.getLayout() != keyType.getLayout() || requestType.scale() != keyType.scale()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Lookup table " + schema.name() + " has keys of type " + keyType + ", not " + requestType);
        }
        return projection.columns().stream().mapToInt(this::findColumn).toArray();
    }

    private int findColumn(Column column) {
        int columnIndex = columns.indexOf(column);
        if (columnIndex < 0) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Lookup table " + schema.name() + " has no column " + column.name() + " of type " + column.type());
        }
        return columnIndex;
    }
}
