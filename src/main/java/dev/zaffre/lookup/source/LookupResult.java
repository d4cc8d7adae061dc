package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one request.
 *
 * @param rows one row for each key, in the order of the keys: the projected columns, which are NULL unless the key was
 *     found, and then an INTEGER status
 * @param expiryNanos for each row, the System.nanoTime until which the stream of {@link LookupRequest#serverSetId} reports its
 *     changes. It is null if no row has such a limit, or the request has no stream.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record LookupResult(Batch rows, long @Nullable [] expiryNanos) {
    /** The store did not process the key, which must be requested again. */
    public static final int UNPROCESSED = 0;

    public static final int ABSENT = 1;
    public static final int FOUND = 2;

    /** Added to the time of a read, it gives the expiry of a row without a time to live. */
    public static final long UNLIMITED_NANOS = TimeUnit.DAYS.toNanos(36_500);

    public LookupResult(Batch rows) {
        this(rows, null);
    }

    public long getStatus(int row) {
        return rows.columns().getLast().getLong(row);
    }
}
