package dev.zaffre.coordinator.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.zaffre.broadcast.BuilderFailure;
import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Futures;
import dev.zaffre.common.WorkerFailure;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.attempt.RootSpillFailure;
import dev.zaffre.coordinator.result.CollectingTarget;
import dev.zaffre.coordinator.result.MemoryPressure;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.result.SpoolTarget;
import dev.zaffre.coordinator.result.TrialTarget;
import dev.zaffre.coordinator.retry.FailureRule;
import dev.zaffre.coordinator.retry.Retry;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.routing.LimitTrials;
import dev.zaffre.coordinator.routing.RangeSample;
import dev.zaffre.coordinator.routing.RangeSchedule;
import dev.zaffre.coordinator.routing.SortRanges;
import dev.zaffre.coordinator.scheduling.LayoutRequest;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.SubqueryBounds;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.SplitSelection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a query: the plan of its result, or of an image that another stage awaits. It is a state machine that runs
 * attempts until one completes or the {@link RetryBudget} is spent. It runs in the event queue of its {@link QueryScope}.
 */
final class PlanExecution {
    /** A suspended query whose spool has space resumes after this time even without a fetch, because its client may wait for SPOOLED. */
    private static final Duration MAX_SUSPENSION = Duration.ofSeconds(30);

    /** A limit over this few splits reads each file on one worker, because further ones would cost more than they save. */
    private static final int MAX_WHOLE_FILE_SPLIT_COUNT = 32;

    /** A rejected write waits this fraction of the time since its first rejection. */
    private static final int WRITE_BACKOFF_DIVISOR = 4;

    private static final Duration MAX_WRITE_BACKOFF = Duration.ofSeconds(10);

    /** A final failure leaves any state by an exception. */
    private enum State {
        /** The stages that build its images run. Next: SAMPLING or BACKING_OFF. */
        AWAITING_IMAGES,
        /** An attempt samples the keys of a range output. Next: SAMPLING, RUNNING or BACKING_OFF. */
        SAMPLING,
        /** Next: FINISHED, BACKING_OFF, SUSPENDED, BETWEEN_RANGES, or RUNNING after one of {@link LimitTrials}. */
        RUNNING,

        /** It holds no worker until its {@link RangeSchedule} starts the next range. Next: AWAITING_IMAGES. */
        BETWEEN_RANGES,
        /** Next: AWAITING_IMAGES. */
        BACKING_OFF,
        /** It holds no worker until its client needs rows. Next: AWAITING_IMAGES. */
        SUSPENDED,
        FINISHED
    }

    private final Stage stage;
    private final QueryPlan plan;
    private final TableSnapshot tables;
    private final QueryScope scope;
    private final RetryBudget retries;
    private final EventClock clock;
    private final PlanAdmission admission;
    private final PlanMonitor monitor;
    private final PlanImages images;
    private final RangeSample samples = new RangeSample();
    private final AttemptPlacer placer;
    private final AttemptLauncher launcher;
    private final LimitTrials trials;

    /** Present once a result that is produced in ranges has started. */
    private @Nullable RangeSchedule schedule;
    /** Runs from the first of consecutive rejections. */
    private final Stopwatch memoryWait;

    private Retry retry = Retry.AT_ONCE;
    private boolean wasSuspended;
    private boolean wasRejected;
    private @Nullable ZaffreException copyLoss;

    /** {@code inheritedImages} are the snapshots that the stage which awaits this one has built. */
    PlanExecution(Stage stage, PlanMonitor monitor, Map<Integer, ImageDescriptor> inheritedImages) {
        this.stage = stage;
        this.monitor = monitor;
        plan = stage.plan();
        tables = stage.tables();
        scope = stage.scope();
        retries = scope.getRetries();
        clock = stage.services().clock();
        memoryWait = Stopwatch.createUnstarted(new Ticker() {
            @Override
            public long read() {
                return clock.getNanos();
            }
        });
        admission = stage.admission();
        placer = new AttemptPlacer(stage);
        trials = new LimitTrials(tables);
        images = new PlanImages(plan.images(), inheritedImages, stage.services(), scope, monitor, placer::checkOutage);
        launcher = new AttemptLauncher(stage, placer, images, samples, this::releasePins);
    }

    Workload getWorkload() {
        return admission.getWorkload();
    }

    Permit requestStartPermit() {
        return admission.requestStartPermit();
    }

    Permit requestBuildStartPermit() {
        return admission.requestBuildStartPermit(computeImageHeight(plan));
    }

    private static int computeImageHeight(QueryPlan plan) {
        return plan.images().stream()
                .mapToInt(image ->
                        image instanceof ImageSpec.QueryImage subquery ? 1 + computeImageHeight(subquery.plan()) : 1)
                .max()
                .orElse(0);
    }

