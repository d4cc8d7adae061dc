package dev.zaffre.execution;

import java.util.concurrent.atomic.AtomicLong;

/** The CPU time that one query has used on one node, which sets its priority for CPU, network and lookups. */
public final class CpuAccount {
    /** The CPU time, in milliseconds, at which a query moves to the next level. */
    private static final long[] LEVEL_LIMITS = {15, 60, 250, 2_000};

    static final int LEVEL_COUNT = LEVEL_LIMITS.length + 1;

    private final AtomicLong usedNanos = new AtomicLong();
    private final long startNanos = System.nanoTime();

    /** Returns the System.nanoTime at which the query arrived on this node. */
    public long getStartNanos() {
        return startNanos;
    }

    public long getUsedNanos() {
        return usedNanos.get();
    }

    /** Returns the priority level, from 0, the most urgent, to 4. */
    public int getLevel() {
        long usedMillis = usedNanos.get() / 1_000_000;
        int level = 0;
        while (level < LEVEL_LIMITS.length && usedMillis >= LEVEL_LIMITS[level]) {
            level++;
        }
        return level;
    }

    /** Returns whether the query is still short enough to go ahead of bulk traffic. */
    public boolean isInteractive() {
        return getLevel() <= 1;
    }

    void add(long nanos) {
        usedNanos.addAndGet(nanos);
    }
}
