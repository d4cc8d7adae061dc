package dev.zaffre.lookup.source;

/**
 * A position in the change stream of one shard of one table.
 *
 * @param epoch identifies a stream without gaps, and never repeats; positions of different epochs cannot be compared
 * @param changeCount the number of changed keys that precede this position in the epoch
 */
public record StreamPosition(String epoch, long changeCount) {}
