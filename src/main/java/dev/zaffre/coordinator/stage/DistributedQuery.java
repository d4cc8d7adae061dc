package dev.zaffre.coordinator.stage;

import static dev.zaffre.common.Units.toMillis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.attempt.RootSpillFailure;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.PreparedQuery.Statistics;
import dev.zaffre.coordinator.query.QueryProgress;
import dev.zaffre.coordinator.result.DiscardingTarget;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.result.SpoolTarget;
import dev.zaffre.plan.PlanOutline;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import dev.zaffre.sql.MetadataStatements;
import dev.zaffre.table.catalog.TableSnapshot;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's query, from its plan until the workers have released it. It pins the table versions that it reads. */
final class DistributedQuery implements PreparedQuery {
    private static final Logger LOGGER = LoggerFactory.getLogger(DistributedQuery.class);
    private static final int MAX_ANALYSIS_RUN_COUNT = 4;

    /** Most queries start sooner, and need no additional placement. */
    private static final Duration OUTAGE_CHECK_INTERVAL = Duration.ofSeconds(2);

    /** {@code fallbackPlanner} plans the statement again, for the same tables. */
    record PinnedPlan(
            QueryPlan plan,
            TableSnapshot tables,
            Function<PlanFallbacks, CompletableFuture<QueryPlan>> fallbackPlanner) {}

    /** Where the plans of one statement put their rows. */
    private record Run(ResultWriter writer, Function<QueryPlan, ResultTarget> createTarget) {}

    private final ExecutionServices services;
    private volatile PlanMonitor monitor;
    private final QueryScope scope;
    private final long submittedNanos;
    private final double planningMillis;
    /** Whoever sets it, the start or an earlier cancellation, releases {@link #tables}. */
    @GuardedBy("this")
    private boolean isClaimed;

    private volatile long lastOutageCheckNanos;
    private volatile @Nullable Double releasedAfterMillis;

    private final QueryPlan firstPlan;
    private volatile QueryPlan plan;
    private final Function<PlanFallbacks, CompletableFuture<QueryPlan>> fallbackPlanner;
    private final TableSnapshot tables;
    private final PlanAdmission admission;
    private final PlanExecution execution;

    DistributedQuery(Supplier<PinnedPlan> planner, QueryOwner owner, ExecutionServices services) {
        submittedNanos = services.clock().getNanos();
        lastOutageCheckNanos = submittedNanos;
        scope = services.createScope(owner);
        PinnedPlan pinned = planner.get();
        firstPlan = pinned.plan();
        plan = firstPlan;
        tables = pinned.tables();
        fallbackPlanner = pinned.fallbackPlanner();

        this.services = services;
        monitor = new PlanMonitor(plan.analyzedPlan() != null);
        try {
            Stage stage = createStage(plan.getExecutedPlan());
            admission = stage.admission();
            execution = new PlanExecution(stage, monitor, Map.of());
        } catch (RuntimeException e) {
            tables.close();
            throw e;
        }
        planningMillis = getElapsedMillis();
    }

    @Override
    public QueryPlan getPlan() {
        return plan;
    }

    @Override
    public Workload getWorkload() {
        return execution.getWorkload();
    }

    @Override
    public void checkCapacity() {
        execution.checkCapacity();
    }

    @Override
    public CompletableFuture<?> requestAdmission(Duration age) {
        return admission.requestAdmission(age);
    }

    /** Once the query has started, its stage does this check. */
    @Override
    public synchronized void checkOutage() {
        if (!isClaimed && services.clock().getTimeSince(lastOutageCheckNanos).compareTo(OUTAGE_CHECK_INTERVAL) >= 0) {
            lastOutageCheckNanos = services.clock().getNanos();
            execution.checkQueuedOutage();
        }
    }

    @Override
    public void start(String queryId, ResultWriter writer) {
        if (tryClaim()) {
            scope.setQueryId(queryId);
            Permit permit = execution.requestStartPermit();
            var _ = CompletableFuture.completedFuture(permit)
                    .thenComposeAsync(_ -> runStatement(permit, writer), scope.getEvents()::executeInline)
                    .whenComplete((_, failure) -> handleEnd(queryId, writer, failure));
        }
    }

    @Override
    public void cancel() {
        scope.cancel();
        if (tryClaim()) {
            admission.leaveBacklog();
            tables.close();
            releasedAfterMillis = getElapsedMillis();
        }
    }

    @Override
    public Statistics getStatistics() {
        return new Statistics(
                planningMillis,
                scope.getRetryCount(),
                scope.getWork(),
                toMillis(scope.getAdmissionNanos()),
                releasedAfterMillis);
    }

    @Override
    public CompletableFuture<QueryProgress> fetchProgress() {
        return monitor.fetchProgress();
    }

    private synchronized boolean tryClaim() {
        boolean wasClaimed = isClaimed;
        isClaimed = true;
        return !wasClaimed;
    }

    private double getElapsedMillis() {
        return toMillis(services.clock().getNanos() - submittedNanos);
    }

