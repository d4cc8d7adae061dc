package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns that are fetched from a lookup table.
 *
 * @param keyType the type of the keys that are sent, which has the layout and the scale of the table's key
 */
public record Projection(String tableName, Type keyType, List<Column> columns) {
    public List<Type> getColumnTypes() {
        return columns.stream().map(Column::type).toList();
    }

    /** Returns the index in this projection of each of {@code someColumns}. */
    public int[] findColumnIndexes(List<Column> someColumns) {
        return someColumns.stream().mapToInt(columns::indexOf).toArray();
    }

    /** Returns a projection that also has {@code addedColumns}. Its columns are sorted, so that equal sets are equal. */
    public Projection withColumns(List<Column> addedColumns) {
        return new Projection(
                tableName,
                keyType,
                Stream.concat(columns.stream(), addedColumns.stream())
                        .distinct()
                        .sorted(Comparator.comparing(Column::name))
                        .toList());
    }
}