    /** Throws BUSY if the workers cannot take another plan of this size soon. */
    void checkCapacity() {
        admission.checkCapacity();
    }

    /** Throws if the plan, which has not started, has been unable to run for too long. */
    void checkQueuedOutage() {
        // The files that a plan needs are unknown until its subqueries have run.
        if (SubqueryBounds.mayNarrowScans(plan)) {
            placer.checkPossibleOutage();
        } else {
            placer.checkOutage();
        }
    }

    /** Like {@link #run}, once {@code startPermit} is granted. It closes that permit. */
    CompletableFuture<Void> runAfter(Permit startPermit, ResultTarget target) {
        return scope.await(startPermit.whenGranted(), this::checkQueuedOutage)
                .thenCompose(_ -> run(target))
                .whenComplete((_, _) -> {
                    admission.leaveBacklog();
                    startPermit.close();
                });
    }

    /** Returns a future that completes when {@code target} has the whole result, or with the query's error. */
    CompletableFuture<Void> run(ResultTarget target) {
        target.setDrainCondition(() -> !findAvoidableDrainedWorkers().isEmpty());
        CompletableFuture<Void> end = new CompletableFuture<>();
        advance(State.AWAITING_IMAGES, target, end);
        return end.whenComplete((_, _) -> {
            if (schedule != null) {
                schedule.close();
            }
            admission.leaveBacklog();
            images.releaseLease();
        });
    }

    /** Passes through states until one waits. */
    private void advance(State firstState, ResultTarget target, CompletableFuture<Void> end) {
        try {
            for (State state = firstState; state != State.FINISHED; ) {
                scope.checkCancellation();
                CompletableFuture<State> transition = enterState(state, target);
                if (!transition.isDone()) {
                    var _ = transition.whenComplete((next, failure) -> resume(next, failure, target, end));
                    return;
                }
                state = Futures.getResult(transition);
            }
            end.complete(null);
        } catch (RuntimeException | Error e) {
            end.completeExceptionally(e);
        }
    }

    /** The end of an attempt is handled on an execution thread, which a further state must not occupy, because it may block. */
    private void resume(State next, @Nullable Throwable failure, ResultTarget target, CompletableFuture<Void> end) {
        if (failure != null) {
            end.completeExceptionally(failure);
        } else if (next == State.FINISHED) {
            end.complete(null);
        } else {
            scope.getEvents().execute(() -> advance(next, target, end));
        }
    }

    private CompletableFuture<State> enterState(State state, ResultTarget target) {
        return switch (state) {
            case AWAITING_IMAGES -> awaitImages();
            case SAMPLING -> sampleNextRange();
            case RUNNING -> runPlan(target);
            case BETWEEN_RANGES -> awaitNextRange(requireNonNull(schedule));
            case BACKING_OFF -> backOff(target);
            case SUSPENDED -> suspendUntilAwaited(target);
            case FINISHED -> CompletableFuture.completedFuture(State.FINISHED);
        };
    }

    private CompletableFuture<State> awaitImages() {
        long startNanos = clock.getNanos();
        CompletableFuture<?> acquisition = images.acquireImages();
        if (!acquisition.isDone()) {
            if (plan.images().stream().allMatch(ImageSpec.TableImage.class::isInstance)) {
                admission.recordImageWait();
            } else {
                admission.recordSubqueryWait(acquisition);
            }
        }
        return acquisition.handle((_, failure) ->
                failure == null ? State.SAMPLING : handleFailure(ZaffreException.from(failure), null, startNanos));
    }

    private CompletableFuture<State> sampleNextRange() {
        for (Fragment fragment : plan.fragments()) {
            if (fragment.output() instanceof Output.Range range && !samples.hasKeys(fragment.id())) {
                LayoutRequest request = RangeSample.createRequest(plan, fragment, range.order(), tables);
                List<Type> keyTypes = request.plan().getRoot().root().getOutputTypes();
                CollectingTarget sample = new CollectingTarget(keyTypes);
                return runAttempts(request, sample, new PlanMonitor(false)).thenApply(next -> {
                    if (next != State.FINISHED) {
                        return next;
                    }
                    samples.addKeys(fragment.id(), keyTypes, sample.getRows());
                    return State.SAMPLING;
                });
            }
        }
        return CompletableFuture.completedFuture(State.RUNNING);
    }

