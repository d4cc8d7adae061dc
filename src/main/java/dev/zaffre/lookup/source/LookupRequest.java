package dev.zaffre.lookup.source;

/**
 * Everything about one request for rows, except its keys.
 *
 * @param interactive whether a query that has used little CPU waits for it
 * @param freshNanos the rows must have been current at this System.nanoTime or later
 */
public record LookupRequest(Projection projection, int shardIndex, boolean interactive, long freshNanos) {
    public LookupRequest(Projection projection, int shardIndex, boolean interactive) {
        this(projection, shardIndex, interactive, System.nanoTime());
    }
}
