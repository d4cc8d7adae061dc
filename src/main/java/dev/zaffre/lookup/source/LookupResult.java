package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one request.
 *
 * @param version the data version that the rows were read from
 * @param position the rows, absent ones included, reflect every change before this position, and each change that they do
 *     not reflect follows it in the stream. It is null for a read outside any stream, which no later query may use.
 * @param rows one row for each key, in the order of the keys: the projected columns, which are NULL unless the key was
 *     found, and then an INTEGER status
 */
public record LookupResult(String version, @Nullable StreamPosition position, Batch rows) {
    /** The store did not process the key, which must be requested again. */
    public static final int UNPROCESSED = 0;

    public static final int ABSENT = 1;
    public static final int FOUND = 2;

    public LookupResult(String version, Batch rows) {
        this(version, null, rows);
    }

    public long getStatus(int row) {
        return rows.columns().getLast().getLong(row);
    }
}
