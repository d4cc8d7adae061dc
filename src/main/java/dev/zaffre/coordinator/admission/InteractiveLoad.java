package dev.zaffre.coordinator.admission;

import java.util.function.IntSupplier;

/**
 * Tells an overload of a {@link Backlog} from a burst or a stall, and decides how much batch work runs beside it.
 *
 * <p>A burst ends by itself, and during a stall, as after a start or the loss of a worker, fewer queries end than usually arrive.
 * Neither is a reason to refuse queries early. An overload is a backlog that keeps growing although the usual load would be served.
 * Not thread-safe.
 */
final class InteractiveLoad {
    private static final double TICK_SECONDS = 0.1;
    private static final double RATE_WINDOW_SECONDS = 0.5;
    private static final double USUAL_WINDOW_SECONDS = 30;

    private static final double SURGE_FACTOR = 1.25;

    /** Fewer submissions than this above that multiple of the usual rate may be chance. */
    private static final int MIN_SIGNIFICANT_COUNT = 80;

    /** So a surge lasts for at least four ticks, and a burst is none. */
    private static final int MAX_TICK_EXCESS_COUNT = 25;

    /** Batch work yields when more queries than this wait, for this fraction of the delay that an overload permits. */
    private static final int MAX_UNDELAYED_COUNT = 4;

    private static final double BATCH_DELAY_FRACTION = 0.25;

    /** It also yields when more queries than this wait for an image. */
    private static final int MAX_BLOCKED_COUNT = 10;

    /** Without any delay of interactive queries, the batch load rises from its minimum to its maximum in this time. */
    private static final double BATCH_RAMP_SECONDS = 10;

    private final IntSupplier blockedCount;

    private double tickStartSeconds;
    private int submittedCount;
    private int completedCount;

    /** The lowest count of this tick, which a short burst does not raise. */
    private int minCount;

    private double completionRate;

    /** Decaying sums of the submissions and the time of the ticks outside an overload. */
    private double usualCount;

    private double usualSeconds;
    private boolean isSurging;

    /** The cumulative sum of the submissions above {@link #SURGE_FACTOR} times the usual rate. */
    private double excessCount;

    private double batchFraction;

    /** {@code blockedCount} gives the queries that wait for an image. They are no backlog, but batch work would delay its build. */
    InteractiveLoad(IntSupplier blockedCount) {
        this.blockedCount = blockedCount;
    }

    void recordSubmission() {
        submittedCount++;
    }

    void recordEnd(BacklogMeter backlog, boolean isCompleted) {
        minCount = Math.min(minCount, backlog.getCount());
        completedCount += isCompleted ? 1 : 0;
    }

    double getBatchFraction(BacklogMeter backlog) {
        return backlog.getCount() + blockedCount.getAsInt() == 0 && completionRate < 1 ? 1 : batchFraction;
    }

    /** Returns whether more queries arrive than usual, and at least the usual number completes. */
    boolean isSurging() {
        return isSurging;
    }

    /** Ends the tick if it is due. It precedes each change of {@code backlog}. */
    void advanceTime(BacklogMeter backlog, boolean isOverloaded, double nowSeconds) {
        double seconds = nowSeconds - tickStartSeconds;
        if (seconds < TICK_SECONDS) {
            return;
        }
        double tickRate = completedCount / seconds;
        completionRate += (tickRate - completionRate) * Math.min(1, seconds / RATE_WINDOW_SECONDS);
        // An idle time is no load, and shows nothing about the effect of batch work.
        double activeSeconds = Math.min(seconds, 1);
        if (!isOverloaded) {
            double decay = 1 - activeSeconds / USUAL_WINDOW_SECONDS;
            usualCount = decay * usualCount + submittedCount;
            usualSeconds = decay * usualSeconds + activeSeconds;
        }
        double usualRate = usualCount / usualSeconds;
        boolean isBlocked = blockedCount.getAsInt() > MAX_BLOCKED_COUNT;
        double tickExcess = Math.min(submittedCount - SURGE_FACTOR * usualRate * seconds, MAX_TICK_EXCESS_COUNT);
        excessCount = isBlocked ? 0 : Math.clamp(excessCount + tickExcess, 0, 2 * MIN_SIGNIFICANT_COUNT);
        isSurging = excessCount >= MIN_SIGNIFICANT_COUNT && Math.min(completionRate, tickRate) >= usualRate;
        boolean isDelayed = minCount > MAX_UNDELAYED_COUNT && backlog.isDelayed(BATCH_DELAY_FRACTION, nowSeconds);
        if (isDelayed || isBlocked) {
            batchFraction /= 2;
        } else if (completedCount > 0) {
            batchFraction = Math.min(1, batchFraction + activeSeconds / BATCH_RAMP_SECONDS);
        }
        tickStartSeconds = nowSeconds;
        minCount = backlog.getCount();
        submittedCount = 0;
        completedCount = 0;
    }
}
