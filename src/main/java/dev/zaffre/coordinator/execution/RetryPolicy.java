package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.RequiredWorkerLostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides, for the failures of one plan's attempts in turn, whether and when to try again. */
final class RetryPolicy {
    /** How long a query waits for a worker or a file to come back. With the lease timeout before it, it stays below 30 s. */
    static final Duration MAX_OUTAGE = Duration.ofSeconds(16);
    /** An attempt that ran this long shows that the cluster works, so its failure starts a new outage. */
    private static final Duration HEALTHY_RUN_TIME = Duration.ofSeconds(15);

    private static final int MIN_ATTEMPT_COUNT = 4;
    private static final int MAX_CORRUPTION_COUNT = 3;
    private static final int MAX_MOVE_COUNT = 2;
    private static final long MAX_BACKOFF_MILLIS = 250;

    /** If one of these is lost or cut off, that is a new fault, which starts a new outage. */
    private final List<WorkerSession> usedWorkers = new ArrayList<>();

    private final LongSupplier clock;
    private long lastFailureNanos;
    private long outageStartNanos;

    /** The attempts and backoffs of the outage. Waiting for a turn or an image does not count. */
    private Duration outageTime = Duration.ZERO;

    private int failureCount;
    private int corruptionCount;
    private @Nullable ZaffreException corruption;
    private final AtomicInteger moveCount = new AtomicInteger();

    /** {@code clock} gives System.nanoTime. */
    RetryPolicy(LongSupplier clock) {
        this.clock = clock;
    }

    /**
     * Returns whether the current attempt may be abandoned because a worker is silent. Under overload every worker is
     * silent at times and each move adds load, so after a few moves the attempt waits until the worker is dropped. Any
     * thread may call this.
     */
    boolean allowsMove(Duration runTime) {
        return moveCount.get() < MAX_MOVE_COUNT || runTime.compareTo(HEALTHY_RUN_TIME) > 0;
    }

    /** An attempt on a worker that has joined during the outage ends that outage. */
    void recordAttempt(List<WorkerSession> workers) {
        if (failureCount > 0 && workers.stream().anyMatch(worker -> worker.getJoinNanos() - outageStartNanos > 0)) {
            failureCount = 0;
        }
        usedWorkers.removeIf(WorkerSession::isResponsive);
        // A worker that is silent from the start is part of the current outage.
        workers.stream().filter(WorkerSession::isResponsive).forEach(usedWorkers::add);
    }

    /** Returns the time to wait before the next attempt, or throws the error of the query. */
    Duration getBackoff(ZaffreException failure, Duration runTime) {
        if (failure instanceof FinalFailure || failure instanceof RequiredWorkerLostException) {
            throw failure;
        }
        if (failure instanceof SilentWorkerException) {
            moveCount.incrementAndGet();
            return Duration.ZERO;
        }
        return switch (failure.getCode()) {
            case BUSY -> handleRejection();
            case DATA_CORRUPT -> handleCorruption(failure);
            case DATA_UNAVAILABLE, WORKER_LOST -> handleOutage(failure, runTime);
            default -> throw failure;
        };
    }

    /** The workers and files of a rejected attempt were all there, so any outage has ended. {@link PlanAdmission} paces these. */
    private Duration handleRejection() {
        failureCount = 0;
        return Duration.ZERO;
    }

    /** A worker withdraws a damaged copy before it reports it, so the next attempt reads a replica. */
    private Duration handleCorruption(ZaffreException failure) {
        corruption = failure;
        if (++corruptionCount >= MAX_CORRUPTION_COUNT) {
            throw failure;
        }
        return Duration.ZERO;
    }

    private Duration handleOutage(ZaffreException failure, Duration runTime) {
        if (corruption != null && failure.getCode() == ErrorCode.DATA_UNAVAILABLE) {
            throw corruption;
        }
        if (detectNewFault() || failureCount == 0 || runTime.compareTo(HEALTHY_RUN_TIME) > 0) {
            outageStartNanos = clock.getAsLong();
            outageTime = Duration.ZERO;
            failureCount = 1;
            return Duration.ZERO;
        }
        Duration backoff = computeBackoff(++failureCount);
        outageTime = outageTime.plus(runTime).plus(backoff);
        if (failureCount >= MIN_ATTEMPT_COUNT && outageTime.compareTo(MAX_OUTAGE) > 0) {
            throw failure;
        }
        return backoff;
    }

    /** In one partition, each attempt finds another broken link, so a link counts only long after the previous failure. */
    private boolean detectNewFault() {
        long nowNanos = clock.getAsLong();
        boolean countsLinks = nowNanos - lastFailureNanos > HEALTHY_RUN_TIME.toNanos();
        lastFailureNanos = nowNanos;
        boolean hasLostWorker = usedWorkers.removeIf(WorkerSession::isLost);
        boolean hasBrokenLink = usedWorkers.removeIf(worker -> !worker.isResponsive());
        return hasLostWorker || (hasBrokenLink && countsLinks);
    }

    private static Duration computeBackoff(int count) {
        long maxMillis = Math.min(MAX_BACKOFF_MILLIS, 2L << Math.min(count, 16));
        return Duration.ofMillis(ThreadLocalRandom.current().nextLong(maxMillis / 2, maxMillis + 1));
    }
}
