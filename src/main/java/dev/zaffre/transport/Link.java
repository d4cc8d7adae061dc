package dev.zaffre.transport;

/** Carries the messages of one {@link Connection} to its peer. Thread-safe. */
interface Link {
    /** Takes ownership of {@code message}; drops it if the link is closed. */
    void sendMessage(Message message);

    void close();
}
