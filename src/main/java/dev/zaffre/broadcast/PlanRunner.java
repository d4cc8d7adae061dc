package dev.zaffre.broadcast;

import dev.zaffre.plan.QueryPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the plans that build images. */
@FunctionalInterface
public interface PlanRunner {
    /**
     * Acquires the images of {@code plan}, runs it and returns its rows. It fails with WORKER_LOST if a preferred node
     * is lost. Cancelling the future cancels the plan.
     */
    CompletableFuture<List<List<Object>>> run(QueryPlan plan);
}
