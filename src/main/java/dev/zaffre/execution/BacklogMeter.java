package dev.zaffre.execution;

/** Measures for what fraction of the last few seconds a queue has had a backlog. Not thread-safe. */
final class BacklogMeter {
    private static final double WINDOW_NANOS = 2e9;
    private static final double SATURATED_FRACTION = 0.9;

    private double backlogFraction;
    private long lastUpdateNanos;

    BacklogMeter(long nowNanos) {
        lastUpdateNanos = nowNanos;
    }

    /** Records the state of the queue between the previous call and {@code nowNanos}. */
    void recordState(boolean hadBacklog, long nowNanos) {
        double weight = Math.min(1, (nowNanos - lastUpdateNanos) / WINDOW_NANOS);
        backlogFraction += ((hadBacklog ? 1 : 0) - backlogFraction) * weight;
        lastUpdateNanos = nowNanos;
    }

    double getFraction() {
        return backlogFraction;
    }

    /** Returns whether the queue hardly ever drains. */
    boolean isSaturated() {
        return backlogFraction > SATURATED_FRACTION;
    }
}
