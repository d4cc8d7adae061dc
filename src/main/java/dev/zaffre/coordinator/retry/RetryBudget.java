package dev.zaffre.coordinator.retry;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The attempts and the waiting time that one query, with all its stages, may spend on failures. Failures with the same {@link
 * FailureRule} form a series, which the rule bounds; journal/failure-policy.md. Thread-safe.
 */
public final class RetryBudget {
    /** With {@code cluster.lease_timeout} before it, or the detection of a broken link before and after it, it stays below 30 s. */
    public static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(16);

    /** Applies while subqueries may still exclude the missing files. With the interval of the checks, it stays below 30 s. */
    private static final Duration POSSIBLE_OUTAGE_TIMEOUT = Duration.ofMillis(27_500);

    /** What a query waits for all its faults together, unless a worker has become absent within {@link #MIN_OUTAGE_WAIT}. */
    private static final Duration MAX_TOTAL_WAIT = Duration.ofSeconds(30);

    private static final Duration MIN_OUTAGE_WAIT = Duration.ofSeconds(10);

    /** In units of {@code lookup.timeout}. An outage begins somewhat after the last success, and the whole wait stays below 30 s. */
    private static final double TIMEOUTS_AFTER_SUCCESS = 1.1;

    private static final double MAX_LOOKUP_TIMEOUT_COUNT = 2.5;

    /** Bounds the series of one rule, and separately the attempts that the returns of workers add to a series. */
    private static final int MAX_EXTENSION_COUNT = 8;

    /** A blockage continues if it is observed again within this time. Waiting queries look at least every 2 s. */
    private static final Duration MAX_OBSERVATION_GAP = Duration.ofSeconds(5);

    /** A worker's report of an exhausted heap explains a loss that begins within this time. */
    private static final Duration HEAP_REPORT_VALIDITY = Duration.ofSeconds(5);

    private static final Duration PLACEMENT_INTERVAL = Duration.ofMillis(200);
    private static final Duration RESCHEDULING_BACKOFF = Duration.ofMillis(500);

    /** {@code number} counts the series of one rule. */
    private record Series(
            int number, int count, long firstFailureNanos, long lastFailureNanos, ZaffreException failure) {}

    private record Blockage(long startNanos, long lastNanos) {}

    private final WorkerHealth health;
    private final EventClock clock;
    private final CrashEvidence crashes;
    private final long submissionNanos;
    private final long lookupTimeoutNanos;
    private volatile long waitStartNanos;

    @GuardedBy("this")
    private final Map<FailureRule, Series> seriesByRule = new EnumMap<>(FailureRule.class);

    @GuardedBy("this")
    private final Map<String, Long> heapReportTimesByWorkerId = new HashMap<>();

    @GuardedBy("this")
    private @Nullable Blockage blockage;

    /** Of a queued plan before its subqueries have narrowed it. It starts with the fault, and not with its detection. */
    @GuardedBy("this")
    private @Nullable Blockage possibleBlockage;

    @GuardedBy("this")
    private int reschedulingCount;

    /** The time spent between attempts since the last progress, and until when that is counted. */
    @GuardedBy("this")
    private long totalWaitNanos;

    @GuardedBy("this")
    private long waitEndNanos;

    public RetryBudget(WorkerHealth health, Duration lookupTimeout) {
        this(health, lookupTimeout, new CrashEvidence(health));
    }

    /** Creates the budget of one build of a table's image. The builds of equal {@code input} share their crash reports. */
    public static RetryBudget createForSharedBuild(WorkerHealth health, Duration lookupTimeout, Object input) {
        return new RetryBudget(health, lookupTimeout, health.getBuildEvidence(input));
    }

    private RetryBudget(WorkerHealth health, Duration lookupTimeout, CrashEvidence crashes) {
        this.health = health;
        this.crashes = crashes;
        clock = health.getClock();
        submissionNanos = clock.getNanos();
        lookupTimeoutNanos = lookupTimeout.toNanos();
        waitStartNanos = clock.getNanos();
        waitEndNanos = waitStartNanos;
    }

    /** Returns since when the query has waited for its rows. Every queue orders it by that, so that it waits for its turn only once. */
    public long getWaitStartNanos() {
        return waitStartNanos;
    }

    /** Makes the query's next attempts queue like those of a new query. */
    public void restartWait() {
        waitStartNanos = clock.getNanos();
    }

    /** Throws if the query's time for lookups has passed, and the attempts of others show that its own would fail. */
    public void checkStore() {
        if (clock.getNanos() - computeLookupDeadline() >= 0 && health.isStoreOutageConfirmed()) {
            throw new FinalFailure(
                    ErrorCode.LOOKUP_FAILED,
                    "The lookup store has answered no worker for lookup.timeout, so this query has stopped waiting");
        }
    }

