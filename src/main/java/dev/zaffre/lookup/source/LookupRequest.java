package dev.zaffre.lookup.source;

import org.jspecify.annotations.Nullable;

/**
 * Everything about one request for rows, except its keys.
 *
 * @param interactive whether a query that has used little CPU waits for it
 * @param freshNanos the rows must have been current at this System.nanoTime or later
 * @param epoch of the change stream that is to invalidate the rows, from any client of the store; null if there is none
 */
public record LookupRequest(
        Projection projection,
        int shardIndex,
        boolean interactive,
        long freshNanos,
        @Nullable String epoch) {
    public LookupRequest(Projection projection, int shardIndex, boolean interactive) {
        this(projection, shardIndex, interactive, System.nanoTime(), null);
    }
}
