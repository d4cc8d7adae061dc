package dev.zaffre.coordinator.stage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.PlanRunner;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.result.CollectingTarget;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Runs the plan of an image build, which may outlive the query that asked for it. Its result has one column.
 *
 * @param retryBudgets gives a subquery the budget of its query, and each build of a table's image a new one
 * @param buildListener gets the scope of each plan before it starts, and a future that completes before its result
 */
record BuildRunner(
        ExecutionServices services,
        QueryOwner owner,
        PlanMonitor monitor,
        Map<Integer, ImageDescriptor> inheritedImages,
        Function<QueryPlan, RetryBudget> retryBudgets,
        BiConsumer<QueryScope, CompletableFuture<?>> buildListener)
        implements PlanRunner {
    BuildRunner(ExecutionServices services, QueryOwner owner, PlanMonitor monitor) {
        this(services, owner, monitor, Map.of(), services::createSharedBuildBudget, (_, _) -> {});
    }

    @Override
    public CompletableFuture<List<List<Object>>> run(QueryPlan plan) {
        CompletableFuture<List<List<Object>>> rows = new CompletableFuture<>();
        QueryScope scope = new QueryScope(owner, services.clock(), retryBudgets.apply(plan));
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        buildListener.accept(scope, end);
        var _ = rows.whenComplete((_, _) -> scope.cancel());
        TableSnapshot tables = services.buildTables().get();
        CollectingTarget target = new CollectingTarget(plan.getRoot().root().getOutputTypes());
        var _ = CompletableFuture.completedFuture(plan)
                .thenComposeAsync(_ -> scope.waitUntil(scope.getRetries()::allowsBuild), scope.getEvents())
                .thenCompose(_ -> {
                    Stage stage = Stage.createStage(plan, /* isWrite= */ false, tables, services, scope);
                    PlanExecution execution = new PlanExecution(stage, monitor, inheritedImages);
                    return execution.runAfter(execution.requestBuildStartPermit(), target);
                })
                .whenComplete((_, _) -> end.complete(true))
                .whenCompleteAsync((_, _) -> tables.close(), services.clock())
                .thenApply(_ -> rows.complete(target.getRows().stream()
                        .map(row -> List.of(requireNonNull(row.getFirst())))
                        .toList()))
                .exceptionally(failure -> rows.completeExceptionally(ZaffreException.from(failure)));
        return rows;
    }
}
