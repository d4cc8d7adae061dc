package dev.zaffre.client;

/** A decoded page, with the row count and the end flag that the server reported. */
public record Page<T>(long rowCount, boolean isEndOfResults, T content) {}
