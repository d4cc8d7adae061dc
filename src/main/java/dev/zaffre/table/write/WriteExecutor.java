package dev.zaffre.table.write;

import dev.zaffre.plan.PlanStatistics;
import dev.zaffre.plan.QueryPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the plans of writes on the workers. Thread-safe. */
public interface WriteExecutor {
    /**
     * Returns the rows of exactly one attempt of {@code plan}. A fault of a required worker fails the future at once.
     * Cancelling the future releases the workers.
     */
    CompletableFuture<List<List<@Nullable Object>>> startPlan(QueryPlan plan);

    /** Like {@link #startPlan(QueryPlan)}. While the plan runs, {@code listener} gets its statistics every few seconds. */
    default CompletableFuture<List<List<@Nullable Object>>> startObservedPlan(
            QueryPlan plan, Consumer<PlanStatistics> listener) {
        return startPlan(plan);
    }

    /** Returns how many tasks of one write a worker should run at a time; at least 1. */
    int getTaskLimit(String workerId);
}
