package dev.zaffre.coordinator.cluster;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.dispatch.ScanTimes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Avoids a worker that still answers, but runs so slowly that every query waits for it. Its splits go to replicas with cold
 * caches, so the rule is narrow: a wider one spreads the overload (journal/large-clusters.md). Thread-safe.
 */
final class StragglerDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(StragglerDetector.class);
    private static final long MIN_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A straggler's tasks run for this many times as long as those of the median worker. */
    private static final int MIN_SLOWDOWN = 6;

    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** For this long after splits have moved, the workers that took them over are slow. */
    private static final long HOLD_OFF_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final Supplier<List<WorkerSession>> workers;

    @GuardedBy("this")
    private long lastMoveNanos = System.nanoTime();

    StragglerDetector(Supplier<List<WorkerSession>> workers) {
        this.workers = workers;
    }

    /** Records that splits move between workers, because one has joined, is lost or is avoided. */
    synchronized void recordMove(long nowNanos) {
        lastMoveNanos = nowNanos;
    }

    synchronized void checkWorker(WorkerSession worker, long nowNanos) {
        ScanTimes times = worker.getScanTimes();
        if (times.recentLatencyNanos() < MIN_LATENCY_NANOS
                || nowNanos - lastMoveNanos < HOLD_OFF_NANOS
                || !worker.isHealthy()) {
            return;
        }
        long medianNanos = WorkerSession.computeMedian(
                workers.get(), other -> other.getScanTimes().recentRunNanos());
        if (medianNanos > 0 && times.recentRunNanos() >= MIN_SLOWDOWN * medianNanos) {
            LOGGER.warn(
                    "Avoiding worker {}, whose tasks take {} times as long as the median",
                    worker.getId(),
                    times.recentRunNanos() / medianNanos);
            worker.avoidUntil(nowNanos + AVOIDANCE_NANOS);
            recordMove(nowNanos);
        }
    }
}
