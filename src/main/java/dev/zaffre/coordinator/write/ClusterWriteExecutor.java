package dev.zaffre.coordinator.write;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.stage.DistributedEngine;
import dev.zaffre.coordinator.stage.InternalExecution;
import dev.zaffre.plan.PlanOutline;
import dev.zaffre.plan.PlanStatistics;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.write.WriteExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the units of writes as plans of {@code owner}. */
public record ClusterWriteExecutor(
        DistributedEngine engine, CoordinatorStorage storage, Membership membership, QueryOwner owner)
        implements WriteExecutor {
    /** The table commands and the compaction share the CPU and the memory like one user's batch queries. */
    public static final QueryOwner COMMAND_OWNER =
            new QueryOwner("(table commands)", ResourceGroup.DEFAULT, 0, 0, Long.MAX_VALUE);

    static final User COMMAND_USER = new User(COMMAND_OWNER.user(), /* isAdministrator= */ true);

    /** A task holds a decoded split, a buffered one and the sorted rows of a file, and queries need memory too. */
    private static final long MEMORY_PER_TASK = 256 << 20;

    private static final Executor OBSERVATION_DELAY =
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS, BlockingTasks::start);

    @Override
    public CompletableFuture<List<List<@Nullable Object>>> startPlan(QueryPlan plan) {
        return startPlan(plan, _ -> {});
    }

    @Override
    public CompletableFuture<List<List<@Nullable Object>>> startObservedPlan(
            QueryPlan plan, Consumer<PlanStatistics> listener) {
        return startPlan(plan, execution -> observeExecution(execution, listener));
    }

    /** Gives {@code listener} the statistics of {@code execution} periodically, until it is released. */
    static void observeExecution(InternalExecution execution, Consumer<PlanStatistics> listener) {
        OBSERVATION_DELAY.execute(() -> {
            if (!execution.whenReleased().isDone()) {
                var _ = execution
                        .fetchProgress()
                        .thenAccept(progress -> listener.accept(
                                progress.statisticsByPlan().getOrDefault(PlanOutline.MAIN_PLAN, PlanStatistics.EMPTY)))
                        .whenComplete((_, _) -> observeExecution(execution, listener));
            }
        });
    }

    /** One task more than threads keeps them busy while another one syncs or replicates its file. */
    @Override
    public int getTaskLimit(String workerId) {
        return membership.listWorkers().stream()
                .filter(worker -> worker.getId().equals(workerId))
                .mapToInt(
                        worker -> Math.clamp(worker.getMemoryLimit() / MEMORY_PER_TASK, 1, worker.getParallelism() + 1))
                .findFirst()
                .orElse(1);
    }

    /** {@code listener} gets the execution before it starts. */
    CompletableFuture<List<List<@Nullable Object>>> startPlan(QueryPlan plan, Consumer<InternalExecution> listener) {
        TableSnapshot tables = storage.pinTablesWithoutLease();
        try {
            InternalExecution execution = engine.prepareInternalPlan(plan, tables, owner);
            var _ = execution.whenReleased().whenComplete((_, _) -> tables.close());
            listener.accept(execution);
            return execution.start();
        } catch (RuntimeException e) {
            tables.close();
            throw e;
        }
    }
}
