package dev.zaffre.bench.load;

/** The workload's mixes of client classes. */
public enum Mix {
    /** Dashboards arrive on a schedule, and analysts keep their queries open for a fixed period. */
    STEADY,
    /** {@link #STEADY} beside ad hoc queries and changes. */
    LIVE,
    /** Every client submits again as soon as it has read its last page. */
    SATURATION
}
