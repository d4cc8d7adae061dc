package dev.zaffre.table.catalog;

/** A worker that {@code isDrained} gets no files, and no work from the queries that see this entry. */
public record WorkerEntry(boolean isDrained) {}
