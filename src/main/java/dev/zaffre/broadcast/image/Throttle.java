package dev.zaffre.broadcast.image;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Limits the background work on images to a share of a worker's cores while the worker runs queries. That work runs
 * outside the task scheduler, so its loops call {@link #pauseIfDue} after each batch. Thread-safe.
 */
public final class Throttle {
    private static final double CPU_SHARE = 0.25;
    /** A worker that has started no query for this long is not throttled. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(5);
    /** A longer step has waited for the disk or the network. */
    private static final Duration MAX_STEP_TIME = Duration.ofMillis(10);

    private static final ScopedValue<Work> CURRENT_WORK = ScopedValue.newInstance();

    private final class Work {
        final BooleanSupplier isBackground;
        long stepStartNanos = System.nanoTime();

        Work(BooleanSupplier isBackground) {
            this.isBackground = isBackground;
        }

        void endStep(long cpuNanos) {
            if (isBackground.getAsBoolean() && System.nanoTime() - lastQueryNanos < IDLE_TIME.toNanos()) {
                cpuMicros.acquire((int) (Math.min(cpuNanos, MAX_STEP_TIME.toNanos()) / 1000) + 1);
            }
            stepStartNanos = System.nanoTime();
        }
    }

    private final RateLimiter cpuMicros;
    private volatile long lastQueryNanos = System.nanoTime() - IDLE_TIME.toNanos();

    public Throttle(int cpuCount) {
        cpuMicros = RateLimiter.create(CPU_SHARE * cpuCount * 1_000_000);
    }

    /** Charges the time since the previous call. It does nothing outside {@link #runWork}. */
    public static void pauseIfDue() {
        if (CURRENT_WORK.isBound()) {
            Work work = CURRENT_WORK.get();
            work.endStep(System.nanoTime() - work.stepStartNanos);
        }
    }

    /** Charges {@code cpuTime}, for a step whose work other threads do. */
    public static void pauseIfDue(Duration cpuTime) {
        if (CURRENT_WORK.isBound()) {
            CURRENT_WORK.get().endStep(cpuTime.toNanos());
        }
    }

    public void recordQuery() {
        lastQueryNanos = System.nanoTime();
    }

    /** Runs {@code work} on this thread, and throttles it while {@code isBackground} is true. */
    public void runWork(BooleanSupplier isBackground, Runnable work) {
        ScopedValue.where(CURRENT_WORK, new Work(isBackground)).run(work);
    }

    /** Like {@link #runWork}, with a result. */
    public <T> T callWork(BooleanSupplier isBackground, Supplier<T> work) {
        return ScopedValue.where(CURRENT_WORK, new Work(isBackground)).call(work::get);
    }
}
