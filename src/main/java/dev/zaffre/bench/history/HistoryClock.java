package dev.zaffre.bench.history;

/** Epoch milliseconds that never step, so that a history can be merged with faults that another machine recorded. */
public final class HistoryClock {
    private static final long ORIGIN_MILLIS = System.currentTimeMillis();
    private static final long ORIGIN_NANOS = System.nanoTime();

    private HistoryClock() {}

    public static long getMillis() {
        return toMillis(System.nanoTime());
    }

    /** Converts a value of System.nanoTime. */
    public static long toMillis(long nanos) {
        return ORIGIN_MILLIS + (nanos - ORIGIN_NANOS) / 1_000_000;
    }
}
