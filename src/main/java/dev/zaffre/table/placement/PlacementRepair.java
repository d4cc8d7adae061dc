package dev.zaffre.table.placement;

import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.transaction.RackPolicy;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Gives a second rack to the files that were stored while only one was connected or had space, and returns a file that was stored while a worker
 * of its bucket was absent or full to the bucket's workers. It takes at most half of a worker's available space, because one failed
 * copy discards all others.
 */
final class PlacementRepair implements Placement {
    private final ReplicaLocations locations;
    private final CopySets ring;
    private final RackPolicy racks;
    private final Predicate<String> includesTable;
    private final BiPredicate<AssignedFile, List<String>> admitCopy;
    private final Map<String, Long> remainingBytesByWorkerId = new HashMap<>();

    /** {@code admitCopy} is given a file and the workers that would receive it. */
    PlacementRepair(
            ReplicaLocations locations,
            CopySets ring,
            Set<String> drainedIds,
            Predicate<String> includesTable,
            BiPredicate<AssignedFile, List<String>> admitCopy) {
        this.locations = locations;
        this.ring = ring;
        racks = new RackPolicy(locations, drainedIds);
        this.includesTable = includesTable;
        this.admitCopy = admitCopy;
        locations
                .listWorkers()
                .forEach(worker -> remainingBytesByWorkerId.put(
                        worker.id(), worker.report().availableBytes() / 2));
    }

    /** The first live copy stays. */
    @Override
    public List<String> selectWorkers(AssignedFile file) {
        List<String> assignedIds = file.workerIds();
        if (!racks.isConfinedToOneRack(assignedIds)) {
            return assignedIds;
        }
        List<String> holderIds = locations.getHolders(file.fileId());
        AssignedFile reordered = file.withWorkerIds(assignedIds.stream()
                .sorted(Comparator.comparing((String id) -> !ring.containsWorker(id))
                        .thenComparing(id -> !holderIds.contains(id)))
                .toList());
        return holderIds.isEmpty()
                ? assignedIds
                : ring.selectWorkersAcrossRacks(reordered, id -> canHold(id, file, holderIds))
                        .filter(workerIds -> reserveCopies(file, workerIds))
                        .orElse(assignedIds);
    }

    @Override
    public List<String> selectWorkers(AssignedFile file, List<String> bucketIds) {
        if (bucketIds.equals(file.workerIds())) {
            return bucketIds;
        }
        List<String> holderIds = locations.getHolders(file.fileId());
        if (racks.losesRack(file, bucketIds) || !bucketIds.stream().allMatch(id -> canHold(id, file, holderIds))) {
            return selectWorkers(file);
        }
        return reserveCopies(file, bucketIds) ? bucketIds : file.workerIds();
    }

    @Override
    public List<List<String>> selectBucketWorkers(Manifest table) {
        return BucketPlacement.repairBuckets(table, ring, racks.drainedIds());
    }

    @Override
    public boolean includesTable(String tableName) {
        return includesTable.test(tableName);
    }

    private boolean canHold(String workerId, AssignedFile file, List<String> holderIds) {
        return file.workerIds().contains(workerId)
                || holderIds.contains(workerId)
                || remainingBytesByWorkerId.getOrDefault(workerId, 0L)
                        >= ReplicaLocations.estimateCopyBytes(file.size());
    }

    private boolean reserveCopies(AssignedFile file, List<String> workerIds) {
        List<String> targetIds = listTargets(file, workerIds);
        if (!admitCopy.test(file, targetIds)) {
            return false;
        }
        targetIds.forEach(
                id -> remainingBytesByWorkerId.merge(id, -ReplicaLocations.estimateCopyBytes(file.size()), Long::sum));
        return true;
    }

    private static List<String> listTargets(AssignedFile file, List<String> workerIds) {
        return workerIds.stream().filter(id -> !file.workerIds().contains(id)).toList();
    }
}
