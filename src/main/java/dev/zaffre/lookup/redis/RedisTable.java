package dev.zaffre.lookup.redis;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import java.util.List;

/**
 * A lookup table whose rows are hashes. A row's Redis key is {@code keyPrefix} followed by the text of its key column,
 * and each other column is the field of the same name.
 *
 * @param rowCount an estimate for the planner
 */
public record RedisTable(String name, String keyColumn, String keyPrefix, List<Column> columns, long rowCount) {
    private static final int ASSUMED_STRING_SIZE = 16;

    Type getKeyType() {
        return columns.stream()
                .filter(column -> column.name().equals(keyColumn))
                .findFirst()
                .orElseThrow()
                .type();
    }

    TableSchema createSchema(String version) {
        List<TableColumn> tableColumns = columns.stream()
                .map(column -> new TableColumn(
                        column.name(),
                        column.type(),
                        column.name().equals(keyColumn) ? rowCount : 0,
                        column.type().getLayout() == Layout.STRING ? ASSUMED_STRING_SIZE : Long.BYTES,
                        null,
                        null))
                .toList();
        return new TableSchema(name, version, tableColumns, rowCount, keyColumn);
    }
}
