package dev.zaffre.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The waits of one query's tasks on one node for the lookup store. Thread-safe. */
public final class LookupWaits {
    /** A task needs time for the rows that it has awaited, so a wait counts for its duration divided by this beyond its end. */
    private static final int RECOVERY_DIVISOR = 4;

    private final LongSupplier clock;

    @GuardedBy("this")
    private final IdentityHashMap<CompletableFuture<?>, Long> startNanosByBlocker = new IdentityHashMap<>(0);

    /** The start of the waits that have followed each other without a gap, as those for the batches of a large join do. */
    @GuardedBy("this")
    private long seriesStartNanos;

    @GuardedBy("this")
    private long lastEndNanos;

    @GuardedBy("this")
    private long recoveryEndNanos;

    @GuardedBy("this")
    private long totalNanos;

    LookupWaits(LongSupplier clock) {
        this.clock = clock;
        recoveryEndNanos = clock.getAsLong();
    }

    /** Records that a task waits for {@code blocker}. A repeated call continues the same wait. */
    public void recordWait(CompletableFuture<?> blocker) {
        synchronized (this) {
            long nowNanos = clock.getAsLong();
            if (!isWaiting(0)) {
                seriesStartNanos = nowNanos;
            }
            if (startNanosByBlocker.putIfAbsent(blocker, nowNanos) != null) {
                return;
            }
        }
        var _ = blocker.whenComplete((_, _) -> endWait(blocker));
    }

    /** Returns whether a series of waits of at least {@code minWaitNanos} continues, or has just ended. */
    public synchronized boolean isWaiting(long minWaitNanos) {
        long nowNanos = clock.getAsLong();
        return startNanosByBlocker.isEmpty()
                ? nowNanos - recoveryEndNanos < 0 && lastEndNanos - seriesStartNanos >= minWaitNanos
                : nowNanos - seriesStartNanos >= minWaitNanos;
    }

    /** Returns the sum of all waits, including those that continue. */
    synchronized long getTotalNanos() {
        long nowNanos = clock.getAsLong();
        long sumNanos = totalNanos;
        for (long startNanos : startNanosByBlocker.values()) {
            sumNanos += nowNanos - startNanos;
        }
        return sumNanos;
    }

    private synchronized void endWait(CompletableFuture<?> blocker) {
        long nowNanos = clock.getAsLong();
        Long startNanos = startNanosByBlocker.remove(blocker);
        long waitNanos = startNanos == null ? 0 : nowNanos - startNanos;
        totalNanos += waitNanos;
        lastEndNanos = nowNanos;
        if (nowNanos + waitNanos / RECOVERY_DIVISOR - recoveryEndNanos > 0) {
            recoveryEndNanos = nowNanos + waitNanos / RECOVERY_DIVISOR;
        }
    }
}
