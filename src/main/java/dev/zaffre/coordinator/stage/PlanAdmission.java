package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.Backlog;
import dev.zaffre.coordinator.admission.ClassQueues;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.RejectionQueues;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import dev.zaffre.coordinator.result.MemoryPressure;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The class of one plan, its part of that class's backlog, and the permits for its attempts. Only its stage changes it. */
final class PlanAdmission {
    /** Starting and releasing an attempt costs a node about as much as scanning this many rows. */
    private static final double FIXED_COST_ROW_COUNT = 100_000;

    /** How long workers may reject the build of a small unpublished table, for which its change waits. */
    private static final Duration MIN_BACKGROUND_TIMEOUT = Duration.ofSeconds(5);

    /** Extends that timeout by more than the build takes, because queries wait for a build that was given up. */
    private static final long MIN_BUILT_ROWS_PER_SECOND = 100_000;

    /** Workers reject an attempt when it starts, so one that runs for this long counts as accepted. */
    private static final Duration ACCEPTANCE_TIME = Duration.ofMillis(300);

    /**
     * A rejected attempt keeps its permits for this long for each consecutive rejection, and 1 ms more for each worker, which bounds
     * the cost of retries.
     */
    private static final long BACKOFF_STEP_MILLIS = 20;

    /** The whole backoff stays below the time for which {@link MemoryPressure} remembers a rejection. */
    private static final int MAX_BACKOFF_STEP_COUNT = 8;

    private final AdmissionController controller;
    private final QueryOwner owner;
    private volatile Workload workload;
    private volatile ClassQueues queues;
    private volatile long scannedRowCount;
    private final int workerCount;
    private final AtomicBoolean isRecorded = new AtomicBoolean();

    /** Completes when the plan no longer needs its start permit. */
    private final CompletableFuture<Void> startEnd = new CompletableFuture<>();

    /** A build is a part of the query that awaits it, and so adds nothing to the backlog. */
    private boolean isBuild;

    private Backlog.@Nullable Entry backlogEntry;
    private boolean isBlocked;

    /** The permits of the current attempt. */
    private volatile @Nullable Permit runPermit;

    private @Nullable Permit rejectionPermit;
    /** The consecutive rejections, up to {@link #MAX_BACKOFF_STEP_COUNT}. */
    private int rejectionCount;

    PlanAdmission(
            AdmissionController controller,
            QueryOwner owner,
            Workload workload,
            ClassQueues queues,
            long scannedRowCount,
            int workerCount) {
        this.controller = controller;
        this.owner = owner;
        this.workload = workload;
        this.queues = queues;
        this.scannedRowCount = scannedRowCount;
        this.workerCount = workerCount;
    }

    /** Returns the workload with the current age of the query. */
    Workload getWorkload() {
        return owner.addAge(workload);
    }

    /** Sets the rows that the next attempts scan, which decide their cost. */
    void setScannedRowCount(long rowCount) {
        scannedRowCount = rowCount;
    }

    /** Records that the next attempts scan {@code rowCount} rows, if that is more than before. They may then be batch work. */
    void raiseScannedRowCount(long rowCount) {
        if (rowCount > scannedRowCount) {
            scannedRowCount = rowCount;
            if (workload.interactive()) {
                workload =
                        controller.getClassifier().classifyPlan(owner, rowCount, /* resultRowCount= */ 0, workerCount);
                queues = controller.getQueues(workload);
                leaveBacklog();
            }
        }
    }

    /** Throws BUSY if the workers cannot take another plan of this class soon. */
    void checkCapacity() {
        controller.getMemoryShortage().checkCapacity(workload);
        queues.checkCapacity(owner, workerCount);
    }

    /** Returns a future that completes when the plan has room in the backlog, or with BUSY. {@link #leaveBacklog} withdraws it. */
    CompletableFuture<?> requestAdmission(Duration age) {
        // The wait for max_running_queries has a limit of its own, and is no backlog of the workers.
        if (owner.group().maxRunningQueries() != Integer.MAX_VALUE) {
            return CompletableFuture.completedFuture(null);
        }
        Backlog.Entry entry = queues.requestAdmission(owner, age);
        backlogEntry = entry;
        return entry.whenAdmitted(queues::createRefusal);
    }

    /** Requests the permit to prepare. The grant of the first attempt's permit releases it, or {@link #recordImageWait}. */
    Permit requestStartPermit() {
        enterBacklog();
        return closeAtStartEnd(queues.requestStartPermit(owner, computeCost()));
    }

    /** Like {@link #requestStartPermit}, for a build whose plan has {@code height} levels of nested images. */
    Permit requestBuildStartPermit(int height) {
        isBuild = true;
        return closeAtStartEnd(queues.requestBuildStartPermit(owner, computeCost(), height));
    }

    private Permit closeAtStartEnd(Permit permit) {
        var _ = startEnd.thenRun(permit::close);
        return permit;
    }

