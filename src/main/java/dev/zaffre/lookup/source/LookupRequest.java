package dev.zaffre.lookup.source;

/**
 * Everything about one request for rows, except its keys.
 *
 * @param interactive whether a query that has used little CPU waits for it
 */
public record LookupRequest(Projection projection, int shardIndex, boolean interactive) {}
