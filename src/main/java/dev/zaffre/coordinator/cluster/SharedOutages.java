package dev.zaffre.coordinator.cluster;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Recognizes the workers that have fallen silent together with a suspected one, as those of a rack or a host do. Their own timeouts
 * would expire over seconds, and each would restart the queries once more; journal/failure-policy.md. Thread-safe.
 */
final class SharedOutages {
    private final long intervalNanos;

    /** The latest time at which the missing heartbeat of a suspected worker was due. Its outage began before that. */
    private final AtomicLong dueNanos;

    SharedOutages(Duration heartbeatInterval, long nowNanos) {
        intervalNanos = heartbeatInterval.toNanos();
        dueNanos = new AtomicLong(nowNanos - intervalNanos);
    }

    /** Records a worker whose own timeout has expired. {@code silentNanos} excludes the heartbeats that it may omit. */
    void recordSuspicion(long nowNanos, long silentNanos) {
        dueNanos.accumulateAndGet(
                nowNanos - silentNanos + intervalNanos, (last, next) -> next - last > 0 ? next : last);
    }

    /** Returns whether a worker has sent nothing since an outage began, to within an interval, and its own heartbeat is an interval late. */
    boolean includesWorker(long lastMessageNanos, long silentNanos) {
        return silentNanos >= 2 * intervalNanos && lastMessageNanos - dueNanos.get() < intervalNanos;
    }
}