    /**
     * Returns when to try again after {@code failure} of the attempt, or the wait for an image, that began at {@code startNanos}.
     * It throws the query's error if the budget is spent. {@code workerId} is the worker that has failed, if known.
     */
    public synchronized Retry recordFailure(ZaffreException failure, @Nullable String workerId, long startNanos) {
        FailureRule rule = FailureRule.classifyFailure(failure, workerId != null);
        checkCrash(rule == FailureRule.LOST_WORKER ? workerId : null);
        if (rule == FailureRule.LOST_WORKER && workerId != null) {
            crashes.recordLoss(workerId);
        }
        if (rule == FailureRule.UNAVAILABLE_WORKER) {
            // A query that waits for an image has had no placement since the return.
            closeEndedOutage();
        }
        return switch (rule.action) {
            case FAIL -> throw failure;
            case REQUEUE -> Retry.AT_ONCE;
            case WAIT -> limitWait(waitForFile(failure, startNanos), failure);
            case RETRY, AVOID_WORKER ->
                limitWait(planRetry(rule, countFailure(rule, failure, workerId, startNanos), startNanos), failure);
        };
    }

    /** Returns whether a backup may repeat the work that {@code failure} of {@code workerId} has ended. */
    public synchronized boolean allowsBackup(ZaffreException failure, String workerId) {
        FailureRule rule = FailureRule.classifyFailure(failure, /* hasWorker= */ true);
        Series series = findOpenSeries(rule);
        return !heapReportTimesByWorkerId.containsKey(workerId)
                && crashes.toleratesLoss()
                && (series == null || series.count() + 1 < rule.minAttemptCount)
                && !(rule == FailureRule.LOOKUP_TIMEOUT && health.isStoreDown());
    }

    /** Records {@code failure} of {@code workerId}, whose work a backup of the attempt that began at {@code startNanos} repeats. */
    public synchronized void recordBackup(ZaffreException failure, String workerId, long startNanos) {
        FailureRule rule = FailureRule.classifyFailure(failure, /* hasWorker= */ true);
        if (rule != FailureRule.REJECTION) {
            if (rule == FailureRule.LOST_WORKER) {
                crashes.recordLoss(workerId);
            }
            Series series = countFailure(rule, failure, workerId, startNanos);
            // The backup's own failure is reported with the same startNanos, and must count too.
            seriesByRule.put(
                    rule, new Series(series.number(), series.count(), series.firstFailureNanos(), startNanos, failure));
        }
    }

    /**
     * Returns whether an attempt that has run for {@code runTime} may be abandoned because a worker is unresponsive. Under
     * overload every worker is at times, and each new attempt adds load, so each must run about twice as long as the last.
     */
    public synchronized boolean allowsRescheduling(Duration runTime) {
        return runTime.compareTo(RESCHEDULING_BACKOFF.multipliedBy((1L << Math.min(reschedulingCount, 5)) - 1)) >= 0;
    }

    /** Throws if the query has ended the unresponsive worker. */
    public synchronized void recordRescheduling() {
        checkCrash(null);
        reschedulingCount++;
    }

    /** Records that an attempt has found its workers and files. Throws if earlier ones have ended workers. */
    public synchronized void recordPlacement() {
        crashes.checkReports();
        blockage = null;
        possibleBlockage = null;
        closeEndedOutage();
    }

    /** A worker's return ends a wait for all workers. The last series stays open, so that it gets its whole window. */
    @GuardedBy("this")
    private void closeEndedOutage() {
        Series outage = findOpenSeries(FailureRule.UNAVAILABLE_WORKER);
        if (outage != null
                && outage.number() + 1 < MAX_EXTENSION_COUNT
                && health.hasReturnAfter(outage.firstFailureNanos())) {
            seriesByRule.put(
                    FailureRule.UNAVAILABLE_WORKER,
                    new Series(outage.number(), 0, clock.getNanos(), outage.lastFailureNanos(), outage.failure()));
        }
    }

    /** Returns whether a build may start, or waits for the reports of builders that earlier ones may have ended. Throws if those blame it. */
    public boolean allowsBuild() {
        return !crashes.awaitsReports(OUTAGE_TIMEOUT);
    }

    public void recordAttempt(String attemptId) {
        crashes.recordAttempt(attemptId);
    }

    /** Records that an attempt has completed, or added rows that the next one keeps. That refills the budget. */
    public synchronized void recordProgress() {
        // The rules stay, so that the next attempts avoid the same workers.
        long nowNanos = clock.getNanos();
        seriesByRule.replaceAll((_, last) -> new Series(0, 0, nowNanos, last.lastFailureNanos(), last.failure()));
        reschedulingCount = 0;
        totalWaitNanos = 0;
        crashes.recordProgress();
    }

