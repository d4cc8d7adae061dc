package dev.zaffre.coordinator.retry;

import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.RefusedLookupException;
import java.time.Duration;

/** The table from the error of an attempt to its query's reaction. {@link RetryBudget} applies it. */
public enum FailureRule {
    OWN_ERROR(Action.FAIL, 1, Window.NONE, 0),
    REJECTION(Action.REQUEUE, 1, Window.NONE, 0),
    /** The placement has found no live copy of a file. */
    UNAVAILABLE_FILE(Action.WAIT, 8, Window.OUTAGE, 0),
    /** The placement has found no worker, or an image has lost its builder. */
    UNAVAILABLE_WORKER(Action.RETRY, 8, Window.OUTAGE, 25),
    LOST_WORKER(Action.RETRY, 8, Window.OUTAGE, 25),
    MISSING_COPY(Action.AVOID_WORKER, 4, Window.OUTAGE, 25),
    /** A worker withdraws a damaged copy before it reports it, so each attempt has fewer to find. */
    DAMAGED_COPY(Action.AVOID_WORKER, 3, Window.OUTAGE, 0),
    FULL_DISK(Action.AVOID_WORKER, 4, Window.NONE, 0),
    /** A worker's queries share its timers, so the failure may stem from an outage that ended before the query began. */
    LOOKUP_TIMEOUT(Action.AVOID_WORKER, 2, Window.LOOKUP_TIMEOUT, 1000),
    REFUSED_LOOKUP(Action.AVOID_WORKER, 2, Window.NONE, 0);

    enum Action {
        FAIL,
        /** Try again when the admission queue permits. It costs no budget. */
        REQUEUE,
        /** Start no attempt until a placement exists. */
        WAIT,
        /** Try again. Placements leave out the workers that are absent. */
        RETRY,
        /** Try again, and leave out the failed worker wherever a replica exists. */
        AVOID_WORKER
    }

    /** For how long a query keeps trying: from its first failure, or for lookups from its submission. */
    enum Window {
        NONE,
        OUTAGE,
        LOOKUP_TIMEOUT
    }

    final Action action;
    /** A query fails once this many attempts have failed and its {@link #window} has passed. */
    final int minAttemptCount;

    final Window window;
    private final long firstBackoffMillis;

    FailureRule(Action action, int minAttemptCount, Window window, long firstBackoffMillis) {
        this.action = action;
        this.minAttemptCount = minAttemptCount;
        this.window = window;
        this.firstBackoffMillis = firstBackoffMillis;
    }

    /** {@code hasWorker} tells whether a worker has reported {@code failure}, and not a placement, an image or the root task. */
    public static FailureRule classifyFailure(ZaffreException failure, boolean hasWorker) {
        if (failure instanceof FinalFailure) {
            return OWN_ERROR;
        }
        return switch (failure.getCode()) {
            case BUSY -> REJECTION;
            case WORKER_LOST -> hasWorker ? LOST_WORKER : UNAVAILABLE_WORKER;
            case DATA_UNAVAILABLE -> hasWorker ? MISSING_COPY : UNAVAILABLE_FILE;
            case DATA_CORRUPT -> DAMAGED_COPY;
            case DISK_FULL -> FULL_DISK;
            case LOOKUP_FAILED -> RefusedLookupException.isRefusal(failure) ? REFUSED_LOOKUP : LOOKUP_TIMEOUT;
            default -> OWN_ERROR;
        };
    }

    /** Returns whether another worker may succeed with the work that caused {@code failure} on one. */
    public static boolean isWorkerFault(ZaffreException failure) {
        return classifyFailure(failure, /* hasWorker= */ true) != OWN_ERROR;
    }

    /** Returns whether the failure is a property of the worker that reports it, which a build on another worker may not have. */
    public boolean avoidsWorker() {
        return action == Action.AVOID_WORKER;
    }

    /** Returns the least time between the starts of two attempts, after {@code failureCount} failures. It is zero after one. */
    Duration computeBackoff(int failureCount) {
        return Duration.ofMillis(firstBackoffMillis * ((1L << Math.min(failureCount - 1, 20)) - 1));
    }
}
