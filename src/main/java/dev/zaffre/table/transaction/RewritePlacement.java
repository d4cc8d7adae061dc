package dev.zaffre.table.transaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.CopySets;
import java.util.List;
import java.util.Map;

/** Keeps the rows of replaced files in two racks. Its methods block. */
record RewritePlacement(WorkerCalls workerCalls, RackPolicy racks) {
    /** See {@link WorkerCalls#awaitSecondRack}. */
    void awaitSecondRack(List<Manifest.Entry> inputs, Runnable cancellationCheck) {
        OutageWait.waitWhile(() -> {
            cancellationCheck.run();
            return racks.locations().hasRecentOutage(OutageWait.TIMEOUT) && requiresAbsentRack(inputs);
        });
    }

    private boolean requiresAbsentRack(List<Manifest.Entry> inputs) {
        return workerCalls.listEligibleWorkers(racks.drainedIds()).stream()
                        .anyMatch(worker -> !racks.hasOtherRack(worker.id()))
                && inputs.stream()
                        .anyMatch(input -> input.workerIds().size() > 1 && racks.spansRacks(input.toAssignedFile()));
    }

    /** See {@link WorkerCalls#evacuateReplacements}. */
    List<Manifest.Entry> placeOutputs(List<Manifest.Entry> inputs, List<Manifest.Entry> outputs) {
        return workerCalls.repeatAfterWorkerLoss(racks.drainedIds(), workers -> {
            List<Manifest.Entry> stored = workerCalls.evacuateFiles(outputs, racks.drainedIds());
            if (!racks.losesRack(inputs, stored)) {
                return stored;
            }
            List<Manifest.Entry> confined = stored.stream()
                    .filter(file -> racks.isConfinedToOneRack(file.workerIds()))
                    .toList();
            if (!racks.hasOtherRack(confined.getFirst().workerIds().getFirst())) {
                throw new AbsentRackException(
                        describeRefusal(confined.getFirst(), "is connected. Start or drain the absent workers"),
                        cancellationCheck -> awaitSecondRack(inputs, cancellationCheck));
            }
            List<Manifest.Entry> moved =
                    WorkerCalls.repeatWithoutFailingWorkers(workers, targets -> copyToSecondRack(confined, targets));
            Map<Long, Manifest.Entry> movedByFileId = Maps.uniqueIndex(moved, Manifest.Entry::fileId);
            return stored.stream()
                    .map(file -> movedByFileId.getOrDefault(file.fileId(), file))
                    .toList();
        });
    }

    private List<Manifest.Entry> copyToSecondRack(List<Manifest.Entry> files, List<Worker> targets) {
        CopySets ring = ReplicaLocations.createRing(targets);
        List<Manifest.Entry> moved = files.stream()
                .map(file -> file.withWorkerIds(racks.selectWorkersWithSpace(file.toAssignedFile(), ring)
                        .orElseThrow(() -> new ZaffreException(
                                ErrorCode.DISK_FULL,
                                describeRefusal(
                                        file, "has space for the new file. Free space there or add a worker")))))
                .toList();
        workerCalls.copyFiles(
                Lists.transform(moved, Manifest.Entry::toAssignedFile), targets, racks.locations()::listSources);
        return moved;
    }

    private String describeRefusal(Manifest.Entry file, String reason) {
        return "The rewrite of %s would leave its rows only in rack %s, because no worker of another rack %s; no row was changed"
                .formatted(
                        file.name(), racks.locations().getRack(file.workerIds().getFirst()), reason);
    }
}
