package dev.zaffre.coordinator.scheduling;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.LayoutSpec.Limits;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.replica.PartPlacement;
import dev.zaffre.transport.TransportSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides which workers scan for an attempt, and with how many tasks. The rest of its layout follows from that. */
public final class AttemptPlanner {

    /** A row that a comparison on packed values rejects costs this share of one that is decoded and processed. */
    private static final double REJECTED_ROW_COST = 0.05;

    private static final int MAX_TASK_SIZE_FACTOR = 8;

    private final Function<PartIndex, PartPlacement> getPlacement;
    private final LongSupplier seeds;
    private final Limits limits;
    private final int maxListedSplitCount;
    private final BurstSeeds burstSeeds;
    private final BucketRotation bucketRotation = new BucketRotation();

    /** {@code seeds} gives random numbers, and is thread-safe. */
    public AttemptPlanner(
            Function<PartIndex, PartPlacement> getPlacement,
            Configuration configuration,
            EventClock clock,
            LongSupplier seeds) {
        this.getPlacement = getPlacement;
        this.seeds = seeds;
        burstSeeds =
                new BurstSeeds(configuration.get(TransportSettings.BATCH_DELAY).multipliedBy(2), clock, seeds);
        maxListedSplitCount = configuration.get(SchedulingSettings.MAX_LISTED_SPLITS);
        limits = new Limits(
                configuration.get(SchedulingSettings.FAN_IN),
                configuration.get(SchedulingSettings.MAX_PARTITIONS),
                configuration.get(SchedulingSettings.ROWS_PER_TASK),
                configuration.get(SchedulingSettings.MAX_STREAMS));
    }

    /**
     * In a tree, the {@code small} attempts of a burst share their relays, so that their messages can share packets. With {@code
     * concurrentCount} attempts to occupy the threads, each gets fewer and larger scan tasks, because a task has a fixed cost.
     */
    public AttemptPlacement placeAttempt(
            LayoutRequest request,
            ClusterView view,
            Set<String> faultyWorkerIds,
            Set<String> avoidedWorkerIds,
            boolean small,
            int concurrentCount) {
        WorkerStates workers = view.captureStates(request.plan().requiresWorkers(), faultyWorkerIds, avoidedWorkerIds);
        Map<Integer, ScanPlacement> scans = placeScans(request, view, workers);
        LayoutSpec spec =
                createSpec(request, scans, view, workers, Math.clamp(concurrentCount, 1, MAX_TASK_SIZE_FACTOR));
        boolean batched = small && view.getMembers().size() > limits.fanIn();
        LayoutSpec dispatchSpec = batched ? spec.withSeed(burstSeeds.getSeed()) : spec;
        // The rows of several shuffles would overload one column.
        boolean hasShuffle =
                spec.fragments().stream().anyMatch(fragment -> fragment.placement() == Placement.PARTITIONED);
        TaskLayout layout = new TaskLayout(hasShuffle ? spec : dispatchSpec);
        // An attempt on few workers has few packets to share, so it waits for no others.
        return layout.findWorkers().cardinality() <= limits.fanIn()
                ? new AttemptPlacement(view, layout, dispatchSpec.withoutRelays(), false, scans)
                : new AttemptPlacement(view, layout, dispatchSpec, batched, scans);
    }

    private Map<Integer, ScanPlacement> placeScans(LayoutRequest request, ClusterView view, WorkerStates workers) {
        Map<Integer, ScanPlacement> scans = new HashMap<>();
        // The scans of one table read a bucket on the same worker, so that their join is local.
        Map<String, Map<Integer, Integer>> holdersByTable = new HashMap<>();
        for (Fragment fragment : request.plan().fragments()) {
            if (fragment.getSource() instanceof PlanNode.Scan scan) {
                List<Split> splits = request.splitsByFragment().get(fragment.id());
                SplitSelection selection = splits == null
                        ? request.tables().listSplits(scan)
                        : request.tables().selectSplits(scan, splits);
                List<List<String>> workerIdsByBucket = request.tables()
                        .getManifestIndex(scan)
                        .getManifest()
                        .properties()
                        .listBucketWorkers();
                scans.put(
                        fragment.id(),
                        new ScanPlacement(
                                selection,
                                getPlacement,
                                view.getNumbering(),
                                request.keepsFilesWhole(),
                                holdersByTable.computeIfAbsent(
                                        scan.tableName() + '@' + scan.tableVersion(),
                                        _ -> bucketRotation.chooseHolders(
                                                scan.tableName(), workerIdsByBucket, view.getNumbering(), workers))));
            }
        }
        return scans;
    }

    private LayoutSpec createSpec(
            LayoutRequest request,
            Map<Integer, ScanPlacement> placements,
            ClusterView view,
            WorkerStates workers,
            int taskSizeFactor) {
        Map<Integer, ScanSpec> scans = new HashMap<>();
        Map<Integer, Integer> requiredWorkers = new HashMap<>();
        for (Fragment fragment : request.plan().fragments()) {
            String workerId = fragment.requiredWorkerId();
            if (fragment.getSource() instanceof PlanNode.Scan scan) {
                long rowsPerTask = (long) ((double) limits.rowsPerTask()
                        * taskSizeFactor
                        / estimateRowCost(fragment, scan, request.tables()));
                scans.put(
                        fragment.id(),
                        requireNonNull(placements.get(fragment.id()))
                                .createSpec(
                                        workers,
                                        rowsPerTask,
                                        maxListedSplitCount,
                                        createBucketReaders(fragment, scan, request.tables())));
            } else if (workerId != null) {
                int index = view.findIndex(workerId);
                // A write also uses a worker that queries avoid, such as one that is warming up or has the only copy.
                if (index == WorkerStates.NO_WORKER
                        || (request.plan().readsAssignedFiles()
                                ? view.getMembers().get(index).isLost()
                                : !workers.isHealthy(index))) {
                    throw new RequiredWorkerLostException(workerId);
                }
                requiredWorkers.put(fragment.id(), index);
            }
        }
        long seed = seeds.getAsLong();
        Limits supportedLimits = view.supportsVersion(ClusterVersions.THIRD) ? limits : limits.toVersion11();
        return new LayoutSpec(request.plan().fragments(), scans, requiredWorkers, workers, supportedLimits, seed);
    }

    /** Returns the average cost of a scanned row, where that of a row which passes the filter is 1. */
    public static double estimateRowCost(Fragment fragment, PlanNode.Scan scan, TableSnapshot tables) {
        List<Expression> conjuncts = Expressions.splitConjuncts(scan.filter());
        if (conjuncts.isEmpty() || !conjuncts.stream().allMatch(Expressions::comparesColumnWithLiteral)) {
            return 1;
        }
        double selectivity = (double) fragment.estimatedInputRowCount() / Math.max(1, tables.countCandidateRows(scan));
        return Math.min(1, REJECTED_ROW_COST + selectivity);
    }

    /** Returns nothing unless {@code fragment} scans the buckets by which its output may be routed. */
    private @Nullable BucketReaders createBucketReaders(Fragment fragment, PlanNode.Scan scan, TableSnapshot tables) {
        Output.Buckets buckets = fragment.output() instanceof Output.Hash hash && hash.buckets() != null
                ? hash.buckets().findScannedBuckets(fragment.id())
                : null;
        return buckets != null
                ? BucketReaders.create(
                        tables.getManifestIndex(scan).getManifest(),
                        buckets,
                        limits,
                        fragment.root() instanceof PlanNode.Aggregate aggregate ? aggregate.expectedGroupCount() : 0)
                : null;
    }
}
