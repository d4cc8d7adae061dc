package dev.zaffre.coordinator.stage;

import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.common.EventClock;
import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.attempt.AttemptRunner;
import dev.zaffre.coordinator.attempt.AttemptServices;
import dev.zaffre.coordinator.attempt.Hedging;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.result.MemoryPressure;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.retry.WorkerHealth;
import dev.zaffre.coordinator.scheduling.AttemptPlanner;
import dev.zaffre.coordinator.scheduling.ViewRegistry;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableSnapshot;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * What all plan executions of a coordinator share.
 *
 * @param buildTables pins the tables for the build of an image
 */
public record ExecutionServices(
        EventClock clock,
        ReplicaLocations replicas,
        Supplier<TableSnapshot> buildTables,
        ImageDirectory images,
        Duration lookupTimeout,
        WorkerHealth health,
        ViewRegistry views,
        AttemptPlanner planner,
        AttemptRunner attempts,
        Hedging hedging,
        MemoryPressure memoryPressure,
        AdmissionController admission,
        BandwidthBudget rangeBudget) {
    AttemptServices getAttemptServices() {
        return new AttemptServices(clock, health, attempts, hedging);
    }

    /** Creates the scope of a query or build with a retry budget of its own. */
    QueryScope createScope(QueryOwner owner) {
        return new QueryScope(owner, clock, new RetryBudget(health, lookupTimeout));
    }

    /** {@code plan} builds the image of a table. */
    RetryBudget createSharedBuildBudget(QueryPlan plan) {
        return RetryBudget.createForSharedBuild(
                health, lookupTimeout, plan.fragments().getFirst().root());
    }
}
