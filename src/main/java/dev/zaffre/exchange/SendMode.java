package dev.zaffre.exchange;

/** When a stream's frames leave. */
public enum SendMode {
    /** As soon as there is credit. The task waits for that. */
    IMMEDIATE,
    /** The same, but the last frame, if it is small, may wait to share a packet with the messages of other queries. */
    BATCHED,
    /** Frames queue for as long as memory allows, so that the task works while the consumer still reads other streams. */
    RUN_AHEAD,
    /** The same, but only an empty message leaves until the consumer starts to read the stream. */
    ON_DEMAND;

    boolean runsAhead() {
        return this == RUN_AHEAD || this == ON_DEMAND;
    }
}
