package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.coordinator.scheduling.ClusterView;
import dev.zaffre.coordinator.scheduling.LayoutRequest;
import dev.zaffre.coordinator.scheduling.RequiredWorkerLostException;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.lookup.LookupVersions;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.SubqueryBounds;
import dev.zaffre.storage.Split;
import dev.zaffre.storage.TableSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Runs one plan to its end, in as many attempts as that takes. It waits, so it runs on a virtual thread. */
final class PlanExecution {
    /** A suspended query resumes after this time even without a fetch, because its client may wait for SPOOLED. */
    private static final Duration MAX_SUSPENSION = Duration.ofSeconds(30);

    private static final Duration FETCH_POLL_INTERVAL = Duration.ofMillis(50);

    private final QueryPlan plan;
    private final TableSnapshot tables;
    private final ExecutionServices services;
    private final QueryScope scope;
    private final PlanMonitor monitor;
    private final PlanImages images;
    private final Map<Integer, List<List<Literal>>> samplesByFragment = new HashMap<>();
    private final RetryPolicy retries = new RetryPolicy(System::nanoTime);
    private final PlanAdmission admission;
    private final boolean isInteractive;
    private long queuedSinceNanos = System.nanoTime();
    private volatile long attemptStartNanos;
    private Runnable planCheck = () -> {};
    private boolean wasSuspended;
    private boolean needsCurrentView;

    /** Completes when the workers have accepted the next attempt; it releases the permit of a retry. */
    private CompletableFuture<Void> acceptance = new CompletableFuture<>();

    PlanExecution(
            QueryPlan plan, TableSnapshot tables, ExecutionServices services, QueryScope scope, PlanMonitor monitor) {
        this.plan = plan;
        this.tables = tables;
        this.services = services;
        this.scope = scope;
        this.monitor = monitor;
        images = new PlanImages(plan.images(), services, scope, monitor);
        int workerCount = services.views().getView(false).getMembers().size();
        admission = services.admission().admitPlan(plan, tables, scope.getOwner(), workerCount);
        isInteractive = admission.getWorkload().interactive();
    }

    Workload getWorkload() {
        return admission.getWorkload();
    }

    /** Throws BUSY if the workers cannot take another plan of this size soon. */
    void checkCapacity() {
        admission.checkCapacity();
    }

    /** Returns when {@code target} has the whole result, and throws the query's error otherwise. */
    void run(ResultTarget target) {
        run(target, () -> {});
    }

    /** {@code checkPlan} runs before each attempt and after each failure. Its exception ends the execution. */
    void run(ResultTarget target, Runnable checkPlan) {
        planCheck = checkPlan;
        try {
            while (true) {
                attemptStartNanos = System.nanoTime();
                try {
                    scope.checkCancellation();
                    sampleRanges();
                    runAttempt(new LayoutRequest(narrowScans(), tables, listRemainingSplits(target)), target, monitor);
                    return;
                } catch (ZaffreException failure) {
                    acceptance.completeExceptionally(failure);
                    // A worker may be lost between the last row and the release.
                    if (target.isComplete()) {
                        return;
                    }
                    planCheck.run();
                    if (failure instanceof SuspensionException) {
                        suspendUntilAwaited(target);
                    } else {
                        prepareRetry(failure, retries.getBackoff(failure, getTimeSince(attemptStartNanos)), target);
                    }
                }
            }
        } finally {
            acceptance.complete(null);
            images.releaseLease();
        }
    }

    private QueryPlan narrowScans() {
        Map<Integer, ImageDescriptor> descriptors = images.acquireDescriptors();
        return new SubqueryBounds(
                        imageId ->
                                Objects.requireNonNull(descriptors.get(imageId)).bounds(),
                        tables::countCandidateRows)
                .narrowScans(plan);
    }

    private void prepareRetry(ZaffreException failure, Duration backoff, ResultTarget target) {
        boolean wasRejected = failure.getCode() == ErrorCode.BUSY;
        needsCurrentView =
                failure.getCode() == ErrorCode.DATA_UNAVAILABLE || failure.getCode() == ErrorCode.DATA_CORRUPT;
        if (!wasRejected) {
            // The lost worker may have held the only copy of an image.
            images.releaseLease();
            queuedSinceNanos = System.nanoTime();
        }
        scope.countRetry();
        target.prepareRetry();
        // Queries with idle clients must not suspend each other in turn.
        if (wasRejected && (!wasSuspended || target.isAwaited())) {
            services.memoryShortage().recordRejection(isInteractive, getTimeSince(queuedSinceNanos));
        }
        acceptance = new CompletableFuture<>();
        if (wasRejected) {
            scope.await(admission.awaitRetry(acceptance));
        }
        scope.sleep(backoff);
    }

