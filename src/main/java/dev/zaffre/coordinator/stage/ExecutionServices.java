package dev.zaffre.coordinator.stage;

import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.attempt.AttemptRunner;
import dev.zaffre.coordinator.attempt.Hedging;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.scheduling.AttemptPlanner;
import dev.zaffre.coordinator.scheduling.ViewRegistry;
import dev.zaffre.table.metadata.CoordinatorStorage;
import java.time.Duration;

/** What all plan executions of a coordinator share. */
public record ExecutionServices(
        CoordinatorStorage storage,
        ImageDirectory images,
        Duration lookupTimeout,
        Membership membership,
        ViewRegistry views,
        AttemptPlanner planner,
        AttemptRunner attempts,
        Hedging hedging,
        MemoryPressure memoryPressure,
        AdmissionController admission,
        BandwidthBudget rangeBudget) {}
