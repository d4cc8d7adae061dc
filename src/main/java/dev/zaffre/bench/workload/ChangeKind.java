package dev.zaffre.bench.workload;

import java.time.Duration;

/** The kinds of change of the live mix. The changes of each kind but ingestion run one after the other. */
public enum ChangeKind {
    INGESTION("ingestion", Duration.ofSeconds(1), Duration.ofSeconds(2)),
    PRODUCT("product change", Duration.ofMinutes(10), Duration.ofMinutes(1)),
    CORRECTION("correction", Duration.ofMinutes(1), Duration.ofSeconds(30)),
    ERASURE("erasure", Duration.ofHours(1), Duration.ofMinutes(10));

    private final String className;
    private final Duration interval;
    private final Duration bound;

    ChangeKind(String className, Duration interval, Duration bound) {
        this.className = className;
        this.interval = interval;
        this.bound = bound;
    }

    /** Returns the name of its row in a report. */
    public String getClassName() {
        return className;
    }

    /** Returns the time between two changes of a business day. */
    public Duration getInterval() {
        return interval;
    }

    /** Returns the time within which a change should be visible. */
    public Duration getBound() {
        return bound;
    }
}
