package dev.zaffre.coordinator.retry;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** What the queries of one coordinator know together about its workers: which are absent, and which have failed. Thread-safe. */
public final class WorkerHealth {
    /** A fault, or the absence of a dropped worker, is forgotten after this time. */
    static final Duration EXPIRY_TIME = Duration.ofSeconds(30);

    /** This many absent workers of a rack, or workers whose lookups time out, probably have a common cause. */
    private static final int COMMON_CAUSE_COUNT = 2;

    private static final Duration STORE_PROBE_INTERVAL = Duration.ofSeconds(1);

    /** By this time after the first timeout of a lookup, a retry on other workers would have succeeded. */
    private static final Duration STORE_CONFIRMATION_TIME = Duration.ofSeconds(5);

    /** After this time without a timeout, the store may have recovered. */
    private static final Duration MAX_LOOKUP_TIMEOUT_GAP = Duration.ofSeconds(3);

    private static final int MAX_CRASHED_ATTEMPT_COUNT = 1000;

    /** For this time after its first build, an image whose builds crash workers is not built again. */
    private static final Duration BUILD_EVIDENCE_LIFETIME = Duration.ofMinutes(5);

    private record Absence(long startNanos, long lastReportNanos) {}

    private record Fault(String workerId, FailureRule rule) {}

    private final EventClock clock;
    private final Map<String, Absence> absencesByWorkerId = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> crashedWorkerIdsByAttemptId = CacheBuilder.newBuilder()
            .maximumSize(MAX_CRASHED_ATTEMPT_COUNT)
            .<String, Set<String>>build()
            .asMap();
    private final Map<Object, CrashEvidence> evidenceByBuildInput = CacheBuilder.newBuilder()
            .maximumSize(MAX_CRASHED_ATTEMPT_COUNT)
            .expireAfterWrite(BUILD_EVIDENCE_LIFETIME)
            .<Object, CrashEvidence>build()
            .asMap();
    private volatile long lastReturnNanos;
    private volatile long lastLookupSuccessNanos;
    private volatile long lastStoreRecoveryNanos;

    @GuardedBy("this")
    private final Map<String, String> racksByWorkerId = new HashMap<>();

    /** The oldest is first. */
    @GuardedBy("this")
    private final SequencedMap<Fault, Long> timesByFault = new LinkedHashMap<>();

    @GuardedBy("this")
    private long lastStoreProbeNanos;

    /** The first and the last of the latest lookup timeouts without a success between them. */
    @GuardedBy("this")
    private long firstLookupTimeoutNanos;

    @GuardedBy("this")
    private long lastLookupTimeoutNanos;

    public WorkerHealth(EventClock clock) {
        this.clock = clock;
        lastReturnNanos = clock.getNanos() - EXPIRY_TIME.toNanos();
        lastLookupSuccessNanos = lastReturnNanos;
        lastStoreRecoveryNanos = lastReturnNanos;
        lastStoreProbeNanos = lastReturnNanos;
        lastLookupTimeoutNanos = lastReturnNanos;
    }

    public synchronized void recordJoin(String workerId, String rack) {
        racksByWorkerId.put(workerId, rack);
        absencesByWorkerId.remove(workerId);
        lastReturnNanos = clock.getNanos();
    }

    /** Records whether a worker responds to the coordinator and its peers. It is repeated for as long as the worker is connected. */
    public void recordState(String workerId, boolean isResponsive) {
        if (!isResponsive) {
            long nowNanos = clock.getNanos();
            absencesByWorkerId.compute(
                    workerId, (_, last) -> new Absence(last == null ? nowNanos : last.startNanos(), nowNanos));
        } else if (absencesByWorkerId.remove(workerId) != null) {
            lastReturnNanos = clock.getNanos();
        }
    }

    /** Records that a process of {@code workerId} has ended with a fatal error on a thread that ran {@code attemptId}. */
    public void recordCrash(String workerId, String attemptId) {
        crashedWorkerIdsByAttemptId
                .computeIfAbsent(attemptId, _ -> ConcurrentHashMap.newKeySet())
                .add(workerId);
    }

    /** Records that an attempt with lookups has completed. */
    public void recordLookupSuccess() {
        if (clock.getTimeSince(lastLookupSuccessNanos).compareTo(STORE_CONFIRMATION_TIME) >= 0 && isStoreDown()) {
            lastStoreRecoveryNanos = clock.getNanos();
        }
        lastLookupSuccessNanos = clock.getNanos();
    }

    /** Returns whether a worker is absent that may still return. */
    public boolean hasAbsentWorker() {
        return findLastAbsence().isPresent();
    }

