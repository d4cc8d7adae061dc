package dev.zaffre.lookup.source;

import org.jspecify.annotations.Nullable;

/**
 * Everything about one request for rows, except its keys.
 *
 * @param interactive whether a query that has used little CPU waits for it
 * @param freshNanos the rows must have been current at this time or later
 * @param serverSetId the {@link Changes#serverSetId} of the stream that is to invalidate the rows; null if there is none
 */
public record LookupRequest(
        Projection projection,
        int shardIndex,
        boolean interactive,
        long freshNanos,
        @Nullable String serverSetId) {
    public LookupRequest(Projection projection, int shardIndex, boolean interactive) {
        this(projection, shardIndex, interactive, System.nanoTime(), null);
    }
}
