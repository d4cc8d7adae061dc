package dev.zaffre.coordinator.stage;

import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.coordinator.scheduling.ClusterView;
import dev.zaffre.coordinator.scheduling.LayoutRequest;
import dev.zaffre.coordinator.scheduling.RequiredWorkerLostException;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.metadata.Split;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the workers of a stage's attempts, and detects that no choice is left. Not thread-safe. */
final class AttemptPlacer {
    /** More faulty workers than this have a common cause, so avoiding the others does not help. */
    private static final int MAX_FAULTY_COUNT = 8;

    /** A retry avoids at most one in this many workers for their rejections, because the others then need more memory. */
    private static final int WORKERS_PER_REJECTING_WORKER = 8;

    private final Stage stage;
    private final ExecutionServices services;
    private final RetryBudget retries;
    private final boolean isInteractive;
    /** The work that is left, without the narrowing by subqueries. */
    private LayoutRequest remainingWork;

    private final long startNanos;
    /** The workers that have rejected an attempt, the latest last. */
    private final SequencedSet<String> rejectingIds = new LinkedHashSet<>();

    private boolean needsCurrentView;
    private boolean wasChecked;
    private boolean hasLostWorker;

    AttemptPlacer(Stage stage) {
        this.stage = stage;
        services = stage.services();
        retries = stage.scope().getRetries();
        startNanos = services.clock().getNanos();
        isInteractive = stage.admission().getWorkload().interactive();
        remainingWork = createRequest(stage.plan(), Map.of());
    }

    /** Returns the request to run {@code plan} without the splits whose ids are in {@code completeSplitsByFragment}. */
    LayoutRequest createRequest(QueryPlan plan, Map<Integer, BitSet> completeSplitsByFragment) {
        Map<Integer, List<Split>> splitsByFragment = new HashMap<>();
        completeSplitsByFragment.forEach((fragmentId, completeIds) -> {
            PlanNode.Scan scan =
                    (PlanNode.Scan) plan.fragments().get(fragmentId).getSource();
            splitsByFragment.put(
                    fragmentId,
                    stage.tables().listSplits(scan).stream()
                            .filter(split -> !completeIds.get(split.id()))
                            .toList());
        });
        return new LayoutRequest(plan, stage.tables(), splitsByFragment);
    }

    /** Stops counting the loss of these splits as an outage. */
    void setCompleteSplits(Map<Integer, BitSet> completeSplitsByFragment) {
        remainingWork = createRequest(stage.plan(), completeSplitsByFragment);
    }

    /** Makes the next attempts use no cached view, because copies of files have changed. */
    void requireCurrentView() {
        needsCurrentView = true;
    }

    /** Records the error of the last attempt, or of its images. {@code workerId} has reported it, if known. */
    void recordFailure(ErrorCode code, @Nullable String workerId) {
        if (code == ErrorCode.BUSY && workerId != null) {
            rejectingIds.addLast(workerId);
        }
        needsCurrentView = code == ErrorCode.DATA_UNAVAILABLE || code == ErrorCode.DATA_CORRUPT;
        hasLostWorker = code == ErrorCode.WORKER_LOST;
    }

    /** {@code permit} is the granted permit of the attempt. */
    AttemptPlacement placeAttempt(LayoutRequest request, Permit permit) {
        // A required worker may have joined after the last view was made.
        ClusterView view =
                services.views().getView(needsCurrentView || stage.kind().hasRequiredWorker());
        // A penalty must not leave work on a faulty worker, so only a first attempt observes it.
        Set<String> avoidedIds = new HashSet<>();
        if (stage.scope().getRetryCount() > 0) {
            avoidedIds.addAll(services.health().listWorkersOfFailingRacks());
            Iterables.addAll(
                    avoidedIds,
                    Iterables.limit(rejectingIds.reversed(), view.getMembers().size() / WORKERS_PER_REJECTING_WORKER));
        } else if (isInteractive) {
            avoidedIds.addAll(services.hedging()
                    .penalties()
                    .selectAvoidedWorkers(
                            view.getMembers().size(), services.clock().getNanos()));
        } else if (stage.kind() == StageKind.QUERY) {
            avoidedIds.addAll(services.hedging()
                    .penalties()
                    .listSlowWorkers(view.getMembers().size(), services.clock().getNanos()));
        }
        avoidedIds.removeIf(stage::requiresWorker);
        Set<String> faultyIds = selectFaultyWorkers(request, view);
        int concurrentCount = isInteractive && stage.kind() == StageKind.QUERY ? permit.countGrantedPermits() : 1;
        return services.planner().placeAttempt(request, view, faultyIds, avoidedIds, isInteractive, concurrentCount);
    }

    /**
     * Throws if the plan has been unable to run for too long. A stage calls it while it waits, because a long wait alone, in a
     * queue or for a large image, must not fail it.
     */
    void checkOutage() {
        checkPlacement(retries::recordBlockage);
        checkPartition();
        checkStore();
    }

    /** Like {@link #checkOutage}, for a queued plan whose subqueries may still exclude the missing files. */
    void checkPossibleOutage() {
        checkPlacement(retries::recordPossibleBlockage);
        checkStore();
    }

