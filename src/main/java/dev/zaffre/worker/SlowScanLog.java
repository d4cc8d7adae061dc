package dev.zaffre.worker;

import com.google.common.util.concurrent.RateLimiter;
import dev.zaffre.common.Work;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where the slow scans of interactive queries have spent their time, because one such worker delays a whole query. Thread-safe. */
final class SlowScanLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowScanLog.class);
    private static final long MIN_ELAPSED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double MAX_LINES_PER_SECOND = 1;

    private final RateLimiter lineLimiter = RateLimiter.create(MAX_LINES_PER_SECOND);

    /** Both durations count from the arrival of the attempt. */
    void recordScans(String attemptId, long elapsedNanos, long preparationNanos, Supplier<Work> workSupplier) {
        if (elapsedNanos >= MIN_ELAPSED_NANOS && lineLimiter.tryAcquire()) {
            Work work = workSupplier.get();
            LOGGER.info(
                    "Slow scan: attempt={} elapsed_ms={} preparation_ms={} running_ms={} disk_ms={} lookup_ms={} scanned_bytes={}",
                    attemptId,
                    TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                    TimeUnit.NANOSECONDS.toMillis(preparationNanos),
                    TimeUnit.NANOSECONDS.toMillis(work.cpuNanos()),
                    TimeUnit.NANOSECONDS.toMillis(work.diskNanos()),
                    TimeUnit.NANOSECONDS.toMillis(work.lookupNanos()),
                    work.scannedBytes());
        }
    }
}
