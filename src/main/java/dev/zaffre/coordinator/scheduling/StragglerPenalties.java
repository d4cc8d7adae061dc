package dev.zaffre.coordinator.scheduling;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The workers that interactive attempts avoid because a backup has overtaken them. A first penalty lasts as long as that
 * attempt took, which drains a backlog. It grows only if the worker is overtaken again right after its return, as a faulty
 * one is. Few workers are avoided at a time, so that their load cannot make the others avoided in turn. Only workers with a
 * long penalty are avoided in greater numbers, and by batch attempts too: those are slow whatever their load. Thread-safe.
 */
public final class StragglerPenalties {
    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int PENALTY_FACTOR = 8;
    private static final int WORKERS_PER_AVOIDED_WORKER = 16;

    private static final long MIN_LONG_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int WORKERS_PER_LONG_PENALTY = 4;
    /** The first attempts after a penalty, which can prolong it. */
    private static final int PROBATION_ATTEMPT_COUNT = 30;

    private static final class Penalty {
        final long durationNanos;
        final long endNanos;
        int laterAttemptCount;

        /** When the first attempt after the probation was placed. */
        long probationEndNanos;

        Penalty(long durationNanos, long nowNanos) {
            this.durationNanos = Math.min(MAX_PENALTY_NANOS, durationNanos);
            endNanos = nowNanos + this.durationNanos;
        }

        boolean isActive(long nanos) {
            return nanos - endNanos < 0;
        }

        boolean hasProbationEnded(long nanos) {
            return laterAttemptCount > PROBATION_ATTEMPT_COUNT && nanos - probationEndNanos >= 0;
        }
    }

    @GuardedBy("this")
    private final Map<String, Penalty> penaltiesByWorkerId = new HashMap<>();

    /** Records that the attempt that started at {@code attemptStartNanos} ended without {@code workerId}. */
    public synchronized void recordStraggler(String workerId, long attemptStartNanos, long nowNanos) {
        Penalty previous = penaltiesByWorkerId.get(workerId);
        if (previous == null || previous.hasProbationEnded(attemptStartNanos)) {
            penaltiesByWorkerId.put(workerId, new Penalty(nowNanos - attemptStartNanos, nowNanos));
        } else if (!previous.isActive(attemptStartNanos)) {
            penaltiesByWorkerId.put(workerId, new Penalty(PENALTY_FACTOR * previous.durationNanos, nowNanos));
        }
    }

    /** Returns the ids of the workers that the next interactive attempt on a cluster of {@code workerCount} avoids. */
    public synchronized List<String> selectAvoidedWorkers(int workerCount, long nowNanos) {
        penaltiesByWorkerId.values().removeIf(penalty -> penalty.hasProbationEnded(nowNanos - MAX_PENALTY_NANOS));
        for (Penalty penalty : penaltiesByWorkerId.values()) {
            if (!penalty.isActive(nowNanos) && penalty.laterAttemptCount++ == PROBATION_ATTEMPT_COUNT) {
                penalty.probationEndNanos = nowNanos;
            }
        }
        return listPenalizedWorkers(
                Math.max(1 + workerCount / WORKERS_PER_AVOIDED_WORKER, countLongPenalties(workerCount, nowNanos)),
                nowNanos);
    }

    /** Returns the ids of the workers that a batch attempt avoids. It has no backups, so it is no part of a probation. */
    public synchronized List<String> listSlowWorkers(int workerCount, long nowNanos) {
        return listPenalizedWorkers(countLongPenalties(workerCount, nowNanos), nowNanos);
    }

    @GuardedBy("this")
    private long countLongPenalties(int workerCount, long nowNanos) {
        return penaltiesByWorkerId.values().stream()
                .filter(penalty -> penalty.isActive(nowNanos) && penalty.durationNanos >= MIN_LONG_PENALTY_NANOS)
                .limit(workerCount / WORKERS_PER_LONG_PENALTY)
                .count();
    }

    @GuardedBy("this")
    private List<String> listPenalizedWorkers(long maxCount, long nowNanos) {
        return penaltiesByWorkerId.entrySet().stream()
                .filter(entry -> entry.getValue().isActive(nowNanos))
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().durationNanos))
                .limit(maxCount)
                .map(Map.Entry::getKey)
                .toList();
    }
}