    private void checkPlacement(Consumer<ZaffreException> blockageRecorder) {
        // The subqueries of a build may still exclude the missing files, and its caller checks for itself.
        if (!stage.kind().hasRequiredWorker()
                && (!wasChecked
                        || retries.isBlocked()
                        || retries.isPossiblyBlocked()
                        || services.health().hasAbsentWorker())) {
            wasChecked = true;
            try {
                var _ = predictPlacement(remainingWork, services.views().getView(true), Set.of());
            } catch (ZaffreException failure) {
                blockageRecorder.accept(failure);
            }
        }
    }

    /** Throws if the plan needs the lookup store, which has been down for as long as the query would wait for it. */
    private void checkStore() {
        if (stage.plan().fragments().stream().anyMatch(Fragment::hasLookups)) {
            retries.checkStore();
        }
    }

    /**
     * Throws if the plan needs a link that has long been broken. It may never have run, because the attempts that wait on that
     * link hold the permits and the memory.
     */
    void checkPartition() {
        long limitNanos = services.clock().getNanos() - RetryBudget.OUTAGE_TIMEOUT.toNanos();
        if (limitNanos - startNanos > 0
                && isPartitioned(services.views().getView(false).getMembers(), limitNanos)
                && isPartitioned(listExchangingWorkers(), limitNanos)) {
            throw new FinalFailure(
                    ErrorCode.WORKER_LOST,
                    "The workers that this query needs have not reached each other for %d s"
                            .formatted(RetryBudget.OUTAGE_TIMEOUT.toSeconds()));
        }
    }

    /** Returns whether a new attempt would use no worker that {@code isUnusable}, or can have another required worker. */
    boolean canAvoidWorkers(LayoutRequest request, Predicate<WorkerSession> isUnusable) {
        try {
            return predictPlacement(request).workers().stream().noneMatch(isUnusable);
        } catch (ZaffreException e) {
            return e instanceof RequiredWorkerLostException;
        }
    }

    private static boolean isPartitioned(List<WorkerSession> workers, long sinceNanos) {
        return workers.stream().anyMatch(worker -> worker.hasBrokenLink(workers, sinceNanos));
    }

    /** Returns the workers of the next attempt if they send rows to each other, or have failed to fetch an image. */
    private List<WorkerSession> listExchangingWorkers() {
        try {
            AttemptPlacement placement = predictPlacement(remainingWork);
            return hasLostWorker || placement.layout().hasConsumerOnWorker() ? placement.workers() : List.of();
        } catch (ZaffreException _) {
            return List.of();
        }
    }

    private Set<String> selectFaultyWorkers(LayoutRequest request, ClusterView view) {
        Set<String> faultyIds = selectRecentlyFailedWorkers(request, view);
        return services.health().hasAbsentWorker() ? avoidBrokenLinks(request, view, faultyIds) : faultyIds;
    }

    /** One end of a broken link counts as unresponsive. If a plan needs that end, it avoids the other instead. */
    private Set<String> avoidBrokenLinks(LayoutRequest request, ClusterView view, Set<String> faultyIds) {
        long sinceNanos = services.clock().getNanos() + 1;
        if (!isPartitioned(view.getMembers(), sinceNanos)) {
            return faultyIds;
        }
        List<WorkerSession> workers = predictPlacement(request, view, faultyIds).workers();
        Set<String> avoidedIds = new HashSet<>(faultyIds);
        workers.stream()
                .filter(worker -> worker.isResponsive() && worker.hasBrokenLink(workers, sinceNanos))
                .map(WorkerSession::getId)
                .filter(workerId -> !stage.requiresWorker(workerId))
                .forEach(avoidedIds::add);
        return avoidedIds.equals(faultyIds)
                        || isPartitioned(
                                predictPlacement(request, view, avoidedIds).workers(), sinceNanos)
                ? faultyIds
                : avoidedIds;
    }

    /**
     * Returns the faulty workers that an attempt avoids. An older fault may have ended, so it counts only if the attempt then
     * needs neither the worker of a newer one nor one that it would wait for.
     */
    private Set<String> selectRecentlyFailedWorkers(LayoutRequest request, ClusterView view) {
        List<String> candidateIds = retries.listFaultyWorkers();
        if (candidateIds.isEmpty()) {
            return Set.of();
        }
        Set<String> faultyIds = new HashSet<>();
        for (String workerId : Iterables.limit(candidateIds, MAX_FAULTY_COUNT)) {
            boolean isUseful = !stage.requiresWorker(workerId) && faultyIds.add(workerId);
            if (isUseful && (faultyIds.size() > 1 || services.health().hasAbsentWorker())) {
                List<WorkerSession> workers =
                        predictPlacement(request, view, faultyIds).workers();
                if (workers.stream().anyMatch(worker -> !worker.isResponsive() && !worker.isLost())
                        || (faultyIds.size() > 1
                                && workers.stream().anyMatch(worker -> faultyIds.contains(worker.getId())))) {
                    faultyIds.remove(workerId);
                }
            }
        }
        return faultyIds;
    }

    private AttemptPlacement predictPlacement(LayoutRequest request) {
        ClusterView view = services.views().getView(false);
        return predictPlacement(request, view, selectFaultyWorkers(request, view));
    }

    private AttemptPlacement predictPlacement(LayoutRequest request, ClusterView view, Set<String> faultyIds) {
        return services.planner()
                .placeAttempt(request, view, faultyIds, Set.of(), isInteractive, /* concurrentCount= */ 1);
    }
}
