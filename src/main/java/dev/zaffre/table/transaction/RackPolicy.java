package dev.zaffre.table.transaction;

import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.CopySets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides whether a rewrite, a move or the deletion of a surplus copy would leave rows in one rack that two racks have. A worker
 * without a rack, or an absent one whose rack this coordinator has never seen, shares a rack with no other. Thread-safe.
 */
public record RackPolicy(ReplicaLocations locations, Set<String> drainedIds) {
    /** Returns whether {@code workerIds} are several workers of one rack. */
    public boolean isConfinedToOneRack(List<String> workerIds) {
        return workerIds.size() > 1 && workerIds.stream().allMatch(id -> shareRack(id, workerIds.getFirst()));
    }

    public boolean shareRack(String workerId, String otherId) {
        String rack = locations.getRack(workerId);
        return !rack.isEmpty() && rack.equals(locations.getRack(otherId));
    }

    /** Counts the assigned workers, which may be absent, and the other holders, unless they are drained. */
    public boolean spansRacks(AssignedFile file) {
        List<String> workerIds = Stream.concat(
                        file.workerIds().stream(),
                        locations.getHolders(file.fileId()).stream().filter(id -> !drainedIds.contains(id)))
                .distinct()
                .toList();
        return workerIds.size() > 1 && !isConfinedToOneRack(workerIds);
    }

    /** Returns whether {@code file} would lose its second rack if only {@code nextIds} stored it. */
    public boolean losesRack(AssignedFile file, List<String> nextIds) {
        return isConfinedToOneRack(nextIds) && spansRacks(file);
    }

    /** Returns whether the worker's unassigned copy is in another rack than all assigned ones, so that it must outlast a repair. */
    public boolean isSecondRackCopy(AssignedFile file, String workerId) {
        return isConfinedToOneRack(file.workerIds())
                && !shareRack(workerId, file.workerIds().getFirst())
                && !drainedIds.contains(workerId);
    }

    /** Returns whether rows of {@code inputs} may lose their second rack in {@code outputs}. */
    public boolean losesRack(List<Manifest.Entry> inputs, List<Manifest.Entry> outputs) {
        return outputs.stream().anyMatch(output -> isConfinedToOneRack(output.workerIds()))
                && inputs.stream().anyMatch(input -> spansRacks(input.toAssignedFile()));
    }

    /** Returns workers of {@code ring} in two racks for {@code file}, if a responsive one of another rack has space for it. */
    public Optional<List<String>> selectWorkersWithSpace(AssignedFile file, CopySets ring) {
        Set<String> unresponsiveIds = locations.listUnresponsiveWorkerIds();
        List<String> holderIds = locations.getHolders(file.fileId());
        return ring.selectWorkersAcrossRacks(file, id -> {
            ReplicaLocations.Worker worker = locations.findWorker(id);
            return worker != null && !unresponsiveIds.contains(id) && worker.canHold(file, holderIds);
        });
    }

    /** Returns whether a responsive worker with a working disk is in another rack than {@code workerId}. It may be full. */
    public boolean hasOtherRack(String workerId) {
        Set<String> unresponsiveIds = locations.listUnresponsiveWorkerIds();
        return locations.listWorkers().stream()
                .anyMatch(worker -> !shareRack(worker.id(), workerId)
                        && worker.connection().isOpen()
                        && !worker.report().hasDiskFailed()
                        && !drainedIds.contains(worker.id())
                        && !unresponsiveIds.contains(worker.id()));
    }
}
