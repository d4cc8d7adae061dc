package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Type;

/** A table, and the type in which joins send its keys. */
public record FeedId(String tableName, Type keyType) {}
