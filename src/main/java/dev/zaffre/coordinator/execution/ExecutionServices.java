package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.scheduling.AttemptPlanner;
import dev.zaffre.coordinator.scheduling.ViewRegistry;
import dev.zaffre.lookup.VersionChecker;
import dev.zaffre.storage.CoordinatorStorage;

/** What all plan executions of a coordinator share. */
record ExecutionServices(
        CoordinatorStorage storage,
        ImageDirectory images,
        VersionChecker lookupVersions,
        Membership membership,
        ViewRegistry views,
        AttemptPlanner planner,
        AttemptRunner attempts,
        Hedging hedging,
        MemoryShortage memoryShortage,
        AdmissionController admission) {}
