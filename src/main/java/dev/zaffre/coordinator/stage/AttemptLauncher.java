package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.attempt.AttemptGroup;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.routing.RangeSample;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.coordinator.scheduling.LayoutRequest;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.plan.QueryPlan;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes one primary attempt of a stage, with its backups, from the request for its permit to its outcome. Not thread-safe. */
final class AttemptLauncher {
    /**
     * @param failedWorkerId present if a worker has caused the outcome's failure
     * @param startNanos when the attempt got its permit
     */
    record Result(AttemptOutcome outcome, @Nullable String failedWorkerId, long startNanos) {}

    private final Stage stage;
    private final ExecutionServices services;
    private final RetryBudget retries;
    private final AttemptPlacer placer;
    private final PlanImages images;
    private final RangeSample samples;
    private final Runnable pinReleaser;

    /** {@code pinReleaser} is that of {@link AttemptGroup.Owner}. */
    AttemptLauncher(Stage stage, AttemptPlacer placer, PlanImages images, RangeSample samples, Runnable pinReleaser) {
        this.pinReleaser = pinReleaser;
        this.samples = samples;
        this.stage = stage;
        this.placer = placer;
        this.images = images;
        services = stage.services();
        retries = stage.scope().getRetries();
    }

    /** The result fails if the wait for a permit does. */
    CompletableFuture<Result> runAttempts(LayoutRequest request, ResultTarget target, PlanMonitor monitor) {
        placer.checkPartition();
        return stage.admission()
                .admitAttempt(
                        retries.getWaitStartNanos(), permit -> stage.scope().awaitPermit(permit, placer::checkOutage))
                .thenCompose(permit -> startGroup(
                        request,
                        new AttemptGroup.Owner(
                                target, permit, isUnusable -> placer.canAvoidWorkers(request, isUnusable), pinReleaser),
                        monitor))
                .whenComplete((result, _) -> stage.admission().endAttempt(result == null ? null : result.outcome()));
    }

    private CompletableFuture<Result> startGroup(LayoutRequest request, AttemptGroup.Owner owner, PlanMonitor monitor) {
        long startNanos = services.clock().getNanos();
        try {
            AttemptPlacement placement = placer.placeAttempt(request, owner.permit());
            if (stage.kind() != StageKind.IMAGE_BUILD) {
                retries.recordPlacement();
            }
            images.recordAttempt(placement);
            AttemptSpec spec = createSpec(request.plan(), placement.layout(), monitor.isTimed());
            return new AttemptGroup(services.getAttemptServices(), stage.scope(), placement, spec, owner)
                    .run(monitor)
                    .thenApply(outcome -> createResult(outcome, owner.target(), placement, startNanos));
        } catch (ZaffreException failure) {
            return CompletableFuture.completedFuture(
                    new Result(new AttemptOutcome.Failed(failure, WorkerStates.NO_WORKER), null, startNanos));
        }
    }

    private Result createResult(
            AttemptOutcome outcome, ResultTarget target, AttemptPlacement placement, long startNanos) {
        // A worker may be lost between the last row and the release.
        boolean isComplete = outcome instanceof AttemptOutcome.Completed || target.isComplete();
        // A subquery shares its query's budget, and may complete before each of that query's failures.
        if ((isComplete || target.hasProgressed()) && stage.kind() != StageKind.IMAGE_BUILD) {
            retries.recordProgress();
        }
        if (isComplete) {
            return new Result(new AttemptOutcome.Completed(), null, startNanos);
        }
        if (!(outcome instanceof AttemptOutcome.Failed(ZaffreException failure, int workerIndex))
                || workerIndex == WorkerStates.NO_WORKER) {
            return new Result(outcome, null, startNanos);
        }
        WorkerSession worker = placement.view().getMembers().get(workerIndex);
        // A rolling restart ends any number of workers, and says nothing about the query.
        return failure.getCode() == ErrorCode.WORKER_LOST
                        && worker.isStopping()
                        && worker.isLost()
                        && !stage.kind().hasRequiredWorker()
                ? new Result(new AttemptOutcome.Rescheduled(), null, startNanos)
                : new Result(outcome, worker.getId(), startNanos);
    }

    private AttemptSpec createSpec(QueryPlan plan, TaskLayout layout, boolean isTimed) {
        Workload workload = stage.admission().getWorkload();
        boolean isHedged = !isTimed
                && stage.kind() == StageKind.QUERY
                && services.hedging().isHedged(plan, workload);
        return new AttemptSpec(
                layout.getSpec(),
                samples.chooseBounds(layout),
                images.getDescriptors(),
                workload,
                isTimed,
                isHedged,
                null);
    }
}