    private CompletableFuture<State> runPlan(ResultTarget target) {
        if (schedule == null && target instanceof SpoolTarget spool) {
            BandwidthBudget budget = stage.services().rangeBudget();
            schedule = SortRanges.dividePlan(plan, samples.getKeys(0), tables, budget.getBytesPerSecond())
                    .map(ranges -> new RangeSchedule(ranges, spool, budget, scope.getOwner(), clock::getNanos))
                    .orElse(null);
        }
        if (schedule != null) {
            return runRange(schedule.getRange(), target);
        }
        Map<Integer, ImageDescriptor> descriptors = images.getDescriptors();
        IntFunction<ImageDescriptor> getImage = imageId -> requireNonNull(descriptors.get(imageId));
        QueryPlan attemptPlan = target.adaptPlan(
                new SubqueryBounds(imageId -> getImage.apply(imageId).bounds(), tables::countCandidateRows)
                        .narrowScans(plan));
        Optional<LimitTrials.Trial> trial = trials.planTrial(
                attemptPlan,
                imageId -> getImage.apply(imageId).index().id().index().uniqueKeys());
        if (trial.isPresent()) {
            return runTrial(trial.get(), target);
        }
        LayoutRequest request = placer.createRequest(attemptPlan, target.getCompleteSplits());
        Optional<SplitSelection> limitedSplits = trials.findLimitedSplits(attemptPlan);
        limitedSplits.ifPresent(splits -> admission.raiseScannedRowCount(splits.getEstimatedRowCount()));
        boolean keepsFilesWhole = limitedSplits
                .filter(splits -> splits.size() <= MAX_WHOLE_FILE_SPLIT_COUNT)
                .isPresent();
        return runAttempts(
                new LayoutRequest(attemptPlan, tables, request.splitsByFragment(), keepsFilesWhole), target, monitor);
    }

    private CompletableFuture<State> runTrial(LimitTrials.Trial trial, ResultTarget target) {
        admission.raiseScannedRowCount(trial.countScannedRows());
        TrialTarget trialTarget = new TrialTarget(target, trial.expectedRowCount());
        LayoutRequest request =
                new LayoutRequest(trial.plan(), tables, Map.of(0, trial.splits()), /* keepsFilesWhole= */ true);
        return runAttempts(request, trialTarget, monitor).thenApply(next -> {
            if (next != State.FINISHED || target.isComplete()) {
                return next;
            }
            if (trialTarget.isTooLarge()) {
                trials.stopTrials();
            } else {
                trials.recordShortfall(trial);
            }
            return State.RUNNING;
        });
    }

    private CompletableFuture<State> runRange(SortRanges.Range range, ResultTarget target) {
        samples.restrictKeys(0, range.sample());
        monitor.beginPortion(
                range.startFraction(),
                range.endFraction(),
                tables.listSplits((PlanNode.Scan) plan.fragments().getFirst().getSource())
                        .size());
        admission.setScannedRowCount(range.scannedRowCount());
        return runAttempts(placer.createRequest(target.adaptPlan(range.plan()), Map.of()), target, monitor)
                .thenApply(next -> next == State.FINISHED && !range.isLast() ? State.BETWEEN_RANGES : next);
    }

    private CompletableFuture<State> awaitNextRange(RangeSchedule ranges) {
        monitor.completePortion();
        ranges.beginNextRange();
        return waitWithoutWorkers(ranges::tryStartRange);
    }

    private CompletableFuture<State> backOff(ResultTarget target) {
        if (copyLoss != null
                && (stage.kind() == StageKind.QUERY || stage.kind() == StageKind.WRITE)
                && LostViewFailure.hasOutdatedStates(
                        plan, tables, stage.services().replicas())
                && target.tryDiscardRows()) {
            throw new LostViewFailure(copyLoss);
        }
        target.prepareRetry();
        placer.setCompleteSplits(target.getCompleteSplits());
        if (wasRejected) {
            return backOffAfterRejection(target);
        }
        images.releaseLeaseUnlessIntact();
        memoryWait.reset();
        if (!retry.equals(Retry.AT_ONCE)) {
            admission.leaveBacklog();
        }
        return scope.waitUntil(retry::checkDue).thenApply(_ -> beginRetry());
    }

    private CompletableFuture<State> backOffAfterRejection(ResultTarget target) {
        if (!memoryWait.isRunning()) {
            memoryWait.start();
        }
        Duration waitTime = memoryWait.elapsed();
        if (!stage.kind().isWrite()) {
            admission.checkRejectionTime(waitTime);
        }
        // The rejection of a suspended query whose client is still idle must not suspend other queries.
        boolean isAwaited = !wasSuspended || target.isAwaited();
        if (isAwaited) {
            stage.services().memoryPressure().recordRejection(getWorkload(), waitTime);
        }
        // Later queries may fit. After the maximum wait, no new one joins them.
        if (!isAwaited || waitTime.compareTo(MemoryPressure.MAX_WAIT) > 0) {
            retries.restartWait();
        }
        // A write may be rejected for minutes, and each attempt sends its plan, which can have megabytes, to every
        // worker.
        long delayNanos = stage.kind().isWrite()
                ? Math.min(waitTime.toNanos() / WRITE_BACKOFF_DIVISOR, MAX_WRITE_BACKOFF.toNanos())
                : 0;
        long dueNanos = clock.getNanos() + delayNanos;
        return scope.waitUntil(() -> clock.getNanos() - dueNanos >= 0).thenApply(_ -> beginRetry());
    }

