package dev.zaffre.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The time, timers and threads of event-driven code. A simulation replaces all three with one ordered queue. */
public interface EventClock extends Executor {
    /** Returns a value like that of System.nanoTime. */
    long getNanos();

    /** Runs {@code action}, which must not block, after {@code delay}. Running the result cancels that. */
    Runnable schedule(Duration delay, Runnable action);

    /** Like {@link #schedule}, unless {@code future} completes first. It is cheaper, and may be 20 ms late. */
    void runOnTimeout(CompletableFuture<?> future, Duration timeout, Runnable action);

    /** Runs {@code task}, which may block, later and not within this call. */
    @Override
    void execute(Runnable task);

    default Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(getNanos() - startNanos);
    }
}