    private CompletableFuture<Void> runStatement(Permit startPermit, ResultWriter writer) {
        if (plan.analyzedPlan() == null) {
            return runWithFallback(startPermit, new Run(writer, current -> createSpoolTarget(current, writer)));
        }
        Run run = new Run(writer, _ -> new DiscardingTarget());
        return runWithFallback(startPermit, run)
                .thenCompose(_ -> analyzeRun(run, 1))
                .thenCompose(text -> {
                    QueryPlan report = MetadataStatements.createTextPlan(text);
                    return createExecution(report, new PlanMonitor(false)).run(createSpoolTarget(report, writer));
                });
    }

    private void handleEnd(String queryId, ResultWriter writer, @Nullable Throwable cause) {
        admission.leaveBacklog();
        try (tables) {
            if (cause != null) {
                ZaffreException failure = ZaffreException.from(cause);
                if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
                    LOGGER.error("Query {} failed", queryId, failure);
                }
                writer.fail(failure);
            }
        }
        var _ = scope.getReleases().thenRun(() -> releasedAfterMillis = getElapsedMillis());
    }

    /** Runs the plan, and then those of its {@link PlanFallbacks} while they fail and no row is delivered. */
    private CompletableFuture<Void> runWithFallback(Permit startPermit, Run run) {
        return moveRootOnFailure(
                        execution.runAfter(startPermit, run.createTarget().apply(plan)), run)
                .exceptionallyCompose(failure -> runFallback(PlanFallbacks.NONE, failure, firstPlan, run));
    }

    private CompletableFuture<Void> runFallback(PlanFallbacks used, Throwable cause, QueryPlan failedPlan, Run run) {
        ZaffreException failure = ZaffreException.from(cause);
        PlanFallbacks next = used.findNext(failure, failedPlan)
                .filter(_ -> run.writer().tryReset())
                .orElseThrow(() -> failure);
        CompletableFuture<QueryPlan> planning = fallbackPlanner.apply(next);
        return scope.await(planning)
                .whenComplete((_, _) -> planning.cancel(false))
                .thenCompose(nextPlan -> nextPlan.equals(failedPlan)
                        ? runFallback(next, failure, failedPlan, run)
                        : moveRootOnFailure(rerunPlan(nextPlan, run), run)
                                .exceptionallyCompose(last -> runFallback(next, last, nextPlan, run)));
    }

    /** If the root task of {@code result}, an execution of {@link #plan}, cannot spill, a worker runs that task's steps. */
    private CompletableFuture<Void> moveRootOnFailure(CompletableFuture<Void> result, Run run) {
        return result.exceptionallyCompose(failure -> ZaffreException.from(failure) instanceof RootSpillFailure
                        && run.writer().tryReset()
                ? rerunPlan(plan.moveRootToWorker(), run)
                : CompletableFuture.failedFuture(failure));
    }

    private PlanExecution createExecution(QueryPlan stagePlan, PlanMonitor stageMonitor) {
        return new PlanExecution(createStage(stagePlan), stageMonitor, Map.of());
    }

    private Stage createStage(QueryPlan stagePlan) {
        return Stage.createStage(stagePlan, /* isWrite= */ false, tables, services, scope);
    }

    private ResultTarget createSpoolTarget(QueryPlan stagePlan, ResultWriter writer) {
        return new SpoolTarget(stagePlan, writer, services.memoryPressure(), services.clock()::getNanos);
    }

    private CompletableFuture<Void> rerunPlan(QueryPlan nextPlan, Run run) {
        scope.countRetry();
        monitor = new PlanMonitor(monitor.isTimed());
        plan = nextPlan;
        return createExecution(plan.getExecutedPlan(), monitor)
                .run(run.createTarget().apply(plan));
    }

    /** Returns the text of EXPLAIN ANALYZE. It repeats the plan if a worker has not reported its statistics of the last run. */
    private CompletableFuture<String> analyzeRun(Run run, int runCount) {
        double elapsedMillis = getElapsedMillis();
        return scope.await(scope.getReleases())
                .thenCompose(_ -> scope.await(monitor.countMissingReports()))
                .thenCompose(missingCount -> {
                    if (missingCount == 0) {
                        return scope.await(monitor.fetchProgress())
                                .thenApply(progress -> formatAnalysis(progress, elapsedMillis));
                    }
                    if (runCount == MAX_ANALYSIS_RUN_COUNT) {
                        throw new ZaffreException(
                                ErrorCode.WORKER_LOST,
                                "In each of " + runCount
                                        + " runs, a worker was lost before it reported its statistics");
                    }
                    return moveRootOnFailure(rerunPlan(plan, run), run).thenCompose(_ -> analyzeRun(run, runCount + 1));
                });
    }

    private String formatAnalysis(QueryProgress progress, double elapsedMillis) {
        return PlanOutline.create(plan.getExecutedPlan(), progress.statisticsByPlan())
                        .formatText()
                + String.format(
                        Locale.ROOT,
                        "Total elapsed=%.2fms planning=%.2fms image_wait=%.2fms splits=%d retries=%d",
                        elapsedMillis,
                        planningMillis,
                        toMillis(monitor.getImageWaitNanos()),
                        progress.completedSplitCount(),
                        scope.getRetryCount());
    }
}
