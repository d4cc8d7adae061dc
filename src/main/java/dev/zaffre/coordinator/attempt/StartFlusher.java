package dev.zaffre.coordinator.attempt;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends the batched starts of a burst of queries together, with the first start that finds no other query being planned. If no
 * such start follows, they leave after {@code transport.batch_delay}. Thread-safe.
 */
public final class StartFlusher {
    /** A statement whose planning takes longer is not waited for. */
    static final long MAX_PLANNING_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final Runnable flushAction;
    private final LongSupplier clock;
    private final AtomicInteger planningCount = new AtomicInteger();
    private volatile long lastPlanningStartNanos;

    /** {@code clock} gives System.nanoTime. */
    public StartFlusher(Runnable flushAction, LongSupplier clock) {
        this.flushAction = flushAction;
        this.clock = clock;
    }

    /** Runs {@code planning}, after which a query is expected to start. */
    public <T> T trackPlanning(Supplier<T> planning) {
        lastPlanningStartNanos = clock.getAsLong();
        planningCount.incrementAndGet();
        try {
            return planning.get();
        } finally {
            planningCount.decrementAndGet();
        }
    }

    /** Call it after the starts of an attempt have been queued. */
    void handleStart() {
        if (planningCount.get() == 0 || clock.getAsLong() - lastPlanningStartNanos > MAX_PLANNING_NANOS) {
            flushAction.run();
        }
    }
}
