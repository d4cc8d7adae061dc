package dev.zaffre.plan;

/** Bounds of the non-NULL values, in their stored form, of an image column that has the LONG layout. */
public record ColumnBounds(int columnIndex, long minimum, long maximum) {}
