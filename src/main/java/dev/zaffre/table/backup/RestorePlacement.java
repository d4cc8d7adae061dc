package dev.zaffre.table.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.placement.BucketPlacement;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.replica.Rebalancer;
import dev.zaffre.transport.Empty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Assigns the files of restored tables to the workers of this cluster, as a load would, and replaces the workers that fail. */
final class RestorePlacement implements FileTransfers.Plan<Empty> {
    /** A worker that has failed this often gets no files while there are enough others. */
    private static final int MAX_FAILURE_COUNT = 3;

    /** {@code copyCount} is below {@code replicaCount} if too few workers are connected. */
    private record PlacedTable(
            ManifestIndex table, int replicaCount, int copyCount, List<List<String>> bucketWorkers) {}

    private final ReplicaLocations locations;
    private final Supplier<List<Worker>> listEligibleWorkers;
    private final List<PlacedTable> placedTables = new ArrayList<>();
    private final Map<Long, AssignedFile> filesById = new LinkedHashMap<>();
    private final Map<String, Set<Long>> copiedIdsByWorkerId = new ConcurrentHashMap<>();

    RestorePlacement(ReplicaLocations locations, Supplier<List<Worker>> listEligibleWorkers) {
        this.locations = locations;
        this.listEligibleWorkers = listEligibleWorkers;
    }

    /** A bucket's files share their workers. Any other consecutive files go to consecutive workers, so each date spreads. */
    void placeTable(ManifestIndex table, int replicaCount, CopySets ring) {
        String name = table.getManifest().schema().name();
        int copyCount = Math.min(replicaCount, ring.getWorkerIds().size());
        List<List<String>> buckets = BucketPlacement.assignBuckets(
                name, table.getManifest().properties().getBucketCount(), copyCount, ring);
        List<String> workerIds = ring.listWorkersFromOffset(name);
        int index = 0;
        for (AssignedFile file : CatalogContent.listFiles(table)) {
            List<String> assignedIds;
            if (file.bucket() == FileDistribution.NO_BUCKET) {
                assignedIds = ring.selectWorkers(
                        workerIds.get(index % workerIds.size()), index / workerIds.size(), copyCount);
                index++;
            } else {
                assignedIds = buckets.get(file.bucket());
            }
            // Tables that share a file give it the most replicas that one of them has.
            filesById.merge(
                    file.fileId(),
                    file.withWorkerIds(assignedIds),
                    (first, second) ->
                            second.workerIds().size() > first.workerIds().size() ? second : first);
        }
        placedTables.add(new PlacedTable(table, replicaCount, copyCount, buckets));
    }

    List<AssignedFile> listFiles() {
        return List.copyOf(filesById.values());
    }

    /** Returns the manifests with the current workers of their files. Others of {@code memberIds} get the replicas that are not stored. */
    List<Manifest> createManifests(List<String> memberIds) {
        List<Manifest> manifests = new ArrayList<>();
        for (PlacedTable placed : placedTables) {
            int replicaCount = Math.clamp(memberIds.size(), placed.copyCount(), placed.replicaCount());
            manifests.add(placed.table()
                    .moveFiles(
                            file -> addWorkers(
                                    requireNonNull(filesById.get(file.fileId())).workerIds(), replicaCount, memberIds),
                            placed.bucketWorkers().stream()
                                    .map(ids -> addWorkers(ids, replicaCount, memberIds))
                                    .toList())
                    .orElse(placed.table().getManifest())
                    .withReplicaCount(replicaCount));
        }
        return manifests;
    }

    /** Returns {@code replicaCount} workers. Equal {@code workerIds}, as of a bucket and its files, get the same additions. */
    private static List<String> addWorkers(List<String> workerIds, int replicaCount, List<String> memberIds) {
        Stream<String> candidateIds = IntStream.range(0, memberIds.size())
                .mapToObj(index -> memberIds.get(Math.floorMod((long) workerIds.hashCode() + index, memberIds.size())));
        return Stream.concat(workerIds.stream(), candidateIds)
                .distinct()
                .limit(replicaCount)
                .toList();
    }

    @Override
    public Map<String, List<AssignedFile>> assignFiles(Multiset<String> failedWorkerIds) {
        int replicaCount =
                placedTables.stream().mapToInt(PlacedTable::copyCount).max().orElse(0);
        List<Worker> workers = listEligibleWorkers.get();
        if (workers.size() < replicaCount) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Cannot store " + replicaCount + " replicas on " + workers.size() + " connected workers");
        }
        List<Worker> intactWorkers = workers.stream()
                .filter(worker -> failedWorkerIds.count(worker.id()) < MAX_FAILURE_COUNT)
                .toList();
        Rebalancer rebalancer = new Rebalancer(
                ReplicaLocations.createRing(intactWorkers.size() >= replicaCount ? intactWorkers : workers));
        filesById.replaceAll((_, file) -> file.withWorkerIds(rebalancer.replaceWorkers(file.workerIds())));
        Map<String, List<AssignedFile>> filesByWorkerId = new HashMap<>();
        for (AssignedFile file : filesById.values()) {
            for (String workerId : file.workerIds()) {
                if (!isCopied(file, workerId)) {
                    filesByWorkerId
                            .computeIfAbsent(workerId, _ -> new ArrayList<>())
                            .add(file);
                }
            }
        }
        return filesByWorkerId;
    }

    @Override
    public void recordCopies(String workerId, List<AssignedFile> files, Empty response) {
        Set<Long> fileIds = copiedIdsByWorkerId.computeIfAbsent(workerId, _ -> new HashSet<>());
        files.forEach(file -> fileIds.add(file.fileId()));
    }

    /** A copy from before this change may be about to be deleted, so its worker must claim it too. */
    private boolean isCopied(AssignedFile file, String workerId) {
        return copiedIdsByWorkerId.getOrDefault(workerId, Set.of()).contains(file.fileId())
                && locations.getHolders(file.fileId()).contains(workerId);
    }
}
