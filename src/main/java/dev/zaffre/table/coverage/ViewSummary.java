package dev.zaffre.table.coverage;

/** A materialized view. Queries aggregate the {@code uncoveredRowCount} rows of its fact table themselves. */
public record ViewSummary(String factName, long uncoveredRowCount) {}
