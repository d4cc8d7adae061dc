package dev.zaffre.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The unfinished queries of one application or of a whole {@link Backlog}, and the mean interval between their completions while
 * there are any. By Little's law, the product of both is the response time of the next query. Not thread-safe.
 */
final class BacklogMeter {
    /** Up to this many queries are no backlog. */
    private static final int MAX_IDLE_COUNT = 4;

    /** This many queries are never delayed. If an overload refuses all others, these correct a baseline that is too low. */
    private static final int MAX_UNDELAYED_COUNT = 1;

    /** Queries that are slow by themselves complete the more slowly the more are refused, so noise must not start that. */
    private static final double BASELINE_MARGIN = 2;

    /** This many maximum delays without a completion are a stall. It adds no more to the baseline. */
    private static final double STALL_DELAY_FACTOR = 2;

    private static final int MIN_GROWTH_COUNT = 8;

    /** A backlog that keeps reaching new maximums for this long is neither a burst nor a fixed pool of clients. */
    private static final double MIN_GROWTH_SECONDS = 0.3;

    /** The numbers of completions over which the means are taken. */
    private static final double RECENT_WINDOW = 16;

    private static final double USUAL_WINDOW = 32;

    /**
     * The rate of a stall or a start says little about the time after it, so it predicts only a multiple of an observed wait. That
     * rises by 1 with this many completions during the wait.
     */
    private static final double COMPLETIONS_PER_FACTOR = 512;

    private static final double MIN_EXTRAPOLATION_FACTOR = 1.5;
    private static final double MAX_EXTRAPOLATION_FACTOR = 3;

    private final double maxDelaySeconds;

    /** The state of this meter at the arrival of a query. */
    private record Arrival(double seconds, boolean isUndelayed, long completionCount) {}

    private final SequencedMap<Object, Arrival> arrivalsByQuery = new LinkedHashMap<>();

    private long completionCount;

    /** The count after the last completion, and the cumulative sum of its rises between completions without a stall. */
    private int previousCount;

    private int growthCount;

    /** The maximum count, when it was reached, and since when maximums have followed each other closely. */
    private int peakCount;

    private double peakSeconds = Double.NEGATIVE_INFINITY;
    private double growthStartSeconds;

    /** The time of the last completion, or of the first arrival after it if no query was left. */
    private double intervalStartSeconds;

    private double recentIntervalSeconds;

    /** The time and the completions since there was last no backlog. */
    private double periodSeconds;

    private int periodCount;

    /**
     * Decaying sums over the backlogs that have ended. Only whole ones show the rate, because concurrent queries end together. The
     * initial count makes the few slow queries of a start weigh little.
     */
    private double usualSeconds;

    private double usualCount = USUAL_WINDOW / 4;

    /** The mean response time of the queries that found no backlog. */
    private double baselineSeconds;

    private long baselineCount;

    /** In an overload, a query may take {@code maxDelaySeconds} longer than without a backlog. */
    BacklogMeter(double maxDelaySeconds) {
        this.maxDelaySeconds = maxDelaySeconds;
    }

    int getCount() {
        return arrivalsByQuery.size();
    }

    /** If {@code isLoadLow}, the response time of the query counts toward the baseline even beside others. */
    void addQuery(Object query, boolean isLoadLow, double nowSeconds) {
        if (getCount() == 0) {
            intervalStartSeconds = nowSeconds;
        }
        arrivalsByQuery.put(
                query, new Arrival(nowSeconds, isLoadLow || getCount() <= MAX_UNDELAYED_COUNT, completionCount));
        if (getCount() > peakCount) {
            growthStartSeconds = nowSeconds - peakSeconds > MIN_GROWTH_SECONDS ? nowSeconds : growthStartSeconds;
            peakSeconds = nowSeconds;
        }
        // The maximum of an earlier backlog must not hide the growth of the next one.
        peakCount = Math.clamp(peakCount, getCount(), 2 * getCount());
    }

    void removeQuery(Object query, boolean isCompleted, double nowSeconds) {
        Arrival arrival = requireNonNull(arrivalsByQuery.remove(query));
        if (isCompleted) {
            recordCompletion(arrival, nowSeconds);
        }
    }

