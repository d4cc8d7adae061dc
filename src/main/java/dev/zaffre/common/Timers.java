package dev.zaffre.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules periodic tasks. */
public final class Timers {
    private static final Logger LOGGER = LoggerFactory.getLogger(Timers.class);

    private Timers() {}

    /**
     * Runs {@code task} after each {@code interval}, until the result is cancelled or {@code executor} stops. An exception
     * is logged; the executor alone would silently end the task for good.
     */
    @CanIgnoreReturnValue
    public static Future<?> scheduleRepeatedly(ScheduledExecutorService executor, Duration interval, Runnable task) {
        return scheduleRepeatedly(executor, interval, interval, task);
    }

    /** The same, with the first run after {@code firstDelay}. */
    public static Future<?> scheduleRepeatedly(
            ScheduledExecutorService executor, Duration firstDelay, Duration interval, Runnable task) {
        return executor.scheduleWithFixedDelay(
                () -> runLogged(task), firstDelay.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** The same on {@code clock}, until {@code end} completes. */
    public static void scheduleRepeatedly(
            EventClock clock, Duration firstDelay, Duration interval, CompletableFuture<?> end, Runnable task) {
        var _ = clock.schedule(firstDelay, () -> {
            if (!end.isDone()) {
                runLogged(task);
                scheduleRepeatedly(clock, interval, interval, end, task);
            }
        });
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOGGER.error("A periodic task failed", e);
        }
    }
}
