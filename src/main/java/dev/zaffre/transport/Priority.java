package dev.zaffre.transport;

/** The send queue of a message. Messages of one priority on one connection arrive in the order of sending. */
public enum Priority {
    /** Small messages, which bypass all queued data. */
    CONTROL,
    /**
     * Like CONTROL, but the message waits for others to share its packet: until its connection sends any other priority,
     * until {@link Transport#flushBatches}, or for {@code transport.batch_delay}.
     */
    BATCHED,
    /** Data of queries that have used little CPU. */
    INTERACTIVE,
    /** Other data. It gets a fixed minimum share of the connection while INTERACTIVE data is queued. */
    BULK
}
