package dev.zaffre.bench.load;

/** The workload's mixes of client classes. */
public enum Mix {
    /** Dashboards arrive on a schedule, and analysts keep their queries open for a fixed period. */
    STEADY,
    /** The dashboards and analysts of {@link #STEADY}, which every worker of a large cluster serves. */
    SHARE,
    /** Every client submits again as soon as it has read its last page. */
    SATURATION
}
