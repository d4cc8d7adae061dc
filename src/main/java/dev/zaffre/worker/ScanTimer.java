package dev.zaffre.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.dispatch.ScanTimes;
import java.util.concurrent.TimeUnit;

/** Keeps this worker's {@link ScanTimes}. They expire, because a worker that is avoided gets no new samples. Thread-safe. */
final class ScanTimer {
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    @GuardedBy("this")
    private ScanTimes times = ScanTimes.NONE;

    @GuardedBy("this")
    private long lastSampleNanos = System.nanoTime();

    synchronized void recordScan(long arrivalNanos, long runNanos) {
        long nowNanos = System.nanoTime();
        times = getTimes().addSample(nowNanos - arrivalNanos, runNanos);
        lastSampleNanos = nowNanos;
    }

    synchronized ScanTimes getTimes() {
        return System.nanoTime() - lastSampleNanos > MAX_AGE_NANOS ? ScanTimes.NONE : times;
    }
}
