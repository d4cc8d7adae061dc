package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.ClassQueues;
import dev.zaffre.coordinator.admission.QueryOwner;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The class of one plan, and the permits for its attempts. */
final class PlanAdmission {
    /** Starting and releasing an attempt costs a node about as much as scanning this many rows. */
    private static final double FIXED_COST_ROW_COUNT = 100_000;

    /** How long workers may reject the build of a small unpublished table, for which its change waits. */
    private static final Duration MIN_BACKGROUND_TIMEOUT = Duration.ofSeconds(5);

    /** Extends that timeout by more than the build takes, because queries wait for a build that was given up. */
    private static final long MIN_BUILT_ROWS_PER_SECOND = 100_000;

    /** An interactive query that has waited this long, for an image or an earlier attempt, does not queue behind newer ones again. */
    static final Duration PROMOTION_AGE = Duration.ofSeconds(3);

    private final AdmissionController controller;
    private final QueryOwner owner;
    private volatile Workload workload;
    private volatile ClassQueues queues;
    private volatile long scannedRowCount;
    private final int workerCount;
    private final AtomicBoolean isRecorded = new AtomicBoolean();

    /** Completes when the plan no longer needs its start permit. */
    private final CompletableFuture<Void> startEnd = new CompletableFuture<>();

    /** When the query got its start permit. */
    private final CompletableFuture<Long> startNanos = new CompletableFuture<>();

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
            }
        }
    }

    /** Throws BUSY if the workers cannot take another plan of this class soon. */
    void checkCapacity() {
        controller.getMemoryShortage().checkCapacity(workload);
        queues.checkCapacity(owner);
    }

    /** Requests the permit to prepare. The grant of the first attempt's permit releases it, or {@link #recordImageWait}. */
    Permit requestStartPermit() {
        return closeAtStartEnd(queues.requestStartPermit(owner, computeCost()));
    }

    /** Like {@link #requestStartPermit}, for a build whose plan has {@code height} levels of nested images. */
    Permit requestBuildStartPermit(int height) {
        return closeAtStartEnd(queues.requestBuildStartPermit(owner, computeCost(), height));
    }

    private Permit closeAtStartEnd(Permit permit) {
        var _ = permit.whenGranted()
                .thenRun(() -> startNanos.complete(controller.getClock().getNanos()));
        var _ = startEnd.thenRun(permit::close);
        return permit;
    }

    /** Records that the plan waits only for the images of tables. Meanwhile, queries whose images exist can have its start permit. */
    void recordImageWait(CompletableFuture<?> acquisition) {
        queues.recordImageWait(owner, acquisition);
        startEnd.complete(null);
    }

    /** Requests the permit to run one attempt. */
    Permit requestPermit() {
        Permit permit = queues.requestPermit(owner, computeCost(), workerCount);
        long nowNanos = controller.getClock().getNanos();
        if (workload.interactive() && nowNanos - startNanos.getNow(nowNanos) > PROMOTION_AGE.toNanos()) {
            permit.promoteRequest();
        }
        if (!isRecorded.getAndSet(true)) {
            controller.getClassifier().recordPlan(owner, scannedRowCount, permit);
            var _ = permit.whenGranted().thenRun(() -> {
                startEnd.complete(null);
                queues.recordFirstAttempt(owner);
            });
        }
        return permit;
    }

    /** Throws BUSY if this is background work whose rejections have lasted for a {@code waitTime} above its timeout. */
    void checkRejectionTime(Duration waitTime) {
        Duration timeout = MIN_BACKGROUND_TIMEOUT.plusSeconds(scannedRowCount / MIN_BUILT_ROWS_PER_SECOND);
        if (workload.isBackground() && waitTime.compareTo(timeout) > 0) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "The workers had no memory or spill space for " + timeout.toSeconds() + " s");
        }
    }

    /** Returns a future that completes when a rejected attempt may be repeated. {@code acceptance} is that retry's outcome. */
    CompletableFuture<Void> awaitRetry(CompletableFuture<Void> acceptance) {
        return queues.awaitRetry(owner, workerCount, acceptance);
    }

    private double computeCost() {
        return scannedRowCount + FIXED_COST_ROW_COUNT * (workerCount + 1);
    }
}
