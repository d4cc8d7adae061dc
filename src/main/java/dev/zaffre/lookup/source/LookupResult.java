package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;

/**
 * The answer to one request.
 *
 * @param version the data version that the rows were read from
 * @param rows one row for each key, in the order of the keys: the projected columns, which are NULL unless the key was
 *     found, and then an INTEGER status
 */
public record LookupResult(String version, Batch rows) {
    /** The store did not process the key, which must be requested again. */
    public static final int UNPROCESSED = 0;

    public static final int ABSENT = 1;
    public static final int FOUND = 2;

    public long getStatus(int row) {
        return rows.columns().getLast().getLong(row);
    }
}
