package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The part of a change stream from the start of a {@link ChangeRequest} to a barrier.
 *
 * @param barrier follows every change that the store confirmed before the request. It is null while the store offers no
 *     stream, and no row that was read before the request is then known to be current.
 * @param keys one column with the keys that were inserted, updated, deleted or have expired, possibly with duplicates. Row
 *     {@code i} is the change after position {@code start.changeCount() + i}. It is null for a gap: the request has no
 *     start, or one of another epoch, or one that is no longer retained, so any key may have changed before the barrier.
 * @param rows if the store sends them, one for each key as in {@link LookupResult#rows}, read at the barrier or later. A row
 *     that an earlier response to the same subscriber had is UNPROCESSED.
 * @param serverSetId identifies the servers and the keys whose changes the stream reports, equally on every client. It is constant
 *     within an epoch, and empty without a barrier.
 */
public record Changes(
        @Nullable StreamPosition barrier,
        @Nullable Batch keys,
        @Nullable Batch rows,
        String serverSetId) {
    public static final Changes UNAVAILABLE = new Changes(null, null);

    /** Creates changes without rows, of a store whose epochs are the same on every client. */
    public Changes(@Nullable StreamPosition barrier, @Nullable Batch keys) {
        this(barrier, keys, null, barrier == null ? "" : barrier.epoch());
    }

    public boolean isGap() {
        return keys == null;
    }
}
