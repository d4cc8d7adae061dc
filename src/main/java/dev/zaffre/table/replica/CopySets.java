package dev.zaffre.table.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.FileDistribution;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Places replicas on a ring of workers in which the racks alternate. The other copies of a worker's files are on its
 * {@link #NEIGHBOR_COUNT} nearest neighbors in other racks. So it exchanges files with a fixed number of peers, the loss
 * of a rack loses no file, and few combinations of workers hold every copy of one. Immutable.
 */
public final class CopySets {
    public static final int NEIGHBOR_COUNT = 4;
    private static final int LARGE_CLUSTER_WORKER_COUNT = 16;

    private final Map<String, String> racksByWorkerId;
    private final boolean hasSeveralRacks;
    private final List<String> workerIds;
    private final Map<String, Integer> indexesByWorkerId = new HashMap<>();
    /** By the first worker and the replica count. */
    private final Map<Map.Entry<String, Integer>, List<String>> copySets = new ConcurrentHashMap<>();

    /** A worker whose rack is the empty string shares a rack with no other. */
    public CopySets(Map<String, String> racksByWorkerId) {
        this.racksByWorkerId = Map.copyOf(racksByWorkerId);
        hasSeveralRacks = Set.copyOf(racksByWorkerId.values()).size() > 1;
        workerIds = interleaveRacks(racksByWorkerId);
        workerIds.forEach(id -> indexesByWorkerId.put(id, indexesByWorkerId.size()));
    }

    public static CopySets withoutRacks(Collection<String> workerIds) {
        return new CopySets(Maps.toMap(workerIds, _ -> ""));
    }

    /** Returns 3 in a cluster that is large enough for simultaneous failures to be likely, and otherwise 2. */
    public static int getDefaultReplicaCount(int workerCount) {
        return workerCount >= LARGE_CLUSTER_WORKER_COUNT ? 3 : 2;
    }

    /** Returns the workers in the order of the ring. */
    public List<String> getWorkerIds() {
        return workerIds;
    }

    /** Returns the ring from a worker on that depends on {@code tableName}, so that tables with few files spread. */
    public List<String> listWorkersFromOffset(String tableName) {
        List<String> rotatedIds = new ArrayList<>(workerIds);
        Collections.rotate(rotatedIds, -(tableName.hashCode() & 0xFFFF));
        return rotatedIds;
    }

    public boolean containsWorker(String workerId) {
        return indexesByWorkerId.containsKey(workerId);
    }

    /**
     * Returns {@code firstId} and {@code replicaCount - 1} of its neighbors, or all workers if there are fewer.
     * Consecutive values of {@code rotation} select different neighbors.
     */
    public List<String> selectWorkers(String firstId, long rotation, int replicaCount) {
        List<String> copySet = listCopySet(firstId, replicaCount);
        List<String> selectedIds = new ArrayList<>(List.of(firstId));
        for (int index = 0; index < Math.min(replicaCount, copySet.size()) - 1; index++) {
            selectedIds.add(copySet.get(1 + Math.floorMod(rotation + index, copySet.size() - 1)));
        }
        return List.copyOf(selectedIds);
    }

    /**
     * Returns the first worker of {@code file} and others that span racks. They are its neighbors if those can hold the file, and
     * otherwise any worker of another rack replaces the last. The files of a bucket get the same ones.
     */
    public Optional<List<String>> selectWorkersAcrossRacks(AssignedFile file, Predicate<String> canHold) {
        List<String> assignedIds = file.workerIds();
        String firstId = assignedIds.getFirst();
        if (!hasSeveralRacks || !containsWorker(firstId)) {
            return Optional.empty();
        }
        long rotation = file.bucket() == FileDistribution.NO_BUCKET ? file.fileId() >>> 2 : file.bucket();
        return IntStream.range(0, NEIGHBOR_COUNT)
                .mapToObj(offset -> selectWorkers(firstId, rotation + offset, assignedIds.size()))
                .filter(ids ->
                        ids.size() == assignedIds.size() && ids.stream().skip(1).allMatch(canHold))
                .findFirst()
                .or(() -> IntStream.range(0, workerIds.size())
                        .mapToObj(offset -> workerIds.get(Math.floorMod(rotation + offset, workerIds.size())))
                        .filter(id -> !shareRack(id, firstId) && canHold.test(id))
                        .findFirst()
                        .map(id -> replaceLastWorker(assignedIds, id)));
    }

    public static List<String> replaceLastWorker(List<String> workerIds, String workerId) {
        return Stream.concat(workerIds.stream().limit(workerIds.size() - 1L), Stream.of(workerId))
                .toList();
    }

    /**
     * Returns the workers that hold a file in place of its assigned workers among {@code lostIds}. It prefers another rack
     * than that of a remaining copy, then {@code holderIds}, and uses rendezvous hashing so that coordinators agree, as do the files of a bucket.
     */
    public List<String> selectSubstitutes(
            AssignedFile entry,
            int replicaCount,
            Set<String> lostIds,
            List<String> holderIds,
            Predicate<String> canHold) {
        List<String> assignedIds = entry.workerIds();
        Optional<String> source = Stream.concat(
                        assignedIds.stream().filter(id -> !lostIds.contains(id)), holderIds.stream())
                .filter(this::containsWorker)
                .findFirst();
        if (source.isEmpty()) {
            return List.of();
        }
        long remainingCount =
                assignedIds.stream().filter(id -> !lostIds.contains(id)).count();
        Comparator<String> order = Comparator.comparing(
                        (String id) -> !id.equals(source.get()) && shareRack(id, source.get()))
                .thenComparing(id -> !holderIds.contains(id))
                .thenComparingLong(id -> Hashing.combine(
                        entry.bucket() == FileDistribution.NO_BUCKET ? entry.fileId() : entry.bucket(), id.hashCode()));
        List<String> preferredIds = Stream.concat(holderIds.stream(), listCopySet(source.get(), replicaCount).stream())
                .toList();
        // The rest of the ring is visited only if too few of the preferred workers can hold the file.
        return Stream.of(preferredIds, workerIds)
                .flatMap(ids -> ids.stream()
                        .filter(id -> containsWorker(id) && !assignedIds.contains(id) && canHold.test(id))
                        .sorted(order))
                .distinct()
                .limit(Math.max(0, replicaCount - remainingCount))
                .toList();
    }

    /** Returns whether {@code assignedIds} are several workers of one rack, although the ring has another rack. */
    public boolean isConfinedToOneRack(List<String> assignedIds) {
        return assignedIds.size() > 1
                && assignedIds.stream().allMatch(id -> containsWorker(id) && shareRack(id, assignedIds.getFirst()));
    }

    /** Returns whether the racks rule out some combinations of workers for a file. */
    public boolean hasSeveralRacks() {
        return hasSeveralRacks;
    }

    /**
     * Returns {@code firstId} and the workers that may have the other copies of its files. Its own rack has only those that
     * the other racks lack for {@code replicaCount}.
     */
    List<String> listCopySet(String firstId, int replicaCount) {
        return copySets.computeIfAbsent(Map.entry(firstId, replicaCount), _ -> computeCopySet(firstId, replicaCount));
    }

    private List<String> computeCopySet(String firstId, int replicaCount) {
        int firstIndex = requireNonNull(indexesByWorkerId.get(firstId));
        int maxSize = Math.max(NEIGHBOR_COUNT + 1, replicaCount);
        List<String> copySet = new ArrayList<>(List.of(firstId));
        List<String> sameRackIds = new ArrayList<>();
        for (int step = 1; step < workerIds.size() && copySet.size() < maxSize; step++) {
            int offset = step % 2 == 1 ? (step + 1) / 2 : -step / 2;
            String workerId = workerIds.get(Math.floorMod(firstIndex + offset, workerIds.size()));
            (shareRack(firstId, workerId) ? sameRackIds : copySet).add(workerId);
        }
        copySet.addAll(sameRackIds.subList(0, Math.clamp((long) replicaCount - copySet.size(), 0, sameRackIds.size())));
        return copySet;
    }

    private boolean shareRack(String workerId, String otherId) {
        String rack = requireNonNull(racksByWorkerId.get(workerId));
        return hasSeveralRacks && !rack.isEmpty() && rack.equals(racksByWorkerId.get(otherId));
    }

    /** Spaces the workers of each rack evenly around the ring, in the order of their ids. */
    private static List<String> interleaveRacks(Map<String, String> racksByWorkerId) {
        Map<String, List<String>> workerIdsByRack = new TreeMap<>();
        new TreeMap<>(racksByWorkerId)
                .forEach((id, rack) -> workerIdsByRack
                        .computeIfAbsent(rack, _ -> new ArrayList<>())
                        .add(id));
        List<Map.Entry<String, Double>> positions = new ArrayList<>();
        for (List<String> rackIds : workerIdsByRack.values()) {
            for (int index = 0; index < rackIds.size(); index++) {
                positions.add(Map.entry(rackIds.get(index), (index + 0.5) / rackIds.size()));
            }
        }
        return positions.stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }
}
