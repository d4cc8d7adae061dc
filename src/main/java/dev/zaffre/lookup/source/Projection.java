package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import java.util.List;

/**
 * The columns that are fetched from a lookup table.
 *
 * @param keyType the type of the keys that are sent, which has the layout and the scale of the table's key
 */
public record Projection(String tableName, Type keyType, List<Column> columns) {
    public List<Type> getColumnTypes() {
        return columns.stream().map(Column::type).toList();
    }
}
