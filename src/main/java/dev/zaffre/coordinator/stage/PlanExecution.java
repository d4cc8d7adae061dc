package dev.zaffre.coordinator.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import dev.zaffre.broadcast.BuilderFailure;
import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.WorkerFailure;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import dev.zaffre.coordinator.attempt.RootSpillFailure;
import dev.zaffre.coordinator.result.CollectingTarget;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.result.SpoolTarget;
import dev.zaffre.coordinator.result.TrialTarget;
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
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.metadata.TableSnapshot;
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
 * attempts until one completes or its {@link RetryPolicy} gives up. It waits, so it runs on a thread of its own.
 */
final class PlanExecution {
    /** A suspended query whose spool has space resumes after this time even without a fetch, because its client may wait for SPOOLED. */
    private static final Duration MAX_SUSPENSION = Duration.ofSeconds(30);

    private static final Duration FETCH_POLL_INTERVAL = Duration.ofMillis(50);

    /** A limit over this few splits reads each file on one worker, because further ones would cost more than they save. */
    private static final int MAX_WHOLE_FILE_SPLIT_COUNT = 32;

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
    private final RetryPolicy retries;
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
    private final Stopwatch memoryWait = Stopwatch.createUnstarted();

    private Duration backoff = Duration.ZERO;
    private boolean wasSuspended;
    private boolean wasRejected;
    private @Nullable ZaffreException copyLoss;

    /** Completes when the workers have acknowledged the next attempt; it releases the permit of a retry. */
    private CompletableFuture<Void> acknowledgement = new CompletableFuture<>();

