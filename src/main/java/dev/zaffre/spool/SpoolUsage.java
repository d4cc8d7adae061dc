package dev.zaffre.spool;

/** The space of all results; {@code committedBytes} also counts the unused part of reservations. */
public record SpoolUsage(long memoryBytes, long diskBytes, long committedBytes) {}
