package dev.zaffre.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The admitted, unfinished queries of one application or of a whole {@link Backlog}, and the rate at which they complete while
 * there are any. By Little's law, their quotient is the response time of the next query. Not thread-safe.
 */
final class BacklogMeter {
    /** This many queries are never delayed. If an overload refuses all others, these correct a baseline that is too low. */
    static final int MAX_UNDELAYED_COUNT = 1;

    /** Queries that are slow by themselves complete the more slowly the more are refused, so noise must not start that. */
    private static final double BASELINE_MARGIN = 2;

    /** This many maximum delays without a completion are a stall. It adds no more to the baseline. */
    private static final double STALL_DELAY_FACTOR = 2;

    /** The number of completions over which the recent interval and the baseline are averaged. */
    private static final double RECENT_WINDOW = 16;

    private static final double RATE_WINDOW_SECONDS = 3;

    /** The rate of a stall or a start says little about the time after it, so it predicts only this multiple of an observed wait. */
    private static final double MAX_EXTRAPOLATION_FACTOR = 1.5;

    /** A longer interval between completions may be a stall, which says nothing about the rate after it. */
    private static final double MAX_STEADY_INTERVAL_SECONDS = 2;

    private final double maxDelaySeconds;

    private record Arrival(double seconds, boolean isUndelayed, long completionCount) {}

    private final SequencedMap<Object, Arrival> arrivalsByQuery = new LinkedHashMap<>();

    private long completionCount;

    /** The time of the last completion, or of the first arrival after it if no query was left. */
    private double intervalStartSeconds;

    private double recentIntervalSeconds;

    /** Like {@link #recentIntervalSeconds}, with each interval limited to {@link #MAX_STEADY_INTERVAL_SECONDS}. */
    private double steadyIntervalSeconds;

    /** The completions per second at the last one. It starts at 0, and does not decay while no query runs. */
    private double sustainedRate;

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

    /** The response time of the query counts toward the baseline if it finds at most {@code maxBaselineCount} others. */
    void addQuery(Object query, int maxBaselineCount, double nowSeconds) {
        if (getCount() == 0) {
            intervalStartSeconds = nowSeconds;
        }
        arrivalsByQuery.put(query, new Arrival(nowSeconds, getCount() <= maxBaselineCount, completionCount));
    }

    void removeQuery(Object query, boolean isCompleted, double nowSeconds) {
        Arrival arrival = requireNonNull(arrivalsByQuery.remove(query));
        if (!isCompleted) {
            return;
        }
        // The first query loads the code and the data.
        double intervalSeconds = completionCount++ == 0 ? 0 : nowSeconds - intervalStartSeconds;
        sustainedRate = computeSustainedRate(nowSeconds) + 1 / RATE_WINDOW_SECONDS;
        double responseSeconds = nowSeconds - arrival.seconds();
        if (responseSeconds > RATE_WINDOW_SECONDS) {
            // Concurrent queries end together, so only their whole lifetime shows their rate.
            sustainedRate =
                    Math.min(sustainedRate, (double) (completionCount - arrival.completionCount()) / responseSeconds);
        }
        intervalStartSeconds = nowSeconds;
        recentIntervalSeconds += (intervalSeconds - recentIntervalSeconds) / RECENT_WINDOW;
        steadyIntervalSeconds +=
                (Math.min(intervalSeconds, MAX_STEADY_INTERVAL_SECONDS) - steadyIntervalSeconds) / RECENT_WINDOW;
        if (arrival.isUndelayed()) {
            double sampleSeconds = Math.min(responseSeconds, STALL_DELAY_FACTOR * maxDelaySeconds + baselineSeconds);
            baselineSeconds += (sampleSeconds - baselineSeconds) / Math.min((double) ++baselineCount, RECENT_WINDOW);
        }
    }

    /** Returns whether another query completes within {@code seconds} at a rate that has been achieved. There must be a query. */
    boolean completesWithin(double seconds, double nowSeconds) {
        return getCount() < computeSustainedRate(nowSeconds) * seconds;
    }

    /** Returns the response time at the current rate, as far as the wait of the oldest query confirms it. There must be one. */
    double estimateConfirmedResponse(double nowSeconds) {
        double waitSeconds = getOldestWait(nowSeconds);
        return completionCount > 0
                ? Math.min(MAX_EXTRAPOLATION_FACTOR * waitSeconds, estimateCurrentResponse(nowSeconds))
                : waitSeconds;
    }

    /** Like {@link #estimateConfirmedResponse} without the stalls, so it may be {@code maxFactor} times the wait of the oldest query. */
    double estimateSteadyResponse(double maxFactor, double nowSeconds) {
        return Math.min(maxFactor * getOldestWait(nowSeconds), getCount() * steadyIntervalSeconds);
    }

    /** Returns whether the response time at the current rate exceeds that without a backlog by {@code fraction} of the maximum delay. */
    boolean isDelayed(double fraction, double nowSeconds) {
        return getCount() > MAX_UNDELAYED_COUNT
                && estimateCurrentResponse(nowSeconds) > BASELINE_MARGIN * baselineSeconds + fraction * maxDelaySeconds;
    }

    /** Returns whether the maximum delay is expected, and the wait of the oldest query shows that it is no latency. */
    boolean hasConfirmedDelay(double nowSeconds) {
        return isDelayed(1, nowSeconds) && getOldestWait(nowSeconds) > BASELINE_MARGIN * baselineSeconds;
    }

    private double getOldestWait(double nowSeconds) {
        return nowSeconds - arrivalsByQuery.firstEntry().getValue().seconds();
    }

    private double computeSustainedRate(double nowSeconds) {
        return sustainedRate * Math.exp((intervalStartSeconds - nowSeconds) / RATE_WINDOW_SECONDS);
    }

    private double estimateCurrentResponse(double nowSeconds) {
        double overdueSeconds = Math.max(0, nowSeconds - intervalStartSeconds - recentIntervalSeconds);
        return getCount() * (recentIntervalSeconds + overdueSeconds / RECENT_WINDOW);
    }
}
