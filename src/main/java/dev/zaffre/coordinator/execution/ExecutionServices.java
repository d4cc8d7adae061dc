package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.coordinator.scheduling.TaskPlacer;
import dev.zaffre.storage.CoordinatorStorage;

/** What all plan executions of a coordinator share. */
record ExecutionServices(
        CoordinatorStorage storage,
        ImageDirectory images,
        TaskPlacer placer,
        int fanIn,
        AttemptRunner attempts,
        MemoryShortage memoryShortage) {}
