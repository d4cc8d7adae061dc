package dev.zaffre.plan;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the planner knows about one version of a table.
 *
 * @param version identifies the content; no other content of any table has had it. Empty for a lookup table
 *     that is only declared, because its store cannot describe it
 * @param lookupKey the unique key column of a lookup table; absent for a stored table
 * @param failure why the table's files could not be imported, or why a lookup table's name is ambiguous; a query that
 *     names the table fails
 */
public record TableSchema(
        String name,
        String version,
        List<TableColumn> columns,
        long rowCount,
        @Nullable String lookupKey,
        @Nullable String failure) {
    /**
     * Follows the name of a lookup table without an exact row count to name its existence probe: a table in which the key 0
     * has a row if a sample of the store finds any row of the lookup table.
     */
    public static final String PROBE_SUFFIX = "?probe";

    public TableSchema(
            String name, String version, List<TableColumn> columns, long rowCount, @Nullable String lookupKey) {
        this(name, version, columns, rowCount, lookupKey, null);
    }

    /** Returns false if {@code rowCount} is a declared estimate, which must not decide a result. */
    public boolean hasExactRowCount() {
        return !version.isEmpty();
    }

    /**
     * A column and its statistics, which are estimates and never decide a result.
     *
     * @param type absent if the column has an unsupported type, such as a list; only a query that uses it is refused
     * @param distinctCount 0 if unknown
     * @param averageSize the bytes of a value
     */
    public record TableColumn(
            String name,
            @Nullable Type type,
            long distinctCount,
            int averageSize,
            @Nullable Literal minimum,
            @Nullable Literal maximum) {}
}
