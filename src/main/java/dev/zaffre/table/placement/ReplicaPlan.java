package dev.zaffre.table.placement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.replica.ReplicaIndex;
import dev.zaffre.table.replica.ReplicaIndex.PlacedFile;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The substitutes for the assigned workers that are lost or have no space for a file. Building a plan visits only the files of
 * such workers. Immutable.
 */
final class ReplicaPlan {
    private final ReplicaLocations holdings;
    private final Supplier<CopySets> ring;
    private final Set<String> lostIds = new HashSet<>();
    private final Map<String, Set<Long>> substitutedFileIdsByWorkerId = new HashMap<>();
    private final Map<String, Set<Long>> missingFileIdsByWorkerId = new HashMap<>();

    /** {@code fullWorkerIds} are connected, but lack the space for one of their files. */
    ReplicaPlan(
            Set<String> drainedWorkerIds, Set<String> fullWorkerIds, ReplicaLocations holdings, Duration restoreDelay) {
        this.holdings = holdings;
        ReplicaIndex replicas = holdings.getReplicas();
        List<ReplicaLocations.Worker> workers = holdings.listWorkers();
        ring = Suppliers.memoize(() -> ReplicaLocations.createRing(workers.stream()
                .filter(worker -> !drainedWorkerIds.contains(worker.id()))
                .toList()));
        Stream.concat(
                        replicas.listWorkersWithMissingFiles().stream(),
                        workers.stream().map(ReplicaLocations.Worker::id))
                .filter(holdings.createLossTest(restoreDelay))
                .forEach(lostIds::add);
        replicas.listUnderAssignedFiles().forEach(this::addSubstitutes);
        lostIds.forEach(workerId -> replicas.listAssignedFiles(workerId).forEach(this::addSubstitutes));
        for (String workerId : Sets.difference(fullWorkerIds, lostIds)) {
            replicas.listMissingFiles(workerId).stream()
                    .filter(file -> lacksSpace(workerId, file))
                    .forEach(this::addSubstitutes);
        }
    }

    /** Returns the files of which the worker is a substitute, and which it did not hold when the plan was built. */
    Set<Long> listMissingFileIds(String workerId) {
        return missingFileIdsByWorkerId.getOrDefault(workerId, Set.of());
    }

    boolean isSubstitute(String workerId, long fileId) {
        return substitutedFileIdsByWorkerId.getOrDefault(workerId, Set.of()).contains(fileId);
    }

    private boolean lacksSpace(String workerId, PlacedFile placed) {
        return holdings.findWorker(workerId) != null && !canHold(workerId, placed);
    }

    private boolean canHold(String workerId, PlacedFile placed) {
        ReplicaLocations.Worker worker = holdings.findWorker(workerId);
        return worker != null && worker.canHold(placed.file(), placed.holderIds());
    }

    private void addSubstitutes(PlacedFile placed) {
        AssignedFile file = placed.file();
        Set<String> replacedIds = file.workerIds().stream()
                .filter(id -> lostIds.contains(id) || lacksSpace(id, placed))
                .collect(Collectors.toSet());
        for (String workerId : ring.get()
                .selectSubstitutes(
                        file, placed.replicaCount(), replacedIds, placed.holderIds(), id -> canHold(id, placed))) {
            substitutedFileIdsByWorkerId
                    .computeIfAbsent(workerId, _ -> new HashSet<>())
                    .add(file.fileId());
            if (!placed.holderIds().contains(workerId)) {
                missingFileIdsByWorkerId
                        .computeIfAbsent(workerId, _ -> new LinkedHashSet<>())
                        .add(file.fileId());
            }
        }
    }
}
