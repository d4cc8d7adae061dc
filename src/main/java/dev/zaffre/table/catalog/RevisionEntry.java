package dev.zaffre.table.catalog;

/** Gets a random {@code value} whenever a set of entries grows, so that a commit can depend on the set. */
public record RevisionEntry(long value) {}
