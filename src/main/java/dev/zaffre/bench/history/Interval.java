package dev.zaffre.bench.history;

import java.time.Duration;

/** A closed range of epoch milliseconds. */
public record Interval(long startMs, long endMs) {
    /** Returns the interval from {@code startMs} until now. */
    public static Interval since(long startMs) {
        return new Interval(startMs, HistoryClock.getMillis());
    }

    public long getDurationMs() {
        return endMs - startMs;
    }

    public Interval extendBy(Duration duration) {
        return new Interval(startMs, endMs + duration.toMillis());
    }

    public boolean overlaps(Interval other) {
        return getOverlapMs(other) >= 0;
    }

    /** Returns a negative value if the intervals are disjoint. */
    public long getOverlapMs(Interval other) {
        return Math.min(endMs, other.endMs) - Math.max(startMs, other.startMs);
    }
}
