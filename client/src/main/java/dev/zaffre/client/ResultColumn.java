package dev.zaffre.client;

/** A column of a result, with its SQL type as the server spells it, such as {@code DECIMAL(12,2)}. */
public record ResultColumn(String name, String type) {}
