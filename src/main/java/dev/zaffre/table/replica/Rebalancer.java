package dev.zaffre.table.replica;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reassigns files with few moves. It is given the files in table order and balances the assignments so far, so that any
 * range of a clustered table stays spread. Each replica index is balanced apart, because scans prefer the first. The other
 * copies follow the first, to stay within its {@link CopySets copy set}.
 */
public final class Rebalancer {
    /** By worker id, the files for each replica index. */
    private final Map<String, IntList> fileCounts = new HashMap<>();

    private final CopySets ring;

    /** {@code ring} has the workers that may be given files. */
    public Rebalancer(CopySets ring) {
        this.ring = ring;
    }

    /**
     * Returns the workers of the next file, with {@code workerId} instead of the first that has more files so far. A file
     * with a worker outside the ring keeps its workers.
     */
    public List<String> includeWorker(List<String> assignedIds, String workerId) {
        if (!Iterables.all(assignedIds, ring::containsWorker)) {
            return recordFile(assignedIds);
        }
        List<String> nextIds = new ArrayList<>(assignedIds);
        for (int index = 0; index < nextIds.size(); index++) {
            int replicaIndex = index;
            List<String> copySet = ring.listCopySet(nextIds.getFirst(), nextIds.size());
            String currentId = nextIds.get(index);
            if (!copySet.contains(currentId)) {
                nextIds.set(
                        index,
                        Stream.concat(Stream.of(workerId), copySet.stream())
                                .filter(id -> copySet.contains(id) && !nextIds.contains(id))
                                .min(Comparator.comparingInt(id -> getFileCount(replicaIndex, id)))
                                .orElseThrow());
            } else if ((index == 0 || copySet.contains(workerId))
                    && !nextIds.contains(workerId)
                    && getFileCount(index, workerId) < getFileCount(index, currentId)) {
                nextIds.set(index, workerId);
            }
        }
        return recordFile(nextIds);
    }

    /**
     * Returns the workers of the next file, with each that is outside the ring replaced by one that has the fewest files
     * so far. The ring must have at least as many workers as the file has replicas.
     */
    public List<String> replaceWorkers(List<String> assignedIds) {
        if (assignedIds.stream().allMatch(ring::containsWorker)) {
            return recordFile(assignedIds);
        }
        List<String> workerIds = ring.getWorkerIds();
        String firstId = ring.containsWorker(assignedIds.getFirst())
                ? assignedIds.getFirst()
                : Collections.min(workerIds, Comparator.comparingInt(id -> getFileCount(0, id)));
        List<String> copySet = ring.listCopySet(firstId, assignedIds.size());
        // If the ring is one copy set, any holder can be first, which saves a copy.
        int fixedCount = copySet.size() == workerIds.size() && !ring.hasSeveralRacks() ? 0 : 1;
        List<String> nextIds = new ArrayList<>(copySet);
        nextIds.subList(fixedCount, nextIds.size())
                .sort(Comparator.comparing((String id) -> !assignedIds.contains(id))
                        .thenComparingInt(id -> fileCounts
                                .getOrDefault(id, IntList.of())
                                .intStream()
                                .sum()));
        nextIds.subList(assignedIds.size(), nextIds.size()).clear();
        for (int index = fixedCount; index < nextIds.size(); index++) {
            int replicaIndex = index;
            nextIds.subList(index, nextIds.size()).sort(Comparator.comparingInt(id -> getFileCount(replicaIndex, id)));
        }
        return recordFile(nextIds);
    }

    /** Counts the next file for {@code assignedIds}, and returns them. */
    public List<String> recordFile(List<String> assignedIds) {
        for (int index = 0; index < assignedIds.size(); index++) {
            IntList counts = fileCounts.computeIfAbsent(assignedIds.get(index), _ -> new IntArrayList());
            counts.size(Math.max(counts.size(), index + 1));
            counts.set(index, counts.getInt(index) + 1);
        }
        return assignedIds;
    }

    private int getFileCount(int replicaIndex, String workerId) {
        IntList counts = fileCounts.getOrDefault(workerId, IntList.of());
        return replicaIndex < counts.size() ? counts.getInt(replicaIndex) : 0;
    }
}
