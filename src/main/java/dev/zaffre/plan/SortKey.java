package dev.zaffre.plan;

/** One column of a sort order. */
public record SortKey(int columnIndex, boolean descending, boolean nullsFirst) {}