    /** Records that no placement exists now, for the reason {@code failure}, and throws if that has lasted too long. */
    public synchronized void recordBlockage(ZaffreException failure) {
        long nowNanos = clock.getNanos();
        blockage = new Blockage(blockage != null && isBlocked() ? blockage.startNanos() : nowNanos, nowNanos);
        if (nowNanos - blockage.startNanos() > OUTAGE_TIMEOUT.toNanos()) {
            throw new FinalFailure(failure.getCode(), failure.getMessage());
        }
        if (isPossiblyBlocked()) {
            recordPossibleBlockage(failure);
        }
    }

    /** Like {@link #recordBlockage}, for a plan that its subqueries may still make runnable. It waits as long as any query may. */
    public synchronized void recordPossibleBlockage(ZaffreException failure) {
        long nowNanos = clock.getNanos();
        long startNanos;
        if (possibleBlockage != null && isPossiblyBlocked()) {
            startNanos = possibleBlockage.startNanos();
        } else {
            long absenceNanos = nowNanos - health.findLastAbsence().orElse(nowNanos);
            startNanos = nowNanos
                    - Longs.min(
                            absenceNanos,
                            nowNanos - submissionNanos,
                            POSSIBLE_OUTAGE_TIMEOUT.minus(OUTAGE_TIMEOUT).toNanos());
        }
        possibleBlockage = new Blockage(startNanos, nowNanos);
        if (nowNanos - startNanos > POSSIBLE_OUTAGE_TIMEOUT.toNanos()) {
            throw new FinalFailure(failure.getCode(), failure.getMessage());
        }
    }

    public synchronized boolean isBlocked() {
        return isCurrent(blockage);
    }

    /** Returns whether the query waits for files without a live copy, or for the lookup store. */
    public synchronized boolean isAwaitingRecovery() {
        return isBlocked() || findOpenSeries(FailureRule.LOOKUP_TIMEOUT) != null;
    }

    public synchronized boolean isPossiblyBlocked() {
        return isCurrent(possibleBlockage);
    }

    private boolean isCurrent(@Nullable Blockage observed) {
        return observed != null && clock.getTimeSince(observed.lastNanos()).compareTo(MAX_OBSERVATION_GAP) <= 0;
    }

    /** Records that {@code workerId} is running out of heap, and that an attempt of this query allocates most of it. */
    public synchronized void recordHeapReport(String workerId) {
        heapReportTimesByWorkerId.put(workerId, clock.getNanos());
    }

    /** Returns the workers that have recently failed any query in a way in which this one has failed, the latest first. */
    public synchronized List<String> listFaultyWorkers() {
        return seriesByRule.isEmpty() ? List.of() : health.listFaultyWorkers(seriesByRule.keySet());
    }

    /** Each rule has its own window, and this bounds their sum. */
    @GuardedBy("this")
    private Retry limitWait(Retry retry, ZaffreException failure) {
        if (clock.getTimeSince(waitEndNanos).compareTo(WorkerHealth.EXPIRY_TIME) > 0) {
            totalWaitNanos = 0;
        }
        waitEndNanos = clock.getNanos();
        return () -> {
            boolean isDue = retry.checkDue();
            if (countWait().compareTo(MAX_TOTAL_WAIT) > 0 && !isDue && !health.hasAbsenceWithin(MIN_OUTAGE_WAIT)) {
                throw new FinalFailure(failure.getCode(), failure.getMessage());
            }
            return isDue;
        };
    }

    private synchronized Duration countWait() {
        long nowNanos = clock.getNanos();
        totalWaitNanos += nowNanos - waitEndNanos;
        waitEndNanos = nowNanos;
        return Duration.ofNanos(totalWaitNanos);
    }

    /** A loss looks the same to every query on a worker, so only the worker's own report blames one. */
    @GuardedBy("this")
    private void checkCrash(@Nullable String unreachableWorkerId) {
        crashes.checkReports();
        heapReportTimesByWorkerId.forEach((workerId, reportNanos) -> {
            OptionalLong lossNanos = workerId.equals(unreachableWorkerId)
                    ? OptionalLong.of(clock.getNanos())
                    : health.findAbsence(workerId);
            if (lossNanos.isPresent()
                    && Math.abs(lossNanos.getAsLong() - reportNanos) < HEAP_REPORT_VALIDITY.toNanos()) {
                throw new FinalFailure(
                        ErrorCode.WORKER_LOST,
                        "Worker %s was lost while this query was exhausting its heap, so the query is not retried"
                                .formatted(workerId));
            }
        });
    }