    /** {@code inheritedImages} are the snapshots that the stage which awaits this one has built. */
    PlanExecution(Stage stage, PlanMonitor monitor, Map<Integer, ImageDescriptor> inheritedImages) {
        this.stage = stage;
        this.monitor = monitor;
        plan = stage.plan();
        tables = stage.tables();
        scope = stage.scope();
        retries = stage.retries();
        admission = stage.admission();
        placer = new AttemptPlacer(stage);
        trials = new LimitTrials(tables);
        images = new PlanImages(
                plan.images(),
                inheritedImages,
                stage.services(),
                scope,
                monitor,
                retries.getCrashHistory(),
                placer::checkOutage);
        launcher = new AttemptLauncher(stage, placer, images, samples);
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

    /** Starts the timer of {@link #checkOutage} if the plan cannot run, however long ago its workers were lost. */
    void checkPlacement() {
        placer.checkPlacement();
    }

    /** Throws if the plan has been unable to run for too long. */
    void checkOutage() {
        placer.checkOutage();
    }

    /** Returns when {@code target} has the whole result, and throws the query's error otherwise. */
    void run(ResultTarget target) {
        target.setDrainCondition(() -> !findAvoidableDrainedWorkers().isEmpty());
        try {
            for (State state = State.AWAITING_IMAGES; state != State.FINISHED; ) {
                scope.checkCancellation();
                state = switch (state) {
                    case AWAITING_IMAGES -> awaitImages();
                    case SAMPLING -> sampleNextRange();
                    case RUNNING -> runPlan(target);
                    case BETWEEN_RANGES -> awaitNextRange(requireNonNull(schedule));
                    case BACKING_OFF -> backOff(target);
                    case SUSPENDED -> suspendUntilAwaited(target);
                    case FINISHED -> State.FINISHED;
                };
            }
        } finally {
            if (schedule != null) {
                schedule.close();
            }
            acknowledgement.complete(null);
            images.releaseLease();
        }
    }

    private State awaitImages() {
        long startNanos = System.nanoTime();
        try {
            var _ = images.acquireDescriptors();
            return State.SAMPLING;
        } catch (ZaffreException failure) {
            recordFailure(failure);
            backoff = retries.getImageBackoff(failure, getTimeSince(startNanos));
            return State.BACKING_OFF;
        }
    }

    private State sampleNextRange() {
        for (Fragment fragment : plan.fragments()) {
            if (fragment.output() instanceof Output.Range range && !samples.hasKeys(fragment.id())) {
                LayoutRequest request = RangeSample.createRequest(plan, fragment, range.order(), tables);
                List<Type> keyTypes = request.plan().getRoot().root().getOutputTypes();
                CollectingTarget sample = new CollectingTarget(keyTypes);
                State next = runAttempts(request, sample, new PlanMonitor(false));
                if (next != State.FINISHED) {
                    return next;
                }
                samples.addKeys(fragment.id(), keyTypes, sample.getRows());
                return State.SAMPLING;
            }
        }
        return State.RUNNING;
    }

    private State runPlan(ResultTarget target) {
        if (schedule == null && target instanceof SpoolTarget spool) {
            BandwidthBudget budget = stage.services().rangeBudget();
            schedule = SortRanges.dividePlan(plan, samples.getKeys(0), tables, budget.getBytesPerSecond())
                    .map(ranges -> new RangeSchedule(ranges, spool, budget, scope.getOwner(), System::nanoTime))
                    .orElse(null);
        }
        if (schedule != null) {
            return runRange(schedule.getRange(), target);
        }
        Map<Integer, ImageDescriptor> descriptors = images.acquireDescriptors();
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

    private State runTrial(LimitTrials.Trial trial, ResultTarget target) {
        admission.raiseScannedRowCount(trial.countScannedRows());
        TrialTarget trialTarget = new TrialTarget(target, trial.expectedRowCount());
        State next = runAttempts(
                new LayoutRequest(trial.plan(), tables, Map.of(0, trial.splits()), /* keepsFilesWhole= */ true),
                trialTarget,
                monitor);
        if (next != State.FINISHED || target.isComplete()) {
            return next;
        }
        if (trialTarget.isTooLarge()) {
            trials.stopTrials();
        } else {
            trials.recordShortfall(trial);
        }
        return State.RUNNING;
    }

    private State runRange(SortRanges.Range range, ResultTarget target) {
        samples.restrictKeys(0, range.sample());
        monitor.beginPortion(
                range.startFraction(),
                range.endFraction(),
                tables.listSplits((PlanNode.Scan) plan.fragments().getFirst().getSource())
                        .size());
        admission.setScannedRowCount(range.scannedRowCount());
        State next = runAttempts(placer.createRequest(target.adaptPlan(range.plan()), Map.of()), target, monitor);
        return next == State.FINISHED && !range.isLast() ? State.BETWEEN_RANGES : next;
    }

    private State awaitNextRange(RangeSchedule ranges) {
        monitor.completePortion();
        ranges.beginNextRange();
        waitWithoutWorkers(ranges::tryStartRange);
        return State.AWAITING_IMAGES;
    }

    private State backOff(ResultTarget target) {
        if (copyLoss != null
                && (stage.kind() == StageKind.QUERY || stage.kind() == StageKind.WRITE)
                && LostViewFailure.hasOutdatedStates(
                        plan, tables, stage.services().storage().getReplicaLocations())
                && target.tryDiscardRows()) {
            throw new LostViewFailure(copyLoss);
        }
        scope.countRetry();
        target.prepareRetry();
        placer.setCompleteSplits(target.getCompleteSplits());
        acknowledgement.complete(null);
        acknowledgement = new CompletableFuture<>();
        if (wasRejected) {
            if (!memoryWait.isRunning()) {
                memoryWait.start();
            }
            if (!stage.kind().isWrite()) {
                admission.checkRejectionTime(memoryWait.elapsed());
            }
            // The rejection of a suspended query whose client is still idle must not suspend other queries.
            if (!wasSuspended || target.isAwaited()) {
                stage.services().memoryPressure().recordRejection(getWorkload(), memoryWait.elapsed());
            }
            scope.await(admission.awaitRetry(acknowledgement), placer::checkOutage);
        } else {
            images.releaseLeaseUnlessIntact();
            memoryWait.reset();
        }
        while (retries.checkReplicaWait()) {
            scope.sleep(backoff);
        }
        scope.sleep(backoff);
        return State.AWAITING_IMAGES;
    }

    private State suspendUntilAwaited(ResultTarget target) {
        wasSuspended = true;
        images.releaseLease();
        scope.countRetry();
        target.prepareRetry();
        long startNanos = System.nanoTime();
        waitWithoutWorkers(() ->
                target.isAwaited() || (getTimeSince(startNanos).compareTo(MAX_SUSPENSION) >= 0 && target.hasSpace()));
        return State.AWAITING_IMAGES;
    }

    /** Polls {@code mayContinue}. Meanwhile, the stage holds no image and delays no drain. */
    private void waitWithoutWorkers(BooleanSupplier mayContinue) {
        while (!mayContinue.getAsBoolean()) {
            images.releaseLease();
            Set<String> drainedIds = findAvoidableDrainedWorkers();
            tables.releaseWorkers(drainedIds);
            if (!drainedIds.isEmpty()) {
                placer.setNeedsCurrentView(true);
            }
            scope.sleep(FETCH_POLL_INTERVAL);
        }
        memoryWait.reset();
    }

    private Set<String> findAvoidableDrainedWorkers() {
        return tables.findAvoidableDrainedWorkers(
                plan.collectTableNames(), stage.services().storage().getReplicaLocations());
    }

    /** Runs a primary attempt and its backups, and returns FINISHED, BACKING_OFF or SUSPENDED. */
    private State runAttempts(LayoutRequest request, ResultTarget target, PlanMonitor attemptMonitor) {
        AttemptLauncher.Result result = launcher.runAttempts(request, target, attemptMonitor, acknowledgement);
        return switch (result.outcome()) {
            case AttemptOutcome.Completed _ -> State.FINISHED;
            case AttemptOutcome.Suspended _ -> State.SUSPENDED;
            case AttemptOutcome.Rescheduled _ -> {
                retries.recordRescheduling();
                wasRejected = false;
                backoff = Duration.ZERO;
                yield State.BACKING_OFF;
            }
            case AttemptOutcome.Failed failed -> handleFailure(failed.failure(), result.failedWorkerId());
        };
    }

    private State handleFailure(ZaffreException failure, @Nullable String workerId) {
        recordFailure(failure);
        boolean isRequiredWorker = workerId != null && stage.requiresWorker(workerId);
        if (stage.kind() == StageKind.ASSIGNED_WRITE && isRequiredWorker && !wasRejected) {
            throw new WorkerFailure(requireNonNull(workerId), failure);
        }
        if (stage.kind() == StageKind.QUERY && failure.getCode() == ErrorCode.DISK_FULL && workerId == null) {
            throw new RootSpillFailure(failure);
        }
        backoff = retries.getBackoff(failure, workerId, launcher.getRunTime());
        if (isRequiredWorker && (failure.getCode() == ErrorCode.LOOKUP_FAILED || isCopyLost(failure))) {
            // No attempt of this plan can avoid its builder, so the permitted retry is a build on another worker.
            throw new BuilderFailure(failure);
        }
        return State.BACKING_OFF;
    }

    private void recordFailure(ZaffreException failure) {
        acknowledgement.completeExceptionally(failure);
        wasRejected = failure.getCode() == ErrorCode.BUSY;
        copyLoss = isCopyLost(failure) ? failure : null;
        placer.setNeedsCurrentView(copyLoss != null);
    }

    private static boolean isCopyLost(ZaffreException failure) {
        return failure.getCode() == ErrorCode.DATA_UNAVAILABLE || failure.getCode() == ErrorCode.DATA_CORRUPT;
    }

    private static Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
