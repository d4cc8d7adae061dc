package dev.zaffre.bench.history;

/** The rows of {@code table} whose {@code partition_id} is {@code id}. One client changes them, one change at a time. */
public record Partition(String table, int id) {}
