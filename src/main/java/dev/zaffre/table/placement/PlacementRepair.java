package dev.zaffre.table.placement;

import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Gives a second rack to the files that were stored while only one was connected, and returns a file that was stored while a worker
 * of its bucket was absent or full to the bucket's workers. It takes at most half of a worker's available space, because one failed
 * copy discards all others.
 */
final class PlacementRepair implements Placement {
    private final ReplicaLocations locations;
    private final CopySets ring;
    private final Set<String> drainedIds;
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
        this.drainedIds = drainedIds;
        this.includesTable = includesTable;
        this.admitCopy = admitCopy;
        locations
                .listWorkers()
                .forEach(worker -> remainingBytesByWorkerId.put(
                        worker.id(), worker.report().availableBytes() / 2));
    }

    /** The first copy stays. */
    @Override
    public List<String> selectWorkers(AssignedFile file) {
        List<String> assignedIds = file.workerIds();
        if (file.bucket() != FileDistribution.NO_BUCKET
                || !ring.isConfinedToOneRack(assignedIds)
                || locations.getHolders(file.fileId()).isEmpty()) {
            return assignedIds;
        }
        for (int offset = 0; offset < CopySets.NEIGHBOR_COUNT; offset++) {
            List<String> workerIds =
                    ring.selectWorkers(assignedIds.getFirst(), (file.fileId() >>> 1) + offset, assignedIds.size());
            if (hasSpace(file, workerIds)) {
                return reserveCopies(file, workerIds) ? workerIds : assignedIds;
            }
        }
        return assignedIds;
    }

    @Override
    public List<List<String>> selectBucketWorkers(Manifest table) {
        return BucketPlacement.repairBuckets(table, ring, drainedIds);
    }

    @Override
    public boolean followsBucket(AssignedFile file, List<String> workerIds) {
        return hasSpace(file, workerIds) && reserveCopies(file, workerIds);
    }

    @Override
    public boolean includesTable(String tableName) {
        return includesTable.test(tableName);
    }

    private boolean hasSpace(AssignedFile file, List<String> workerIds) {
        return listTargets(file, workerIds).stream()
                .allMatch(id -> remainingBytesByWorkerId.getOrDefault(id, 0L)
                        >= ReplicaLocations.estimateCopyBytes(file.size()));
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
