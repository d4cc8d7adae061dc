package dev.zaffre.coordinator.scheduling;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.LayoutSpec.Limits;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.CoordinatorStorage;
import dev.zaffre.storage.Split;
import dev.zaffre.storage.TableSnapshot;
import dev.zaffre.storage.manifest.ManifestIndex;
import dev.zaffre.transport.TransportSettings;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Decides which workers scan for an attempt, and with how many tasks. The rest of its layout follows from that. */
public final class AttemptPlanner {
    /** The coordinator lists the splits of any table if only this share of the workers is expected to have one. */
    private static final double SELECTIVE_SHARE = 0.25;

    private final CoordinatorStorage storage;
    private final Limits limits;
    private final int maxListedSplitCount;
    private final BurstSeeds burstSeeds;

    public AttemptPlanner(CoordinatorStorage storage, Configuration configuration) {
        this.storage = storage;
        burstSeeds =
                new BurstSeeds(configuration.get(TransportSettings.BATCH_DELAY).multipliedBy(2));
        maxListedSplitCount = configuration.get(SchedulingSettings.MAX_LISTED_SPLITS);
        limits = new Limits(
                configuration.get(SchedulingSettings.FAN_IN),
                configuration.get(SchedulingSettings.MAX_PARTITIONS),
                configuration.get(SchedulingSettings.ROWS_PER_TASK));
    }

    /** In a tree, the {@code small} attempts of a burst share their relays, so that their messages can share packets. */
    public AttemptPlacement placeAttempt(
            LayoutRequest request, ClusterView view, Set<String> avoidedWorkerIds, boolean small) {
        LayoutSpec spec = createSpec(request, view, avoidedWorkerIds);
        boolean batched = small && view.getMembers().size() > limits.fanIn();
        LayoutSpec dispatchSpec = batched ? spec.withSeed(burstSeeds.getSeed()) : spec;
        // The rows of several shuffles would overload one column.
        boolean hasShuffle =
                spec.fragments().stream().anyMatch(fragment -> fragment.placement() == Placement.PARTITIONED);
        TaskLayout layout = new TaskLayout(hasShuffle ? spec : dispatchSpec);
        return new AttemptPlacement(view, layout, dispatchSpec, batched);
    }

    private LayoutSpec createSpec(LayoutRequest request, ClusterView view, Set<String> avoidedWorkerIds) {
        WorkerStates workers = view.captureStates(request.plan().requiresWorkers(), avoidedWorkerIds);
        Map<Integer, ScanSpec> scans = new HashMap<>();
        Map<Integer, Integer> requiredWorkers = new HashMap<>();
        for (Fragment fragment : request.plan().fragments()) {
            String workerId = fragment.requiredWorkerId();
            if (fragment.getSource() instanceof PlanNode.Scan scan) {
                List<Split> splits = request.splitsByFragment().get(fragment.id());
                scans.put(fragment.id(), placeScan(scan, splits, request.tables(), view, workers));
            } else if (workerId != null) {
                int index = view.findIndex(workerId);
                if (index == WorkerStates.NO_WORKER || !workers.isHealthy(index)) {
                    throw new RequiredWorkerLostException(workerId);
                }
                requiredWorkers.put(fragment.id(), index);
            }
        }
        long seed = ThreadLocalRandom.current().nextLong();
        return new LayoutSpec(request.plan().fragments(), scans, requiredWorkers, workers, limits, seed);
    }

    private ScanSpec placeScan(
            PlanNode.Scan scan,
            @Nullable List<Split> splits,
            TableSnapshot tables,
            ClusterView view,
            WorkerStates workers) {
        List<Split> allSplits = tables.listAllSplits(scan);
        ManifestIndex table = tables.getManifestIndex(scan);
        TablePlacement placement = view.getPlacement(table, storage::getHolders);
        BitSet scanners =
                splits == null && allSplits.size() > maxListedSplitCount ? placement.findScanners(workers) : null;
        if (scanners != null) {
            long rowCount = tables.countCandidateRows(scan);

            double splitCount = (double) rowCount / table.getManifest().schema().rowCount() * allSplits.size();
            if (splitCount > SELECTIVE_SHARE * view.getMembers().size()) {
                return placeAllSplits(allSplits.size(), rowCount, scanners, workers);
            }
        }
        return placeSplits(splits == null ? tables.listSplits(scan) : splits, tables, placement, workers);
    }

    private ScanSpec placeAllSplits(int splitCount, long rowCount, BitSet scanners, WorkerStates workers) {
        byte[] taskCounts = new byte[workers.shares().length];
        long rowsPerWorker = rowCount / scanners.cardinality();
        scanners.stream().forEach(index -> taskCounts[index] = countTasks(rowsPerWorker, workers.taskLimits()[index]));
        return new ScanSpec(taskCounts, null, SplitSet.ofRange(0, splitCount));
    }

    private ScanSpec placeSplits(
            List<Split> splits, TableSnapshot tables, TablePlacement placement, WorkerStates workers) {
        byte[] taskCounts = new byte[workers.shares().length];
        int[] splitCounts = new int[taskCounts.length];
        long[] rowCounts = new long[taskCounts.length];
        BitSet ids = new BitSet();
        for (Split split : splits) {
            int index = workers.chooseHolder(placement.listHolders(split), split);
            if (index == WorkerStates.NO_WORKER) {
                throw new ZaffreException(
                        ErrorCode.DATA_UNAVAILABLE,
                        "No live worker has a copy of " + tables.getFileName(split.fileId()));
            }
            ids.set(split.id());
            rowCounts[index] += split.rowCount();
            taskCounts[index] =
                    countTasks(rowCounts[index], Math.min(++splitCounts[index], workers.taskLimits()[index]));
        }
        return new ScanSpec(taskCounts, ids.toByteArray(), SplitSet.of(ids.stream()));
    }

    private byte countTasks(long rowCount, int maxTaskCount) {
        return (byte) Math.clamp(Math.ceilDiv(rowCount, limits.rowsPerTask()), 1, maxTaskCount);
    }
}
