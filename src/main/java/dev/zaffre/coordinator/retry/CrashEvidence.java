package dev.zaffre.coordinator.retry;

import com.google.common.collect.EvictingQueue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.FinalFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * What shows that one query, or the builds of one table's image, end workers. A loss looks the same to all work on a worker, so only
 * that worker's crash report blames any. Thread-safe.
 */
final class CrashEvidence {
    /** One crash report may name an attempt that only found the heap full, or met a hardware fault. */
    private static final int BLAMING_CRASH_COUNT = 2;

    /** After losses in this many failure domains, the work waits for their crash reports. */
    private static final int SUSPICIOUS_LOSS_COUNT = 3;

    /** A JVM takes longer to write its crash report, so losses within this time have a common cause. */
    private static final Duration MIN_CRASH_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_RECORDED_ATTEMPT_COUNT = 64;

    private final WorkerHealth health;
    private final EventClock clock;

    @GuardedBy("this")
    private final Queue<String> attemptIds = EvictingQueue.create(MAX_RECORDED_ATTEMPT_COUNT);

    /** When each failure domain first lost a worker of this work, since its last progress. */
    @GuardedBy("this")
    private final Map<String, Long> lossTimesByDomain = new HashMap<>();

    CrashEvidence(WorkerHealth health) {
        this.health = health;
        clock = health.getClock();
    }

    synchronized void recordAttempt(String attemptId) {
        attemptIds.add(attemptId);
    }

    synchronized void recordLoss(String workerId) {
        if (lossTimesByDomain.values().stream()
                .allMatch(nanos -> clock.getTimeSince(nanos).compareTo(MIN_CRASH_INTERVAL) >= 0)) {
            lossTimesByDomain.putIfAbsent(health.getFailureDomain(workerId), clock.getNanos());
        }
    }

    synchronized void recordProgress() {
        lossTimesByDomain.clear();
    }

    /** Returns whether one more loss would leave the work unsuspected. */
    synchronized boolean toleratesLoss() {
        return lossTimesByDomain.size() + 1 < SUSPICIOUS_LOSS_COUNT;
    }

    /** Throws if enough reports blame the work. */
    synchronized void checkReports() {
        List<String> workerIds = new ArrayList<>();
        attemptIds.forEach(attemptId -> workerIds.addAll(health.listCrashedWorkers(attemptId)));
        if (workerIds.size() >= BLAMING_CRASH_COUNT) {
            throw new FinalFailure(
                    ErrorCode.WORKER_LOST,
                    "Workers %s and %s have crashed in tasks of this query, so it is not retried; see their last-crash.log"
                            .formatted(workerIds.getFirst(), workerIds.getLast()));
        }
    }

    /** Returns whether workers that the work may have ended are still absent. Throws once their reports blame it. */
    synchronized boolean awaitsReports() {
        checkReports();
        return lossTimesByDomain.size() >= SUSPICIOUS_LOSS_COUNT && health.hasAbsentWorker();
    }

    /** Like {@link #awaitsReports}, but only within {@code timeout} of the first loss. */
    synchronized boolean awaitsReports(Duration timeout) {
        return awaitsReports()
                && lossTimesByDomain.values().stream()
                        .allMatch(nanos -> clock.getTimeSince(nanos).compareTo(timeout) < 0);
    }
}
