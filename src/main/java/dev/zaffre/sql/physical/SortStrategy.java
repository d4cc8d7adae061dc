package dev.zaffre.sql.physical;

/** How an ORDER BY without a limit is distributed. */
public enum SortStrategy {
    /** Chosen from the estimated row count. */
    AUTO,
    /** Each task sorts its rows, and a tree merges them. */
    MERGE,
    /** Scanned rows are partitioned into ranges, which are sorted apart and concatenated. */
    RANGE
}
