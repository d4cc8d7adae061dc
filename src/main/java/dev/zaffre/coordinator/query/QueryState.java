package dev.zaffre.coordinator.query;

/** The states that clients see. Any state can be followed by FAILED or CANCELLED, and these two are final. */
public enum QueryState {
    /** Admitted, with its reservation, but not started. */
    QUEUED,
    RUNNING,
    /** Every row is on the coordinator. */
    SPOOLED,
    FAILED,
    CANCELLED
}
