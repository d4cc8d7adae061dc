package dev.zaffre.storage.statistics;

import dev.zaffre.columnar.Column;
import dev.zaffre.storage.parquet.ChunkStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a file whose leading column has its minimum or its maximum. A file that is cut by {@code range(a, b)} and spans two
 * values of {@code a} has wide bounds of {@code b}, but narrow ones within each boundary. A manifest keeps those among the file's
 * statistics, as if they belonged to further columns.
 */
public enum Boundary {
    MINIMUM,
    MAXIMUM;

    private static final String SEPARATOR = "\0";

    /** Returns whether {@code name} is that of a result of {@link #createColumn}. */
    public static boolean isBoundaryColumn(String name) {
        return name.startsWith(SEPARATOR);
    }

    /** Returns the column whose statistics are those of {@code column} within this boundary of {@code leadingColumn}. */
    public Column createColumn(Column leadingColumn, Column column) {
        return new Column(String.join(SEPARATOR, "", name(), leadingColumn.name(), column.name()), column.type());
    }

    public @Nullable String getBound(ChunkStatistics statistics) {
        return this == MINIMUM ? statistics.minimum() : statistics.maximum();
    }
}