    /** Returns the workers of each rack that is losing several, unless it has most workers. Its others may be about to fail too. */
    public Set<String> listWorkersOfFailingRacks() {
        if (!hasAbsentWorker()) {
            return Set.of();
        }
        synchronized (this) {
            Multiset<String> sizes = HashMultiset.create(racksByWorkerId.values());
            Multiset<String> absenceCounts = HashMultiset.create();
            absencesByWorkerId.keySet().forEach(id -> absenceCounts.add(racksByWorkerId.getOrDefault(id, "")));
            return racksByWorkerId.entrySet().stream()
                    .filter(worker -> absenceCounts.count(worker.getValue()) >= COMMON_CAUSE_COUNT
                            && 2 * sizes.count(worker.getValue()) <= sizes.size())
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
        }
    }

    EventClock getClock() {
        return clock;
    }

    CrashEvidence getBuildEvidence(Object input) {
        CrashEvidence created = new CrashEvidence(this);
        return Objects.requireNonNullElse(evidenceByBuildInput.putIfAbsent(input, created), created);
    }

    Set<String> listCrashedWorkers(String attemptId) {
        return crashedWorkerIdsByAttemptId.getOrDefault(attemptId, Set.of());
    }

    /** Returns the rack of the worker, or its id if it has none. */
    synchronized String getFailureDomain(String workerId) {
        String rack = racksByWorkerId.getOrDefault(workerId, "");
        return rack.isEmpty() ? workerId : rack;
    }

    boolean hasReturnAfter(long nanos) {
        return lastReturnNanos - nanos > 0;
    }

    /** Returns when the absence of {@code workerId} began. */
    OptionalLong findAbsence(String workerId) {
        Absence absence = absencesByWorkerId.get(workerId);
        return absence == null ? OptionalLong.empty() : OptionalLong.of(absence.startNanos());
    }

    boolean hasAbsenceWithin(Duration duration) {
        return findLastAbsence().stream()
                .anyMatch(nanos -> clock.getTimeSince(nanos).compareTo(duration) < 0);
    }

    /** Returns when the latest of the current absences began. */
    OptionalLong findLastAbsence() {
        absencesByWorkerId.values().removeIf(absence -> hasExpired(absence.lastReportNanos()));
        return absencesByWorkerId.values().stream()
                .mapToLong(Absence::startNanos)
                .max();
    }

    synchronized void recordFault(String workerId, FailureRule rule) {
        timesByFault.values().removeIf(this::hasExpired);
        timesByFault.putLast(new Fault(workerId, rule), clock.getNanos());
        if (rule == FailureRule.LOOKUP_TIMEOUT) {
            if (lastLookupSuccessNanos - lastLookupTimeoutNanos >= 0 || hasExpired(lastLookupTimeoutNanos)) {
                firstLookupTimeoutNanos = clock.getNanos();
            }
            lastLookupTimeoutNanos = clock.getNanos();
        }
    }

    /** Returns the workers with a recent fault of one of {@code rules}, the latest first. */
    synchronized List<String> listFaultyWorkers(Set<FailureRule> rules) {
        List<String> workerIds = new ArrayList<>();
        timesByFault.reversed().forEach((fault, nanos) -> {
            if (rules.contains(fault.rule()) && !hasExpired(nanos)) {
                workerIds.add(fault.workerId());
            }
        });
        return workerIds.stream().distinct().toList();
    }

    /** Returns whether the lookups of several workers have timed out since the last attempt that succeeded with its own. */
    synchronized boolean isStoreDown() {
        long count = timesByFault.entrySet().stream()
                .filter(entry -> entry.getKey().rule() == FailureRule.LOOKUP_TIMEOUT
                        && entry.getValue() - lastLookupSuccessNanos > 0
                        && !hasExpired(entry.getValue()))
                .limit(COMMON_CAUSE_COUNT)
                .count();
        return count == COMMON_CAUSE_COUNT;
    }

    boolean hasStoreRecoveryAfter(long nanos) {
        return lastStoreRecoveryNanos - nanos > 0;
    }

    long getLastLookupSuccessNanos() {
        return lastLookupSuccessNanos;
    }

    /** Returns whether the store is down, and attempts have kept showing that until now. */
    synchronized boolean isStoreOutageConfirmed() {
        return isStoreDown()
                && lastLookupTimeoutNanos - firstLookupTimeoutNanos >= STORE_CONFIRMATION_TIME.toNanos()
                && clock.getTimeSince(lastLookupTimeoutNanos).compareTo(MAX_LOOKUP_TIMEOUT_GAP) <= 0;
    }

    /** Returns whether the caller may repeat an attempt with lookups. While the store is down, one query a second probes it. */
    synchronized boolean tryAcquireLookupRetry() {
        if (!isStoreDown()) {
            return true;
        }
        boolean isDue = clock.getTimeSince(lastStoreProbeNanos).compareTo(STORE_PROBE_INTERVAL) >= 0;
        if (isDue) {
            lastStoreProbeNanos = clock.getNanos();
        }
        return isDue;
    }

    private boolean hasExpired(long nanos) {
        return clock.getNanos() - nanos > EXPIRY_TIME.toNanos();
    }
}
