package dev.zaffre.coordinator.query;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.FairQuota.Reservation;
import dev.zaffre.coordinator.query.PreparedQuery.Statistics;
import dev.zaffre.plan.PlanOutline;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A query's execution, and the heap that it is charged. Once the workers have released it, only a summary stays. Thread-safe. */
final class ExecutionHandle {
    private static final long ACTIVE_BASE_BYTES = 16 << 10;
    private static final long RELEASED_BASE_BYTES = 3 << 10;

    private sealed interface State {}

    private record Active(PreparedQuery execution) implements State {}

    private record Released(Statistics statistics, PlanOutline outline, boolean mayHaveCommitted) implements State {}

    private final Reservation heap;
    private final ProgressSampler progress = new ProgressSampler(this::fetchProgress);
    private volatile State state;

    ExecutionHandle(PreparedQuery execution, Reservation heap) {
        this.heap = heap;
        state = new Active(execution);
    }

    /** Creates the handle of an execution that ended in an earlier process, whose plan is unknown. */
    ExecutionHandle(Statistics statistics, boolean mayHaveCommitted, Reservation heap) {
        this.heap = heap;
        state = new Released(statistics, new PlanOutline(List.of(), List.of()), mayHaveCommitted);
    }

    /** Returns the heap to reserve for an execution of {@code plan}. */
    static long estimateHeapBytes(SqlStatement statement, QueryPlan plan) {
        return ACTIVE_BASE_BYTES + statement.estimateHeapBytes() + QueryPlanner.estimateHeapBytes(plan);
    }

    void start(String queryId, ResultWriter writer) {
        if (state instanceof Active(PreparedQuery execution)) {
            execution.start(queryId, writer);
        }
    }

    void checkOutage() {
        if (state instanceof Active(PreparedQuery execution)) {
            execution.checkOutage();
        }
    }

    void cancel() {
        if (state instanceof Active(PreparedQuery execution)) {
            execution.cancel();
        }
    }

    /** Returns the error for a query that {@code cause} ends. Any code but COMMIT_UNKNOWN promises that it had no effect. */
    ZaffreException prepareAbort(ZaffreException cause) {
        return !tryPreventCommit()
                ? new ZaffreException(
                        ErrorCode.COMMIT_UNKNOWN, "The write may have been committed. " + cause.getMessage(), cause)
                : cause;
    }

    private boolean tryPreventCommit() {
        return switch (state) {
            case Active active -> active.execution().tryPreventCommit();
            case Released released -> !released.mayHaveCommitted();
        };
    }

    boolean isInteractive() {
        return state instanceof Active(PreparedQuery execution)
                && execution.getWorkload().interactive();
    }

    ProgressSampler getProgress() {
        return progress;
    }

    Statistics getStatistics() {
        return switch (state) {
            case Active active -> active.execution().getStatistics();
            case Released released -> released.statistics();
        };
    }

    CompletableFuture<PlanOutline> fetchOutline(boolean hasEnded) {
        return switch (state) {
            case Active active ->
                progress.refreshProgress(hasEnded)
                        .thenApply(_ -> PlanOutline.create(
                                active.execution().getPlan().getExecutedPlan(),
                                progress.getLatest().statisticsByPlan()));
            case Released released -> CompletableFuture.completedFuture(released.outline());
        };
    }

    /** Replaces an execution that the workers have released by its summary. The query keeps {@code textLength} characters. */
    void discardPlan(int textLength) {
        var _ = fetchOutline(/* hasEnded= */ true).thenAccept(fullOutline -> {
            PlanOutline outline = fullOutline.truncateDescriptions();
            state = new Released(getStatistics(), outline, !tryPreventCommit());
            heap.tryResize(RELEASED_BASE_BYTES
                    + 2L * (textLength + outline.formatText().length()));
        });
    }

    void releaseHeap() {
        heap.close();
    }

    private CompletableFuture<QueryProgress> fetchProgress() {
        return state instanceof Active(PreparedQuery execution)
                ? execution.fetchProgress()
                : CompletableFuture.completedFuture(progress.getLatest());
    }
}
