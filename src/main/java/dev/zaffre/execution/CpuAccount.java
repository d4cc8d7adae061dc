package dev.zaffre.execution;

import java.util.concurrent.atomic.AtomicLong;

/** The CPU time that one query has used on one node, which sets its priority for CPU, network and lookups. */
public final class CpuAccount {
    /** The CPU time, in milliseconds, at which a query moves to the next level. */
    private static final long[] LEVEL_LIMITS = {15, 150, 1_000, 2_000};
    /** A query that is known to be long leaves the interactive levels to others, and soon joins the queue of its kind. */
    private static final long[] LONG_QUERY_LEVEL_LIMITS = {0, 0, 100, 2_000};

    private static final int SHARED_BUILD_LEVEL = 6;

    /** The CPU time after which a query goes behind the others of its level. */
    private static final long TURN_NANOS = 5_000_000_000L;

    private final AtomicLong usedNanos = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private volatile long turnStartNanos = startNanos;
    private final WorkClass workClass;
    private volatile boolean isStreaming;

    /** Creates the account of a query that is not known to be long. */
    public CpuAccount() {
        this(WorkClass.SHORT);
    }

    public CpuAccount(WorkClass workClass) {
        this.workClass = workClass;
    }

    /** Returns the System.nanoTime at which the query arrived on this node. */
    public long getStartNanos() {
        return startNanos;
    }

    /** Returns the System.nanoTime at which the query arrived on this node, or last used up a turn. */
    public long getTurnStartNanos() {
        return turnStartNanos;
    }

    public long getUsedNanos() {
        return usedNanos.get();
    }

    /** Returns the priority level: from 0, the most urgent, to 5 for a query, and 6 for a shared build. */
    public int getLevel() {
        if (workClass == WorkClass.SHARED_BUILD) {
            return SHARED_BUILD_LEVEL;
        }
        long[] levelLimits = workClass == WorkClass.LONG ? LONG_QUERY_LEVEL_LIMITS : LEVEL_LIMITS;
        long usedMillis = usedNanos.get() / 1_000_000;
        int level = 0;
        while (level < levelLimits.length && usedMillis >= levelLimits[level]) {
            level++;
        }
        return level == levelLimits.length && isStreaming ? level + 1 : level;
    }

    /**
     * Records that result rows leave as they are scanned. Once the query is long, it yields to sorts and aggregations,
     * which hold memory and whose clients have no rows yet.
     */
    public void markStreaming() {
        isStreaming = true;
    }

    /** Returns whether the query is still short enough to go ahead of bulk traffic. */
    public boolean isInteractive() {
        return getLevel() <= 1;
    }

    void add(long nanos) {
        long previousNanos = usedNanos.getAndAdd(nanos);
        if ((previousNanos + nanos) / TURN_NANOS > previousNanos / TURN_NANOS) {
            turnStartNanos = System.nanoTime();
        }
    }
}