    @GuardedBy("this")
    private Retry waitForFile(ZaffreException failure, long startNanos) {
        Series damage = findOpenSeries(FailureRule.DAMAGED_COPY);
        if (damage != null && !health.hasAbsentWorker() && !health.hasReturnAfter(startNanos)) {
            // The last copy was withdrawn, and no worker can return with another.
            throw damage.failure();
        }
        if (!isBlocked()) {
            FailureRule rule = FailureRule.UNAVAILABLE_FILE;
            if (isSpent(rule, countFailure(rule, failure, null, startNanos))) {
                throw failure;
            }
        }
        recordBlockage(failure);
        long failureNanos = clock.getNanos();
        return () -> clock.getNanos() - failureNanos > PLACEMENT_INTERVAL.toNanos();
    }

    /** Stages that run concurrently, and a stage and its image, see the same fault, which counts once. */
    @GuardedBy("this")
    private Series countFailure(FailureRule rule, ZaffreException failure, @Nullable String workerId, long startNanos) {
        if (workerId != null && rule.avoidsWorker()) {
            health.recordFault(workerId, rule);
        }
        long nowNanos = clock.getNanos();
        Series last = seriesByRule.get(rule);
        Series series;
        if (last == null || findOpenSeries(rule) == null) {
            series = new Series(last == null ? 1 : last.number() + 1, 1, nowNanos, nowNanos, failure);
        } else if (startNanos - last.lastFailureNanos() >= 0) {
            series = new Series(last.number(), last.count() + 1, last.firstFailureNanos(), nowNanos, failure);
        } else {
            series = last;
        }
        seriesByRule.put(rule, series);
        return series;
    }

    @GuardedBy("this")
    private @Nullable Series findOpenSeries(FailureRule rule) {
        Series series = seriesByRule.get(rule);
        return series != null
                        && series.count() > 0
                        && clock.getTimeSince(series.lastFailureNanos()).compareTo(WorkerHealth.EXPIRY_TIME) <= 0
                ? series
                : null;
    }

    private boolean isSpent(FailureRule rule, Series series) {
        return series.number() >= MAX_EXTENSION_COUNT
                || (series.count() >= rule.minAttemptCount && clock.getNanos() - computeDeadline(rule, series) >= 0);
    }

    private long computeDeadline(FailureRule rule, Series series) {
        return switch (rule.window) {
            case NONE -> series.firstFailureNanos();
            case OUTAGE -> series.firstFailureNanos() + OUTAGE_TIMEOUT.toNanos();
            case LOOKUP_TIMEOUT -> computeLookupDeadline();
        };
    }

    /** A worker may miss a short recovery of the store, and count two outages as one. The query then waits for the second too. */
    private long computeLookupDeadline() {
        double timeoutCount = 1;
        if (health.hasStoreRecoveryAfter(submissionNanos - lookupTimeoutNanos)) {
            double lastSuccessCount =
                    (double) (health.getLastLookupSuccessNanos() - submissionNanos) / (double) lookupTimeoutNanos;
            timeoutCount = Math.clamp(lastSuccessCount + TIMEOUTS_AFTER_SUCCESS, 1, MAX_LOOKUP_TIMEOUT_COUNT);
        }
        return submissionNanos + (long) (timeoutCount * (double) lookupTimeoutNanos);
    }

    private Retry planRetry(FailureRule rule, Series series, long startNanos) {
        if (isSpent(rule, series)) {
            return waitForReplica(rule, series, startNanos);
        }
        long failureNanos = clock.getNanos();
        long dueNanos = startNanos + rule.computeBackoff(series.count()).toNanos();
        long deadlineNanos = computeDeadline(rule, series);
        Retry backoff = () -> health.hasReturnAfter(failureNanos)
                || (rule == FailureRule.LOOKUP_TIMEOUT && health.hasStoreRecoveryAfter(failureNanos))
                || (clock.getNanos() - dueNanos >= 0
                        && (rule != FailureRule.LOOKUP_TIMEOUT || health.tryAcquireLookupRetry()));
        return () -> clock.getNanos() - deadlineNanos >= 0 || (!crashes.awaitsReports() && backoff.checkDue());
    }

    /** A faulty worker gets the files of a replica that is paused or restarting, so a worker's return permits one more attempt. */
    private Retry waitForReplica(FailureRule rule, Series series, long startNanos) {
        if (!rule.avoidsWorker()
                || series.number() >= MAX_EXTENSION_COUNT
                || series.count() >= rule.minAttemptCount + MAX_EXTENSION_COUNT) {
            throw series.failure();
        }
        long deadlineNanos =
                Math.max(series.firstFailureNanos(), health.findLastAbsence().orElse(startNanos))
                        + OUTAGE_TIMEOUT.toNanos();
        return () -> {
            // In this order, a concurrent return is seen as either of the two.
            boolean mayReturn = health.hasAbsentWorker() && clock.getNanos() - deadlineNanos < 0;
            if (health.hasReturnAfter(startNanos)) {
                return true;
            }
            if (!mayReturn) {
                throw series.failure();
            }
            return false;
        };
    }
}
