package dev.zaffre.memory;

/** The fractions of a memory limit at which a node reacts, in the order in which a filling pool reaches them. */
enum PressureThreshold {
    /** Flow-control windows shrink, and tasks that wait for a consumer release memory. */
    SHRINK_BUFFERS(0.5, 0.5, 0.5, 0.5),
    /** Sorts, aggregations and joins move their state to disk. */
    SPILL(0.65, 0.7, 0.75, 0.85),
    /** New attempts are rejected with BUSY. */
    REJECT(0.7, 0.75, 0.88, 0.97),
    /** A query whose memory has grown is paused. */
    PAUSE(0.78, 0.82, 0.9, 0.98),
    /** An allocation fails if its query has done little work. */
    ABORT(0.86, 0.86, 0.94, 1),
    /** An allocation fails. */
    CEILING(0.9, 0.9, 0.94, 1);

    /** For a query that holds more than its fair share. */
    final double aboveShare;

    final double withinShare;
    /** For the oldest overdue queries, because a stream of small interactive ones can keep a pool above the other two. */
    final double overdue;
    /** For an interactive query within its fair share. */
    final double interactive;

    PressureThreshold(double aboveShare, double withinShare, double overdue, double interactive) {
        this.aboveShare = aboveShare;
        this.withinShare = withinShare;
        this.overdue = overdue;
        this.interactive = interactive;
    }
}
