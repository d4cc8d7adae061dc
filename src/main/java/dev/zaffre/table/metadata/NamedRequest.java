package dev.zaffre.table.metadata;

/**
 * An append with an explicit request id, as a manifest of stored format 4 recorded it.
 *
 * @param contentId a hash of its files and its predicate
 */
public record NamedRequest(String requestId, String contentId, boolean hasRows, long epochMillis) {}
