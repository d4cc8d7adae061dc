package dev.zaffre.coordinator.query;

/** Whether a query's result outlives the coordinator's process. A query starts at NONE, and ends at most at PERSISTED. */
public enum Durability {
    /** Its client could not find it again. */
    NONE,
    /** It is persisted when the coordinator shuts down. */
    ON_SHUTDOWN,
    /** It is persisted as soon as it is spooled. */
    REQUESTED,
    PERSISTED;

    boolean needsPersistence(boolean isShuttingDown) {
        return this == REQUESTED || (this == ON_SHUTDOWN && isShuttingDown);
    }
}
