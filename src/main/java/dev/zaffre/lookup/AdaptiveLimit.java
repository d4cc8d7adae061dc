package dev.zaffre.lookup;

import java.util.concurrent.TimeUnit;

/**
 * The number of bulk requests that a store takes without a queue of its own. It changes once in each round trip: it
 * halves on throttling, falls while even the fastest response is delayed, and otherwise grows. Jitter and outliers do not
 * delay every response, and so do not reduce it. Times are values of the clock. Not thread-safe.
 */
final class AdaptiveLimit {
    /** A response is delayed above twice the base latency plus this. */
    private static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final double DELAY_FACTOR = 0.7;
    private static final double GROWTH_FACTOR = 1.25;

    private final int maxLimit;
    /** A delay with this few requests in flight is the store's own latency. */
    private final int minDelayedLimit;

    private double limit;
    private long baseLatencyNanos = Long.MAX_VALUE;
    private long roundStartNanos;
    private long roundMinLatencyNanos = Long.MAX_VALUE;

    /** Starts at {@code maxLimit}, so that the first query needs one round trip. */
    AdaptiveLimit(int maxLimit, long nowNanos) {
        this.maxLimit = maxLimit;
        minDelayedLimit = Math.ceilDiv(maxLimit, 8);
        limit = maxLimit;
        roundStartNanos = nowNanos;
    }

    int getLimit() {
        return (int) limit;
    }

    /** Returns the limit as a fraction of its maximum. */
    double getFraction() {
        return limit / maxLimit;
    }

    void recordResponse(long sendNanos, long nowNanos, int inFlightCount) {
        roundMinLatencyNanos = Math.min(roundMinLatencyNanos, nowNanos - sendNanos);
        baseLatencyNanos = Math.min(baseLatencyNanos, roundMinLatencyNanos);
        if (sendNanos - roundStartNanos < 0) {
            return;
        }
        if (roundMinLatencyNanos <= 2 * baseLatencyNanos + TOLERATED_DELAY_NANOS) {
            limit = Math.min(maxLimit, limit * GROWTH_FACTOR);
        } else if (inFlightCount <= minDelayedLimit) {
            baseLatencyNanos = roundMinLatencyNanos;
        } else if (limit > minDelayedLimit) {
            limit = Math.max(minDelayedLimit, limit * DELAY_FACTOR);
        }
        startRound(nowNanos);
    }

    void recordThrottling(long sendNanos, long nowNanos) {
        if (sendNanos - roundStartNanos >= 0) {
            limit = Math.max(1, limit / 2);
            startRound(nowNanos);
        }
    }

    private void startRound(long nowNanos) {
        roundStartNanos = nowNanos;
        roundMinLatencyNanos = Long.MAX_VALUE;
    }
}
