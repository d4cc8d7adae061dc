package dev.zaffre.coordinator.admission;

import java.util.function.IntSupplier;

/**
 * Tells an overload of a {@link Backlog} from a burst or a stall, and decides how much batch work runs beside it.
 *
 * <p>The backlog of a burst or of a fixed pool of clients stops growing, and during a stall, as after a start or the loss of a
 * worker, fewer queries end than usually arrive. A <i>surge</i> is a backlog that grows although the usual load would be served. One
 * that lasts is an overload. Not thread-safe.
 */
final class InteractiveLoad {
    private static final double TICK_SECONDS = 0.1;
    private static final double RATE_WINDOW_SECONDS = 0.5;
    private static final double USUAL_WINDOW_SECONDS = 30;

    /** A backlog grows if it exceeds its last peak by this factor within this time. */
    private static final double PEAK_FACTOR = 1.1;

    private static final double MAX_PEAK_INTERVAL_SECONDS = 2;

    private static final double STEEP_PEAK_INTERVAL_SECONDS = 0.5;
    private static final double EXCESS_FACTOR = 1.25;

    /** A surge that grows for this long is an overload. */
    private static final double MAX_SURGE_SECONDS = 3;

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

    /** Decaying sums of the submissions and the time of the ticks outside a surge or an overload. */
    private double usualCount;

    private double usualSeconds;
    private boolean servesUsualLoad;

    private int peakCount;
    private double peakSeconds;
    private boolean isSurging;
    private double surgeStartSeconds;

    private double batchFraction;

    /** {@code blockedCount} gives the queries that wait for an image. They are no backlog, but batch work would delay its build. */
    InteractiveLoad(IntSupplier blockedCount) {
        this.blockedCount = blockedCount;
    }

    /** Records a query that raises the unfinished ones, admitted or not, to {@code count}. A surge starts only if {@code isDelayed}. */
    void recordSubmission(int count, boolean isDelayed, double nowSeconds) {
        submittedCount++;
        if (!isSurging) {
            // The peak of an earlier backlog must not hide the growth of the next one.
            peakCount = Math.min(peakCount, (int) (PEAK_FACTOR * count));
        }
        if (count > PEAK_FACTOR * peakCount) {
            peakCount = count;
            peakSeconds = nowSeconds;
            if (!isSurging && isDelayed && servesUsualLoad) {
                isSurging = true;
                surgeStartSeconds = nowSeconds;
            }
        }
    }

    void recordEnd(BacklogMeter backlog, boolean isCompleted) {
        minCount = Math.min(minCount, backlog.getCount());
        completedCount += isCompleted ? 1 : 0;
    }

    double getBatchFraction(BacklogMeter backlog) {
        return backlog.getCount() + blockedCount.getAsInt() == 0 && completionRate < 1 ? 1 : batchFraction;
    }

    boolean isSurging() {
        return isSurging;
    }

    /** Returns whether a surge grows so fast that its older queries will probably be refused. */
    boolean isSurgeSteep(double nowSeconds) {
        return isSurging && nowSeconds - peakSeconds <= STEEP_PEAK_INTERVAL_SECONDS;
    }

    /** Returns whether clearly more queries complete than usually arrive, which shows that no stall delays them. */
    boolean exceedsUsualLoad() {
        return completionRate * usualSeconds > EXCESS_FACTOR * usualCount;
    }

    boolean hasLastingSurge() {
        return isSurging && peakSeconds - surgeStartSeconds >= MAX_SURGE_SECONDS;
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
        if (!isOverloaded && !isSurging) {
            double decay = 1 - activeSeconds / USUAL_WINDOW_SECONDS;
            usualCount = decay * usualCount + submittedCount;
            usualSeconds = decay * usualSeconds + activeSeconds;
        }
        boolean isBlocked = blockedCount.getAsInt() > MAX_BLOCKED_COUNT;
        servesUsualLoad = !isBlocked && completionRate >= usualCount / usualSeconds;
        isSurging &= servesUsualLoad && !isOverloaded && nowSeconds - peakSeconds <= MAX_PEAK_INTERVAL_SECONDS;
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
