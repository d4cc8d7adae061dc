package dev.zaffre.transport;

/** The header of a message or response that has no fields. */
public record Empty() {
    public static final Empty INSTANCE = new Empty();
}
