package dev.zaffre.storage.file;

import com.google.common.annotations.VisibleForTesting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Verifies a worker's copies in the background, so that a damaged one is replaced while a replica is intact. No answer depends
 * on it, because every read verifies its own blocks. It therefore yields to queries; journal/scrubbing.md. Thread-safe.
 */
public final class Scrubber {
    /** The pause between two passes. */
    static final Duration PASS_INTERVAL = Duration.ofDays(7);

    /** A worker is idle this long after the start of its last scan. */
    static final Duration IDLE_DELAY = Duration.ofSeconds(30);

    /** A worker that is never idle still completes a pass: at the default rate, one of 11 GB for each core in a day. */
    static final int BUSY_RATE_DIVISOR = 64;

    private final FileStore files;
    private final long idleBytesPerSecond;
    private final LongSupplier nanoClock;
    private final LongConsumer sleeper;
    private volatile long lastScanNanos;

    public Scrubber(FileStore files, long idleBytesPerSecond) {
        this(files, idleBytesPerSecond, System::nanoTime, Scrubber::sleepNanos);
    }

    @VisibleForTesting
    Scrubber(FileStore files, long idleBytesPerSecond, LongSupplier nanoClock, LongConsumer sleeper) {
        this.files = files;
        this.idleBytesPerSecond = idleBytesPerSecond;
        this.nanoClock = nanoClock;
        this.sleeper = sleeper;
        lastScanNanos = nanoClock.getAsLong() - IDLE_DELAY.toNanos();
    }

    public void recordScan() {
        lastScanNanos = nanoClock.getAsLong();
    }

    /** Verifies each copy once, or until the thread is interrupted. Reads are paced while {@code isServing}. */
    public void runPass(BooleanSupplier isServing) {
        List<Long> fileIds = new ArrayList<>(files.getHeldFileIds());
        // With a fixed order, a worker that restarts more often than it completes a pass would never verify the last
        // files.
        Collections.shuffle(fileIds);
        for (long fileId : fileIds) {
            if (Thread.currentThread().isInterrupted()) {
                return;
            }
            files.verifyFile(fileId, byteCount -> {
                if (isServing.getAsBoolean()) {
                    sleeper.accept(computeDelayNanos(byteCount));
                }
            });
        }
    }

    /** Runs a paced pass after each {@link #PASS_INTERVAL}, until the thread is interrupted. */
    public void repeatPasses() {
        while (!Thread.currentThread().isInterrupted()) {
            sleeper.accept(PASS_INTERVAL.toNanos());
            runPass(() -> true);
        }
    }

    private long computeDelayNanos(long byteCount) {
        boolean isIdle = nanoClock.getAsLong() - lastScanNanos >= IDLE_DELAY.toNanos();
        return (long) (1e9 * (double) byteCount * (isIdle ? 1 : BUSY_RATE_DIVISOR) / (double) idleBytesPerSecond);
    }

    private static void sleepNanos(long nanos) {
        try {
            Thread.sleep(Duration.ofNanos(nanos));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