    private void recordCompletion(Arrival arrival, double nowSeconds) {
        // The first query loads the code and the data.
        double intervalSeconds = completionCount == 0 ? 0 : nowSeconds - intervalStartSeconds;
        completionCount++;
        intervalStartSeconds = nowSeconds;
        recentIntervalSeconds += (intervalSeconds - recentIntervalSeconds) / RECENT_WINDOW;
        periodSeconds += intervalSeconds;
        periodCount++;
        int growth = intervalSeconds > STALL_DELAY_FACTOR * maxDelaySeconds ? 0 : getCount() - previousCount;
        growthCount = Math.clamp(growthCount + growth, 0, Math.min(getCount(), 2 * MIN_GROWTH_COUNT));
        previousCount = getCount();
        if (getCount() <= MAX_IDLE_COUNT) {
            double decay = USUAL_WINDOW / (USUAL_WINDOW + periodCount);
            usualSeconds = decay * usualSeconds + periodSeconds;
            usualCount = decay * usualCount + periodCount;
            recentIntervalSeconds = usualSeconds / usualCount;
            periodSeconds = 0;
            periodCount = 0;
        }
        if (arrival.isUndelayed()) {
            double sampleSeconds =
                    Math.min(nowSeconds - arrival.seconds(), STALL_DELAY_FACTOR * maxDelaySeconds + baselineSeconds);
            baselineSeconds += (sampleSeconds - baselineSeconds) / Math.min((double) ++baselineCount, RECENT_WINDOW);
        }
    }

    /** Returns the response time at the rate of earlier backlogs, or at the current rate if that is higher. It is known at once. */
    double estimateUsualResponse(double nowSeconds) {
        return Math.min(getCount() * usualSeconds / usualCount, estimateCurrentResponse(nowSeconds));
    }

    /** Returns the response time at the current rate, as far as the wait of the oldest query confirms it. There must be one. */
    double estimateConfirmedResponse(double nowSeconds) {
        Arrival oldest = getOldestArrival();
        double waitSeconds = nowSeconds - oldest.seconds();
        if (completionCount == 0) {
            return waitSeconds;
        }
        double recentCount = (double) (completionCount - oldest.completionCount());
        double maxFactor =
                Math.min(MAX_EXTRAPOLATION_FACTOR, MIN_EXTRAPOLATION_FACTOR + recentCount / COMPLETIONS_PER_FACTOR);
        return Math.min(
                waitSeconds * Math.min(maxFactor, getCount() / recentCount), estimateCurrentResponse(nowSeconds));
    }

    /** Returns whether the response time at the current rate exceeds that without a backlog by {@code fraction} of the maximum delay. */
    boolean isDelayed(double fraction, double nowSeconds) {
        return getCount() > MAX_UNDELAYED_COUNT
                && estimateCurrentResponse(nowSeconds) > BASELINE_MARGIN * baselineSeconds + fraction * maxDelaySeconds;
    }

    /** Returns whether the backlog has the maximum delay, and has grown although its queries complete. */
    boolean isGrowing(double nowSeconds) {
        return growthCount >= MIN_GROWTH_COUNT
                && isDelayed(1, nowSeconds)
                && nowSeconds - getOldestArrival().seconds() > BASELINE_MARGIN * baselineSeconds;
    }

    /** Returns whether the count keeps reaching new maximums. */
    boolean hasRisingPeak(double nowSeconds) {
        return nowSeconds - peakSeconds <= MIN_GROWTH_SECONDS && peakSeconds - growthStartSeconds >= MIN_GROWTH_SECONDS;
    }

    private Arrival getOldestArrival() {
        return arrivalsByQuery.firstEntry().getValue();
    }

    private double estimateCurrentResponse(double nowSeconds) {
        double overdueSeconds = Math.max(0, nowSeconds - intervalStartSeconds - recentIntervalSeconds);
        return getCount() * (recentIntervalSeconds + overdueSeconds / RECENT_WINDOW);
    }
}