    /** Records that the plan waits only for the images of tables. Meanwhile, queries whose images exist can have its start permit. */
    void recordImageWait() {
        if (!isBuild) {
            leaveBacklog();
            backlogEntry = queues.addBlockedQuery(owner);
            isBlocked = true;
        }
        startEnd.complete(null);
    }

    /** Records that the plan's subqueries run until {@code acquisition} completes. Like a long attempt, long ones are no backlog. */
    void recordSubqueryWait(CompletableFuture<?> acquisition) {
        if (backlogEntry != null) {
            controller.getClock().runOnTimeout(acquisition, queues.getPermitTimeout(), backlogEntry::close);
        }
    }

    /**
     * Returns the granted permit of an attempt of a query that has waited since {@code waitStartNanos}. {@code awaitPermit} waits
     * for a grant. The caller then calls {@link #endAttempt}, also after a failure.
     */
    CompletableFuture<Permit> admitAttempt(long waitStartNanos, Function<Permit, CompletableFuture<?>> awaitPermit) {
        enterBacklog();
        Permit gate = queues.getRejectionQueues().requestPermit(owner, waitStartNanos, rejectionCount > 0);
        rejectionPermit = gate;
        if (gate == null) {
            return acquireRunPermit(waitStartNanos, awaitPermit);
        }
        RejectionQueues rejections = queues.getRejectionQueues();
        return awaitPermit
                .apply(gate)
                .thenCompose(_ -> acquireRunPermit(waitStartNanos, awaitPermit))
                .thenApply(permit -> {
                    controller.getClock().runOnTimeout(gate.whenReleased(), ACCEPTANCE_TIME, () -> {
                        if (permit.equals(runPermit)) {
                            rejections.recordAttempt(owner, /* isAccepted= */ true);
                            gate.close();
                        }
                    });
                    return permit;
                });
    }

    private CompletableFuture<Permit> acquireRunPermit(
            long waitStartNanos, Function<Permit, CompletableFuture<?>> awaitPermit) {
        Permit permit = queues.requestPermit(owner, computeCost(), workerCount, waitStartNanos);
        runPermit = permit;
        if (!isRecorded.getAndSet(true)) {
            controller.getClassifier().recordPlan(owner, scannedRowCount, permit);
            var _ = permit.whenGranted().thenRun(() -> startEnd.complete(null));
        }
        Backlog.Entry entry = backlogEntry;
        if (entry != null) {
            boolean showsRate = !isBlocked;
            // An attempt that waits for its client or the lookup store, or runs for long, releases its permit early.
            var _ = permit.whenReleased().thenRun(() -> {
                if (!permit.equals(runPermit)) {
                    return;
                }
                // Batch queries wait only for permits, but interactive ones also for the attempts that still run.
                if (showsRate && !(permit.hasExpired() && workload.interactive())) {
                    entry.complete();
                } else {
                    entry.close();
                }
            });
        }
        return awaitPermit.apply(permit).thenApply(_ -> permit);
    }

    /** Releases the permits of the attempt. {@code outcome} is absent if it has not started. */
    void endAttempt(@Nullable AttemptOutcome outcome) {
        Permit permit = runPermit;
        Permit gate = rejectionPermit;
        Runnable release =
                () -> Stream.of(permit, gate).filter(Objects::nonNull).forEach(Permit::close);
        boolean isCompleted = outcome instanceof AttemptOutcome.Completed;
        boolean wasRejected = outcome instanceof AttemptOutcome.Failed failed
                && failed.failure().getCode() == ErrorCode.BUSY;
        rejectionCount = wasRejected ? Math.min(rejectionCount + 1, MAX_BACKOFF_STEP_COUNT) : 0;
        if (!isCompleted) {
            runPermit = null;
        }
        if (gate != null && (wasRejected || (isCompleted && !gate.whenReleased().isDone()))) {
            queues.getRejectionQueues().recordAttempt(owner, isCompleted);
        }
        if (wasRejected) {
            controller
                    .getClock()
                    .schedule(Duration.ofMillis(BACKOFF_STEP_MILLIS * rejectionCount + workerCount), release);
        } else {
            release.run();
        }
    }

    /** Records that the plan has ended, or waits for something other than the capacity of the workers. */
    void leaveBacklog() {
        if (backlogEntry != null) {
            backlogEntry.close();
        }
    }

    private void enterBacklog() {
        if (!isBuild && (backlogEntry == null || backlogEntry.isClosed())) {
            backlogEntry = queues.addQuery(owner);
            isBlocked = false;
        }
    }

    /** Throws BUSY if this is background work whose rejections have lasted for a {@code waitTime} above its timeout. */
    void checkRejectionTime(Duration waitTime) {
        Duration timeout = MIN_BACKGROUND_TIMEOUT.plusSeconds(scannedRowCount / MIN_BUILT_ROWS_PER_SECOND);
        if (workload.isBackground() && waitTime.compareTo(timeout) > 0) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "The workers had no memory or spill space for " + timeout.toSeconds() + " s");
        }
    }

    private double computeCost() {
        return scannedRowCount + FIXED_COST_ROW_COUNT * (workerCount + 1);
    }
}
