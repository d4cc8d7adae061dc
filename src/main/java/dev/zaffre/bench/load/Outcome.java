package dev.zaffre.bench.load;

/** How a query ended, from its client's point of view. */
public enum Outcome {
    /** The client read the last row. */
    COMPLETED,
    /** The client closed the query earlier, as its plan says. */
    CLOSED,
    /** Every coordinator answered BUSY. */
    REFUSED,
    /** The load generator had too many open queries to send it. */
    UNSENT,
    /** An error, or a timeout. */
    FAILED,
    /** A page broke the paging contract. */
    WRONG
}
