package dev.zaffre.storage.manifest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reassigns files with few moves. It is given the files in table order and balances the assignments so far, so that any
 * range of a clustered table stays spread. Each replica index is balanced apart, because scans prefer the first.
 */
public final class Rebalancer {
    private record Assignment(int replicaIndex, String workerId) {}

    private final Map<Assignment, Integer> fileCounts = new HashMap<>();
    private final Map<String, Integer> copyCounts = new HashMap<>();

    /** Returns the workers of the next file, with {@code workerId} instead of the first that has more files so far. */
    public List<String> includeWorker(List<String> assignedIds, String workerId) {
        List<String> nextIds = new ArrayList<>(assignedIds);
        for (int index = 0; index < nextIds.size() && !nextIds.contains(workerId); index++) {
            if (getFileCount(index, workerId) < getFileCount(index, nextIds.get(index))) {
                nextIds.set(index, workerId);
            }
        }
        return recordFile(nextIds);
    }

    /**
     * Returns the workers of the next file, with each that is not in {@code eligibleIds} replaced by the eligible one that
     * has the fewest files so far. There must be at least as many eligible workers as replicas.
     */
    public List<String> replaceWorkers(List<String> assignedIds, List<String> eligibleIds) {
        if (eligibleIds.containsAll(assignedIds)) {
            return recordFile(assignedIds);
        }
        List<String> nextIds = new ArrayList<>(eligibleIds.stream()
                .sorted(Comparator.comparing((String id) -> !assignedIds.contains(id))
                        .thenComparingInt(id -> copyCounts.getOrDefault(id, 0)))
                .limit(assignedIds.size())
                .toList());
        for (int index = 0; index < nextIds.size(); index++) {
            int replicaIndex = index;
            nextIds.subList(index, nextIds.size()).sort(Comparator.comparingInt(id -> getFileCount(replicaIndex, id)));
        }
        return recordFile(nextIds);
    }

    /** Counts the next file for {@code assignedIds}, and returns them. */
    public List<String> recordFile(List<String> assignedIds) {
        for (int index = 0; index < assignedIds.size(); index++) {
            fileCounts.merge(new Assignment(index, assignedIds.get(index)), 1, Integer::sum);
            copyCounts.merge(assignedIds.get(index), 1, Integer::sum);
        }
        return assignedIds;
    }

    private int getFileCount(int replicaIndex, String workerId) {
        return fileCounts.getOrDefault(new Assignment(replicaIndex, workerId), 0);
    }
}