    private void suspendUntilAwaited(ResultTarget target) {
        wasSuspended = true;
        images.releaseLease();
        scope.countRetry();
        target.prepareRetry();
        long startNanos = System.nanoTime();
        while (!target.isAwaited() && getTimeSince(startNanos).compareTo(MAX_SUSPENSION) < 0) {
            scope.sleep(FETCH_POLL_INTERVAL);
        }
        queuedSinceNanos = System.nanoTime();
    }

    private void sampleRanges() {
        for (Fragment fragment : plan.fragments()) {
            if (fragment.output() instanceof Output.Range range && !samplesByFragment.containsKey(fragment.id())) {
                LayoutRequest request = RangeSample.createRequest(fragment, range.order(), tables);
                List<Type> keyTypes = request.plan().getRoot().root().getOutputTypes();
                CollectingTarget sample = new CollectingTarget(keyTypes);
                runAttempt(request, sample, new PlanMonitor(false));
                samplesByFragment.put(fragment.id(), RangeSample.toLiterals(keyTypes, sample.getRows()));
            }
        }
    }

    private void runAttempt(LayoutRequest request, ResultTarget target, PlanMonitor attemptMonitor) {
        Map<Integer, ImageDescriptor> descriptors = images.acquireDescriptors();
        try (Permit permit = admission.requestPermit()) {
            scope.await(permit.whenGranted());
            attemptStartNanos = System.nanoTime();
            Attempt.Request attempt = prepareAttempt(request, descriptors, target, permit, attemptMonitor);
            planCheck.run();
            services.attempts().run(attempt, scope);
        }
    }

    private Attempt.Request prepareAttempt(
            LayoutRequest request,
            Map<Integer, ImageDescriptor> descriptors,
            ResultTarget target,
            Permit permit,
            PlanMonitor attemptMonitor) {
        // A required worker may have joined after the last view was made.
        boolean hasRequiredWorker = plan.fragments().stream().anyMatch(fragment -> fragment.requiredWorkerId() != null);
        ClusterView view = services.views().getView(needsCurrentView || hasRequiredWorker);
        AttemptPlacement placement = services.planner().placeAttempt(request, view, isInteractive);
        if (request.plan().requiresWorkers()) {
            services.storage().requireCurrentCatalog();
        }
        TaskLayout layout = placement.layout();
        retries.recordAttempt(placement.workers());
        LookupVersions lookupVersions = scope.await(services.lookupVersions()
                .fetchVersions(request.plan(), placement.workers().size()));
        AttemptSpec spec = new AttemptSpec(
                layout.getSpec(),
                chooseBounds(layout),
                descriptors,
                lookupVersions,
                admission.getWorkload(),
                attemptMonitor.isTimed());
        Attempt.Owner owner = new Attempt.Owner(
                attemptMonitor,
                acceptance,
                context -> new CoverageCheck(
                        new PermitReleasingSink(target.openSink(context), permit),
                        request.plan().fragments(),
                        layout.getSpec().scansByFragment()),
                () -> retries.allowsMove(getTimeSince(attemptStartNanos))
                        && target.isRetrySafe()
                        && canAvoidSilentWorkers(request));
        return new Attempt.Request(placement, spec, owner);
    }

    private Map<Integer, List<List<Literal>>> chooseBounds(TaskLayout layout) {
        return layout.getSpec().fragments().stream()
                .filter(fragment -> fragment.output() instanceof Output.Range)
                .collect(Collectors.toMap(
                        Fragment::id,
                        fragment -> RangeSample.chooseBounds(
                                samplesByFragment.getOrDefault(fragment.id(), List.of()),
                                layout.countPartitions(fragment))));
    }

    private boolean canAvoidSilentWorkers(LayoutRequest request) {
        try {
            ClusterView view = services.views().getView(false);
            return services.planner().placeAttempt(request, view, isInteractive).workers().stream()
                    .allMatch(WorkerSession::isHealthy);
        } catch (ZaffreException e) {
            return e instanceof RequiredWorkerLostException;
        }
    }

    /** A result that has all rows of some splits comes from one scan, which is the first fragment. */
    private Map<Integer, List<Split>> listRemainingSplits(ResultTarget target) {
        Set<Integer> completeIds = target.getCompleteSplitIds();
        if (completeIds.isEmpty()) {
            return Map.of();
        }
        List<Split> splits =
                tables.listSplits((PlanNode.Scan) plan.fragments().getFirst().getSource());
        return Map.of(
                0,
                splits.stream()
                        .filter(split -> !completeIds.contains(split.id()))
                        .toList());
    }

    private static Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
