package dev.zaffre.bench.event;

/** The routine events that dashboards should not notice. */
public enum EventKind {
    /** A new version of {@code product}. */
    REPLACEMENT,
    /** New rows of {@code sales}. */
    APPEND,
    /** A restart of every worker, one or one rack at a time. */
    ROLLING_RESTART,
    /** A {@link #ROLLING_RESTART} that goes on with the coordinators. */
    ROLLING_UPGRADE
}
