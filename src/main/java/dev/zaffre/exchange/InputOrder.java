package dev.zaffre.exchange;

/** How a task reads its input streams. */
public enum InputOrder {
    /** As frames arrive. */
    ARRIVAL,
    /** One stream to its end, then the next. */
    SEQUENTIAL,
    /** Merged by a sort order. */
    MERGED
}
