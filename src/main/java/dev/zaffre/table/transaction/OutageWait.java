package dev.zaffre.table.transaction;

import dev.zaffre.table.catalog.ReplicaLocations;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Gives lost workers the time of a restart to return, before a write fails for their absence. */
public final class OutageWait {
    /** As long as a query waits for a lost worker. */
    static final Duration TIMEOUT = Duration.ofSeconds(16);

    /** Above the 10 s in which no admitted write may fail, and below the 15 s in which changes resume. */
    private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(12);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private OutageWait() {}

    /** Blocks until {@code isAvailable}, which may throw. The timeout counts from the loss, so the steps of a write share it. */
    public static void awaitWorkers(ReplicaLocations locations, BooleanSupplier isAvailable) {
        waitWhile(() -> !isAvailable.getAsBoolean() && locations.hasRecentLoss(LOSS_TIMEOUT));
    }

    /** Blocks while {@code condition} holds, for at most {@link #TIMEOUT}. */
    static void waitWhile(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (condition.getAsBoolean()
                && System.nanoTime() - deadlineNanos < 0
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
