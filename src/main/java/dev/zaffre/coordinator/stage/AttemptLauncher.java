package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Timeouts;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.attempt.AttemptGroup;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.routing.RangeSample;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.coordinator.scheduling.LayoutRequest;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.plan.QueryPlan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes one primary attempt of a stage, with its backups, from the request for its permit to its outcome. Not thread-safe. */
final class AttemptLauncher {
    /** {@code failedWorkerId} is present if a worker has caused the outcome's failure. */
    record Result(AttemptOutcome outcome, @Nullable String failedWorkerId) {}

    private final Stage stage;
    private final ExecutionServices services;
    private final RetryPolicy retries;
    private final AttemptPlacer placer;
    private final PlanImages images;
    private final RangeSample samples;
    private long startNanos;

    AttemptLauncher(Stage stage, AttemptPlacer placer, PlanImages images, RangeSample samples) {
        this.samples = samples;
        this.stage = stage;
        this.placer = placer;
        this.images = images;
        services = stage.services();
        retries = stage.retries();
    }

    /** Returns the time since the last attempt got its permit. */
    Duration getRunTime() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Completes {@code acknowledgement} once the workers have accepted an attempt. */
    Result runAttempts(
            LayoutRequest request, ResultTarget target, PlanMonitor monitor, CompletableFuture<Void> acknowledgement) {
        QueryScope scope = stage.scope();
        AttemptPlacement placement;
        AttemptOutcome outcome;

        List<WorkerSession> responsiveWorkers;
        Duration isolationTime = retries.getCrashHistory()
                .checkNextAttempt(() -> services.views().getView(true).getMembers());
        CompletableFuture<Void> turnEnd = new CompletableFuture<>();
        try (Permit permit = requestPermit(request, isolationTime, turnEnd)) {
            scope.await(permit.whenGranted(), placer::checkOutage);
            startNanos = System.nanoTime();
            placement = placer.placeAttempt(request, permit);
            retries.recordAttempt(placement.workers());
            images.recordAttempt(placement);
            responsiveWorkers = placement.workers().stream()
                    .filter(WorkerSession::isResponsive)
                    .toList();

            AttemptSpec spec = createSpec(request.plan(), placement.layout(), monitor.isTimed());
            AttemptGroup.Owner owner = new AttemptGroup.Owner(
                    target,
                    permit,
                    acknowledgement,
                    () -> retries.allowsRescheduling(getRunTime())
                            && placer.canAvoidWorkers(request, WorkerSession::isLost));
            outcome = new AttemptGroup(services, placement, spec, owner).run(retries, scope, monitor);
        } catch (ZaffreException failure) {
            return new Result(new AttemptOutcome.Failed(failure, WorkerStates.NO_WORKER), null);
        } finally {
            turnEnd.complete(null);
        }
        recordCrash(outcome, target, responsiveWorkers);
        // A worker may be lost between the last row and the release.
        if (target.isComplete()) {
            return new Result(new AttemptOutcome.Completed(), null);
        }
        if (!(outcome instanceof AttemptOutcome.Failed(ZaffreException failure, int workerIndex))) {
            return new Result(outcome, null);
        }
        String workerId = workerIndex == WorkerStates.NO_WORKER
                ? null
                : placement.view().getMembers().get(workerIndex).getId();

        return new Result(outcome, workerId);
    }

    /** With a positive {@code isolationTime}, it first waits for a turn, which {@code turnEnd} or that time of running ends. */
    private Permit requestPermit(LayoutRequest request, Duration isolationTime, CompletableFuture<Void> turnEnd) {
        placer.checkOutage();
        if (isolationTime.isZero()) {
            return stage.admission().requestPermit();
        }
        services.attempts().getCrashIsolation().acquireIsolationPermit(stage.scope(), turnEnd, () -> {
            placer.checkPlacement(request);
            placer.checkOutage();
        });
        Permit permit = stage.admission().requestPermit();
        var _ = permit.whenGranted()
                .thenRun(() -> Timeouts.runOnTimeout(turnEnd, isolationTime, () -> turnEnd.complete(null)));
        return permit;
    }

    private void recordCrash(AttemptOutcome outcome, ResultTarget target, List<WorkerSession> workers) {
        if (outcome instanceof AttemptOutcome.Completed || target.isComplete() || target.hasProgressed()) {
            retries.getCrashHistory().clear();
            retries.recordProgress();
        } else if (outcome instanceof AttemptOutcome.Rescheduled
                || (outcome instanceof AttemptOutcome.Failed failed
                        && failed.failure().getCode() == ErrorCode.WORKER_LOST)) {
            retries.getCrashHistory().recordLoss(workers, getRunTime());
        }
    }

    private AttemptSpec createSpec(QueryPlan plan, TaskLayout layout, boolean isTimed) {
        Workload workload = stage.admission().getWorkload();
        boolean isHedged = !isTimed
                && stage.kind() == StageKind.QUERY
                && !retries.getCrashHistory().isQuarantined()
                && services.hedging().isHedged(plan, workload);
        return new AttemptSpec(
                layout.getSpec(),
                samples.chooseBounds(layout),
                images.acquireDescriptors(),
                workload,
                isTimed,
                isHedged,
                null);
    }
}
