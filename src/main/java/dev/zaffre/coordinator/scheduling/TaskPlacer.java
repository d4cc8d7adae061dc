package dev.zaffre.coordinator.scheduling;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.plan.Fragment;
import dev.zaffre.storage.Split;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the workers of a fragment, and how many tasks each of them runs. */
public final class TaskPlacer {
    /** A task is added only if the worker has this much query memory for it. */
    private static final long MEMORY_PER_TASK = 32 << 20;

    /** Where the copies of data files are. */
    public interface FileLocations {
        /** Returns the ids of the workers that report a copy that matches the manifest. */
        List<String> listHolders(long fileId);

        String getFileName(long fileId);
    }

    record Slot(WorkerSession worker, int taskCount, List<Split> splits) {}

    private final Membership membership;
    private final int maxPartitionCount;
    private final int rowsPerTask;

    public TaskPlacer(Membership membership, Configuration configuration) {
        this.membership = membership;
        maxPartitionCount = configuration.get(SchedulingSettings.MAX_PARTITIONS);
        rowsPerTask = configuration.get(SchedulingSettings.ROWS_PER_TASK);
    }

    /** A split goes to the same holder in every query, so that each is cached once; neighbours go to different ones. */
    List<Slot> placeSplits(List<Split> splits, FileLocations locations) {
        if (splits.isEmpty()) {
            return List.of(placeAnywhere());
        }
        Map<Long, List<WorkerSession>> holdersByFile = new HashMap<>();
        Map<WorkerSession, List<Split>> splitsByWorker = new LinkedHashMap<>();
        for (Split split : splits) {
            List<WorkerSession> holders =
                    holdersByFile.computeIfAbsent(split.fileId(), fileId -> listHolders(fileId, locations));
            double rank = (Hashing.mix(split.id() + 1L) >>> 11) * 0x1p-53;
            splitsByWorker
                    .computeIfAbsent(chooseWorker(holders, split.indexInFile(), rank), _ -> new ArrayList<>())
                    .add(split);
        }
        List<Slot> slots = new ArrayList<>();
        splitsByWorker.forEach((worker, ownSplits) -> {
            long rowCount = ownSplits.stream().mapToLong(Split::rowCount).sum();
            int taskCount = Math.min(ownSplits.size(), getMaxTaskCount(worker));
            slots.add(new Slot(worker, Math.clamp(Math.ceilDiv(rowCount, rowsPerTask), 1, taskCount), ownSplits));
        });
        return slots;
    }

    /** Every reducer gets the same number of partitions, so that a key has one owner across queries. */
    List<Slot> placePartitions(Fragment fragment) {
        List<WorkerSession> workers = listWorkers();
        int reducerCount = Math.min(workers.size(), maxPartitionCount);
        List<WorkerSession> reducers = new ArrayList<>();
        for (int index = 0; index < reducerCount; index++) {
            reducers.add(workers.get((int) ((long) index * workers.size() / reducerCount)));
        }
        int maxTaskCount = reducers.stream()
                .mapToInt(TaskPlacer::getMaxTaskCount)
                .reduce(maxPartitionCount / reducerCount, Math::min);
        int taskCount = Math.clamp(fragment.estimatedInputRowCount() / rowsPerTask / reducerCount, 1, maxTaskCount);
        return reducers.stream()
                .map(worker -> new Slot(worker, taskCount, List.of()))
                .toList();
    }

    Slot placeSingle(Fragment fragment) {
        String workerId = fragment.preferredNodeId();
        if (workerId == null) {
            return placeAnywhere();
        }
        WorkerSession worker = membership.findWorker(workerId);
        if (worker == null || !membership.listPreferredWorkers().contains(worker)) {
            throw new RequiredWorkerLostException(workerId);
        }
        return new Slot(worker, 1, List.of());
    }

    private Slot placeAnywhere() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return new Slot(
                chooseWorker(listWorkers(), random.nextInt(Integer.MAX_VALUE - 1), random.nextDouble()), 1, List.of());
    }

    /** Returns the candidate at {@code index}, or the next one if work of this {@code rank} is beyond its present share. */
    private static WorkerSession chooseWorker(List<WorkerSession> candidates, int index, double rank) {
        WorkerSession preferred = candidates.get(index % candidates.size());
        WorkerSession alternative = candidates.get((index + 1) % candidates.size());
        return rank < preferred.getShareBeside(alternative) ? preferred : alternative;
    }

    private List<WorkerSession> listWorkers() {
        List<WorkerSession> workers = membership.listPreferredWorkers();
        if (workers.isEmpty()) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, "No worker has joined the coordinator");
        }
        return workers;
    }

    private List<WorkerSession> listHolders(long fileId, FileLocations locations) {
        List<WorkerSession> holders = new ArrayList<>();
        for (String workerId : locations.listHolders(fileId)) {
            WorkerSession worker = membership.findWorker(workerId);
            if (worker != null) {
                holders.add(worker);
            }
        }
        if (holders.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, "No live worker has a copy of " + locations.getFileName(fileId));
        }
        return Membership.preferHealthy(holders);
    }

    private static int getMaxTaskCount(WorkerSession worker) {
        return Math.clamp(worker.getMemoryLimit() / MEMORY_PER_TASK, 1, worker.getParallelism());
    }
}
