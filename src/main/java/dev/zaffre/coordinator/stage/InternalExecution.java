package dev.zaffre.coordinator.stage;

import dev.zaffre.common.EventClock;
import dev.zaffre.common.Work;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.query.QueryProgress;
import dev.zaffre.coordinator.result.CollectingTarget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan that writes files, and collects its few result rows. It is batch work and is never hedged. A plan with required workers
 * waits in no queue, and fails at the first fault of one of them other than BUSY. Any other is retried like a query. Thread-safe.
 */
public final class InternalExecution {
    private final QueryScope scope;
    private final PlanMonitor monitor = new PlanMonitor(/* isTimed= */ false);
    private final PlanExecution execution;
    private final CollectingTarget target;
    /** Set by the start, or by an earlier cancellation. */
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    private final EventClock clock;
    private final CompletableFuture<List<List<@Nullable Object>>> rows = new CompletableFuture<>();

    InternalExecution(Stage stage) {
        scope = stage.scope();
        clock = stage.services().clock();
        execution = new PlanExecution(stage, monitor, Map.of());
        target = new CollectingTarget(stage.plan().getRoot().root().getOutputTypes());
    }

    public Workload getWorkload() {
        return execution.getWorkload();
    }

    /** Throws BUSY if the workers cannot take another batch plan soon. */
    public void checkCapacity() {
        execution.checkCapacity();
    }

    /** Starts the plan, and returns the rows of exactly one attempt. Call it once. Cancelling the future calls {@link #cancel}. */
    public CompletableFuture<List<List<@Nullable Object>>> start() {
        if (isClaimed.compareAndSet(false, true)) {
            var _ = CompletableFuture.completedFuture(execution.requestStartPermit())
                    .thenComposeAsync(permit -> execution.runAfter(permit, target), scope.getEvents())
                    .handleAsync(
                            (_, failure) -> failure == null
                                    ? rows.complete(target.getRows())
                                    : rows.completeExceptionally(ZaffreException.from(failure)),
                            clock);
        }
        CompletableFuture<List<List<@Nullable Object>>> result = rows.copy();
        var _ = result.whenComplete((_, _) -> cancel());
        return result;
    }

    /** Releases the workers, and fails the rows with CANCELLED unless they are complete. It is idempotent. */
    public void cancel() {
        scope.cancel();
        if (isClaimed.compareAndSet(false, true)) {
            rows.completeExceptionally(QueryScope.createCancellation());
        }
    }

    public CompletableFuture<QueryProgress> fetchProgress() {
        return monitor.fetchProgress();
    }

    /** Returns whether an outage keeps the plan from running. */
    public boolean isAwaitingRecovery() {
        return !rows.isDone() && scope.getRetries().isAwaitingRecovery();
    }

    public int getRetryCount() {
        return scope.getRetryCount();
    }

    public Work getWork() {
        return scope.getWork();
    }

    /** Returns a future that completes when the plan has ended, and every worker has released every attempt or is lost. */
    public CompletableFuture<?> whenReleased() {
        return rows.handle((_, _) -> true).thenCompose(_ -> scope.getReleases());
    }
}
