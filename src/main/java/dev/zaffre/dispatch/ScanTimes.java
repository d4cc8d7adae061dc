package dev.zaffre.dispatch;

import java.util.concurrent.TimeUnit;

/**
 * Moving means over a worker's parts of small queries in a tree, where they need no other worker. All workers get the same
 * queries, so the means compare their machines.
 *
 * @param latencyNanos from the start's arrival to the end of the tasks, over a few hundred queries
 * @param recentLatencyNanos the same over the last few queries
 * @param recentRunNanos the part of that in which a task ran
 */
public record ScanTimes(long latencyNanos, long recentLatencyNanos, long recentRunNanos) {
    public static final ScanTimes NONE = new ScanTimes(0, 0, 0);

    private static final int SAMPLE_COUNT = 256;
    private static final int RECENT_SAMPLE_COUNT = 16;

    /** Keeps a wait for an image or a client from outweighing the other samples of {@code latencyNanos}. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    public ScanTimes addSample(long sampleLatencyNanos, long sampleRunNanos) {
        return new ScanTimes(
                latencyNanos + (Math.min(sampleLatencyNanos, MAX_SAMPLE_NANOS) - latencyNanos) / SAMPLE_COUNT,
                recentLatencyNanos + (sampleLatencyNanos - recentLatencyNanos) / RECENT_SAMPLE_COUNT,
                recentRunNanos + (sampleRunNanos - recentRunNanos) / RECENT_SAMPLE_COUNT);
    }
}
