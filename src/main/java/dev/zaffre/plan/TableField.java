package dev.zaffre.plan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table, and how it is found in a Parquet file.
 *
 * @param type absent if Zaffre does not support it
 * @param id the Parquet field id, or {@link #NO_ID}
 * @param storedNames its names in a file without field ids
 * @param missingValue its value in a file that lacks it; absent for NULL
 */
public record TableField(
        String name,
        @Nullable Type type,
        int id,
        List<String> storedNames,
        @Nullable Literal missingValue) {
    public static final int NO_ID = -1;

    /** Returns the field that is found by the name of {@code column}. */
    public static TableField ofColumn(Column column) {
        return new TableField(column.name(), column.type(), NO_ID, List.of(column.name()), null);
    }

    public Column toColumn() {
        return new Column(name, requireNonNull(type));
    }
}
