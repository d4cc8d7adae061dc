package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells an overload of the interactive class from a burst or a stall, and decides how much batch work runs beside it. The
 * response time is estimated by Little's law, from the queries that wait or run and the rate at which they end.
 *
 * <p>A burst ends by itself, and during a stall, as after a start or the loss of a worker, fewer queries end than before. Neither
 * is a reason to refuse queries. An overload is a backlog that keeps growing although queries end as fast as before. Thread-safe.
 */
public final class InteractiveLoad {
    private static final double TICK_SECONDS = 0.1;
    private static final double RATE_WINDOW_SECONDS = 0.5;

    /** The window of the rate and of the response time without a backlog. */
    private static final double BASELINE_WINDOW_SECONDS = 10;

    /** Below this many queries a second, a rate shows nothing about the capacity. */
    private static final double MIN_BASELINE_RATE = 10;

    /** A backlog that has grown for this long is no burst. */
    private static final double MIN_GROWTH_SECONDS = 0.3;

    /** An overload ends this long after its last refusal. */
    private static final double RECOVERY_SECONDS = 2;

    /** Without any delay of interactive queries, the batch load rises from its minimum to its maximum in this time. */
    private static final double BATCH_RAMP_SECONDS = 10;

    /** Of {@code coordinator.max_queue_wait}. In an overload, a backlog only makes every query late. */
    private static final int OVERLOAD_WAIT_DIVISOR = 200;

    private final LongSupplier clock;
    private final double maxDelaySeconds;
    private final int minAdmittedCount;

    @GuardedBy("this")
    private long tickNanos;

    /** The queries that wait for a permit or hold one. */
    @GuardedBy("this")
    private int queryCount;

    /** The lowest {@link #queryCount} of this tick, which a short burst does not raise, and that of the previous one. */
    @GuardedBy("this")
    private int backlog;

    @GuardedBy("this")
    private int previousBacklog;

    /** The queries that wait for an image. They are no backlog, but batch work would delay their builds. */
    @GuardedBy("this")
    private int blockedCount;

    @GuardedBy("this")
    private int endedCount;

    @GuardedBy("this")
    private double endRate;

    @GuardedBy("this")
    private double baselineRate;

    @GuardedBy("this")
    private double baselineSeconds;

    @GuardedBy("this")
    private double growthSeconds;

    @GuardedBy("this")
    private double remainingOverloadSeconds;

    @GuardedBy("this")
    private double batchFraction;

    /**
     * Creates the meter of an idle class.
     *
     * @param maxDelay what a query may wait in an overload, in addition to twice the usual response time
     * @param minAdmittedCount this many queries are never an overload
     */
    InteractiveLoad(LongSupplier clock, Duration maxDelay, int minAdmittedCount) {
        this.clock = clock;
        this.minAdmittedCount = minAdmittedCount;
        maxDelaySeconds = maxDelay.toNanos() / 1e9;
        tickNanos = clock.getAsLong();
    }

    public static InteractiveLoad create(Configuration configuration, EventClock clock) {
        return new InteractiveLoad(
                clock::getNanos,
                configuration.get(SchedulingSettings.MAX_QUEUE_WAIT).dividedBy(OVERLOAD_WAIT_DIVISOR),
                configuration.get(SchedulingSettings.RUNNING_SMALL_QUERIES));
    }

    synchronized void addQuery() {
        advanceTicks();
        queryCount++;
    }

    /** With {@code hasRun}, the query has held a permit. */
    synchronized void removeQuery(boolean hasRun) {
        advanceTicks();
        backlog = Math.min(backlog, --queryCount);
        endedCount += hasRun ? 1 : 0;
    }

    synchronized void changeBlockedCount(int difference) {
        advanceTicks();
        blockedCount += difference;
    }

    synchronized boolean isOverloaded() {
        advanceTicks();
        return remainingOverloadSeconds > 0;
    }

    /** Starts or extends an overload. */
    synchronized void recordRefusal() {
        advanceTicks();
        remainingOverloadSeconds = RECOVERY_SECONDS;
    }

    /** Returns whether the class is overloaded, and another query would take too long. */
    synchronized boolean isFull() {
        return isOverloaded() && queryCount >= getMaxCount();
    }

    /** Returns the part of the batch limit, from 0 to 1, that leaves interactive queries their usual response time. */
    synchronized double getBatchFraction() {
        advanceTicks();
        return queryCount + blockedCount == 0 && endRate < 1 ? 1 : batchFraction;
    }

    @GuardedBy("this")
    private double getMaxCount() {
        return Math.max(minAdmittedCount, endRate * (maxDelaySeconds + 2 * baselineSeconds));
    }

    @GuardedBy("this")
    private void advanceTicks() {
        double seconds = (clock.getAsLong() - tickNanos) / 1e9;
        if (seconds < TICK_SECONDS) {
            return;
        }
        tickNanos += (long) (seconds * 1e9);
        endRate = computeMean(endRate, endedCount / seconds, seconds / RATE_WINDOW_SECONDS);
        double responseSeconds = backlog / Math.max(1, endRate);
        boolean isDelayed =
                backlog > minAdmittedCount / 8 && responseSeconds > maxDelaySeconds / 4 + 2 * baselineSeconds;
        if (backlog <= minAdmittedCount && remainingOverloadSeconds <= 0) {
            // With so few queries, the response time is their own. A stall must hardly move it.
            double sampleSeconds = Math.min(responseSeconds, maxDelaySeconds / 4 + 2 * baselineSeconds);
            baselineSeconds = computeMean(baselineSeconds, sampleSeconds, seconds / BASELINE_WINDOW_SECONDS);
        }
        if (!isDelayed) {
            baselineRate = computeMean(baselineRate, endRate, seconds / BASELINE_WINDOW_SECONDS);
        }
        growthSeconds = backlog > previousBacklog ? growthSeconds + seconds : 0;
        remainingOverloadSeconds -= seconds;
        if (growthSeconds >= MIN_GROWTH_SECONDS
                && backlog >= getMaxCount()
                && baselineRate >= MIN_BASELINE_RATE
                && Math.min(endRate, endedCount / seconds) >= baselineRate) {
            remainingOverloadSeconds = RECOVERY_SECONDS;
        }
        if (isDelayed || blockedCount > minAdmittedCount / 8) {
            batchFraction /= 2;
        } else if (endedCount > 0) {
            batchFraction = Math.min(1, batchFraction + Math.min(seconds, 1) / BATCH_RAMP_SECONDS);
        }
        previousBacklog = backlog;
        backlog = queryCount;
        endedCount = 0;
    }

    private static double computeMean(double mean, double sample, double weight) {
        return mean + (sample - mean) * Math.min(1, weight);
    }
}
