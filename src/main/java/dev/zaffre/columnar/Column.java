package dev.zaffre.columnar;

/** The name and type of a column. */
public record Column(String name, Type type) {}
