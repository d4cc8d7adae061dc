package dev.zaffre.storage.replica;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages.FileCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which workers should hold each file of the current tables: those that the manifest assigns, and a substitute for each
 * of them that is lost. Substitutes are chosen by rendezvous hashing, so coordinators agree without a message.
 */
public final class ReplicaPlan {
    private final Holdings holdings;
    private final Map<Long, List<String>> assignedWorkersByFileId = new HashMap<>();
    private final Map<String, List<Long>> fileIdsByWorkerId = new HashMap<>();

    /** If several of {@code manifests} list a file, the first one places it. */
    public ReplicaPlan(
            Collection<Manifest> manifests, Set<String> drainedWorkerIds, Holdings holdings, Duration restoreDelay) {
        this.holdings = holdings;
        List<String> workerIds = holdings.listWorkers().stream()
                .map(Worker::id)
                .filter(id -> !drainedWorkerIds.contains(id))
                .toList();
        for (Manifest manifest : manifests) {
            for (Manifest.Entry entry : manifest.entries()) {
                long fileId = entry.file().id();
                long remainingCount = entry.workerIds().stream()
                        .filter(workerId -> !holdings.isLost(workerId, restoreDelay))
                        .count();
                if (assignedWorkersByFileId.putIfAbsent(fileId, entry.workerIds()) != null) {
                    continue;
                }
                addTargets(fileId, entry.workerIds());
                if (remainingCount < manifest.replicaCount()) {
                    addTargets(fileId, selectSubstitutes(entry, workerIds, manifest.replicaCount() - remainingCount));
                }
            }
        }
    }

    /** Returns the files that the worker should hold and does not. */
    public List<FileCopy> listMissingFiles(String workerId) {
        return fileIdsByWorkerId.getOrDefault(workerId, List.of()).stream()
                .filter(fileId -> !holdings.getHolders(fileId).contains(workerId))
                .map(fileId -> new FileCopy(fileId, holdings.listSources(fileId)))
                .toList();
    }

    /** Returns whether the file is in use, and every worker that it is assigned to holds it, so this one need not. */
    public boolean isSurplus(String workerId, long fileId) {
        List<String> assignedWorkerIds = assignedWorkersByFileId.get(fileId);
        return assignedWorkerIds != null
                && !assignedWorkerIds.contains(workerId)
                && holdings.getHolders(fileId).containsAll(assignedWorkerIds)
                && !fileIdsByWorkerId.getOrDefault(workerId, List.of()).contains(fileId);
    }

    private void addTargets(long fileId, List<String> workerIds) {
        workerIds.forEach(workerId -> fileIdsByWorkerId
                .computeIfAbsent(workerId, _ -> new ArrayList<>())
                .add(fileId));
    }

    /** Prefers workers that already hold the file. */
    private List<String> selectSubstitutes(Manifest.Entry entry, List<String> workerIds, long count) {
        long fileId = entry.file().id();
        List<String> holders = holdings.getHolders(fileId);
        return workerIds.stream()
                .filter(workerId -> !entry.workerIds().contains(workerId))
                .sorted(Comparator.comparing((String workerId) -> !holders.contains(workerId))
                        .thenComparingLong(workerId -> Hashing.combine(fileId, workerId.hashCode())))
                .limit(count)
                .toList();
    }
}
