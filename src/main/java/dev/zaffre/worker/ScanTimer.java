package dev.zaffre.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;

/**
 * The moving mean of the time from the arrival of an interactive attempt to the end of its scans. All workers get the same
 * queries, so the means compare their machines. It expires, because an avoided worker gets no samples. Thread-safe.
 */
final class ScanTimer {
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int SAMPLE_COUNT = 256;

    /** Keeps a wait for an image or a client from outweighing the other samples. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    @GuardedBy("this")
    private long latencyNanos;

    @GuardedBy("this")
    private long lastSampleNanos = System.nanoTime();

    synchronized void recordScan(long arrivalNanos) {
        long meanNanos = getLatencyNanos();
        lastSampleNanos = System.nanoTime();
        latencyNanos =
                meanNanos + (Math.min(lastSampleNanos - arrivalNanos, MAX_SAMPLE_NANOS) - meanNanos) / SAMPLE_COUNT;
    }

    synchronized long getLatencyNanos() {
        return System.nanoTime() - lastSampleNanos > MAX_AGE_NANOS ? 0 : latencyNanos;
    }
}