    private State beginRetry() {
        scope.countRetry();
        return State.AWAITING_IMAGES;
    }

    private CompletableFuture<State> suspendUntilAwaited(ResultTarget target) {
        wasSuspended = true;
        images.releaseLease();
        scope.countRetry();
        target.prepareRetry();
        long startNanos = clock.getNanos();
        return waitWithoutWorkers(() -> target.isAwaited()
                || (clock.getTimeSince(startNanos).compareTo(MAX_SUSPENSION) >= 0 && target.hasSpace()));
    }

    /** Polls {@code mayContinue}. Meanwhile, the stage holds no image and delays no drain. */
    private CompletableFuture<State> waitWithoutWorkers(BooleanSupplier mayContinue) {
        memoryWait.reset();
        admission.leaveBacklog();
        return scope.waitUntil(() -> {
                    if (mayContinue.getAsBoolean()) {
                        retries.restartWait();
                        return true;
                    }
                    releasePins();
                    return false;
                })
                .thenApply(_ -> State.AWAITING_IMAGES);
    }

    /** Releases the images, and the drained workers that the stage can do without. No task may be running on a worker. */
    private void releasePins() {
        images.releaseLease();
        Set<String> drainedIds = findAvoidableDrainedWorkers();
        tables.releaseWorkers(drainedIds);
        if (!drainedIds.isEmpty()) {
            placer.requireCurrentView();
        }
    }

    private Set<String> findAvoidableDrainedWorkers() {
        return tables.findAvoidableDrainedWorkers(
                plan.collectTableNames(), stage.services().replicas());
    }

    /** Runs a primary attempt and its backups, and returns FINISHED, BACKING_OFF or SUSPENDED. */
    private CompletableFuture<State> runAttempts(
            LayoutRequest request, ResultTarget target, PlanMonitor attemptMonitor) {
        return launcher.runAttempts(request, target, attemptMonitor).thenApply(result -> switch (result.outcome()) {
            case AttemptOutcome.Completed _ -> State.FINISHED;
            case AttemptOutcome.Suspended _ -> State.SUSPENDED;
            case AttemptOutcome.Rescheduled _ -> {
                retries.recordRescheduling();
                yield retryAtOnce();
            }
            case AttemptOutcome.Failed failed when target.tryAvoidFailure(failed.failure()) -> retryAtOnce();
            case AttemptOutcome.Failed failed -> handleAttemptFailure(failed.failure(), result);
        });
    }

    private State retryAtOnce() {
        wasRejected = false;
        retry = Retry.AT_ONCE;
        return State.BACKING_OFF;
    }

    private State handleAttemptFailure(ZaffreException failure, AttemptLauncher.Result result) {
        String workerId = result.failedWorkerId();
        if (stage.kind() == StageKind.QUERY && failure.getCode() == ErrorCode.DISK_FULL && workerId == null) {
            throw new RootSpillFailure(failure);
        }
        return handleFailure(failure, workerId, result.startNanos());
    }

    private State handleFailure(ZaffreException failure, @Nullable String workerId, long startNanos) {
        wasRejected = failure.getCode() == ErrorCode.BUSY;
        copyLoss = isCopyLost(failure) ? failure : null;
        placer.recordFailure(failure.getCode(), workerId);
        boolean isRequiredWorker = workerId != null && stage.requiresWorker(workerId);
        if (stage.kind() == StageKind.ASSIGNED_WRITE && isRequiredWorker && !wasRejected) {
            throw new WorkerFailure(requireNonNull(workerId), failure);
        }
        retry = retries.recordFailure(failure, workerId, startNanos);
        if (stage.kind().hasRequiredWorker() && !wasRejected) {
            if (!FailureRule.classifyFailure(failure, workerId != null).avoidsWorker()
                    || workerId == null
                    || !retry.checkDue()) {
                throw failure;
            }
            if (isRequiredWorker) {
                // No attempt of this plan can avoid its builder, so the permitted retry is a build on another worker.
                throw new BuilderFailure(failure);
            }
            retry = Retry.AT_ONCE;
        }
        return State.BACKING_OFF;
    }

    private static boolean isCopyLost(ZaffreException failure) {
        return failure.getCode() == ErrorCode.DATA_UNAVAILABLE || failure.getCode() == ErrorCode.DATA_CORRUPT;
    }
}
