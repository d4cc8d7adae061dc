package dev.zaffre.worker;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The recent mean time in which this worker finishes its part of a small query, where that needs no other worker. All
 * workers get the same queries, so the times compare their machines. Thread-safe.
 */
final class ScanLatency {
    private static final int SAMPLE_COUNT = 256;

    /** Keeps a wait for an image or a client from outweighing the other samples. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final AtomicLong meanNanos = new AtomicLong();

    void recordSample(long nanos) {
        meanNanos.updateAndGet(mean -> mean + (Math.min(nanos, MAX_SAMPLE_NANOS) - mean) / SAMPLE_COUNT);
    }

    long getMeanNanos() {
        return meanNanos.get();
    }
}
