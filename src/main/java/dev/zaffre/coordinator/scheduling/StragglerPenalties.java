package dev.zaffre.coordinator.scheduling;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The workers that interactive attempts avoid because a backup has overtaken them. A first penalty is short. It grows only
 * if the worker is overtaken again right after its return, and few workers are avoided at a time, so that the load of an
 * avoided worker cannot make others avoided in turn. Thread-safe.
 */
public final class StragglerPenalties {
    private static final long FIRST_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(25);
    private static final int PENALTY_FACTOR = 4;
    private static final int WORKERS_PER_AVOIDED_WORKER = 16;

    /** A penalty is forgotten once the worker has been back for this time and for {@link #PROBATION_ATTEMPT_COUNT}. */
    private static final long PROBATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int PROBATION_ATTEMPT_COUNT = 10;

    private record Penalty(long durationNanos, long endNanos, AtomicInteger laterAttemptCount) {}

    private final Map<String, Penalty> penaltiesByWorkerId = new ConcurrentHashMap<>();

    /** Records that the attempt that started at {@code attemptStartNanos} ended without {@code workerId}. */
    public void recordStraggler(String workerId, long attemptStartNanos, long nowNanos) {
        penaltiesByWorkerId.compute(workerId, (_, previous) -> {
            // The attempts that one stall delays count once.
            if (previous != null && attemptStartNanos - previous.endNanos() < 0) {
                return previous;
            }
            long durationNanos = previous == null
                    ? FIRST_PENALTY_NANOS
                    : Math.min(MAX_PENALTY_NANOS, PENALTY_FACTOR * previous.durationNanos());
            return new Penalty(durationNanos, nowNanos + durationNanos, new AtomicInteger());
        });
    }

    /** Returns the ids of the workers that the next attempt on a cluster of {@code workerCount} avoids. */
    public List<String> selectAvoidedWorkers(int workerCount, long nowNanos) {
        penaltiesByWorkerId
                .values()
                .removeIf(penalty -> nowNanos - penalty.endNanos() >= 0
                        && penalty.laterAttemptCount().incrementAndGet() > PROBATION_ATTEMPT_COUNT
                        && nowNanos - penalty.endNanos() > PROBATION_NANOS);
        return penaltiesByWorkerId.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().endNanos() < 0)
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().durationNanos()))
                .limit(1 + workerCount / WORKERS_PER_AVOIDED_WORKER)
                .map(Map.Entry::getKey)
                .toList();
    }
}
