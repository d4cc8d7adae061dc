package dev.zaffre.table.placement;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.FileCopy;
import dev.zaffre.table.catalog.StorageMessages.Instructions;
import dev.zaffre.table.catalog.StorageMessages.Report;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.replica.ReplicaIndex;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.transaction.RackPolicy;
import dev.zaffre.table.transaction.Retention;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers each report of a worker with the files that it should copy, and those that it may delete. Thread-safe. */
public final class WorkerReports implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerReports.class);
    private static final long PLAN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A plan lives at least this many times as long as it took to build. */
    private static final int PLAN_LIFETIME_FACTOR = 20;

    private static final int THREAD_COUNT = 2;

    private record CachedPlan(ReplicaPlan plan, Set<String> drainedIds, long expiryNanos) {}

    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("reports-", 0).daemon().factory());
    /** The reports of one connection apply in order. */
    private final Map<Connection, Executor> queuesByConnection =
            new MapMaker().weakKeys().makeMap();

    private final CoordinatorCatalog catalog;
    private final TablePins pins;
    private final ReplicaLocations replicaLocations;
    private final Duration restoreDelay;
    private final Set<String> refusedWorkerIds = ConcurrentHashMap.newKeySet();

    /** The workers that had no space for one of their files at their last reports. */
    private final Set<String> fullWorkerIds = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private @Nullable CachedPlan cachedPlan;

    public WorkerReports(
            CoordinatorCatalog catalog, TablePins pins, ReplicaLocations replicaLocations, Duration restoreDelay) {
        this.catalog = catalog;
        this.pins = pins;
        this.replicaLocations = replicaLocations;
        this.restoreDelay = restoreDelay;
    }

    public void registerHandler(Transport transport) {
        transport.registerSyncHandler(StorageMessages.OPEN_REPORTS, (_, request) -> request);
        transport.registerHandler(
                StorageMessages.REPORT,
                (connection, report, _) -> CompletableFuture.supplyAsync(
                        () -> {
                            requireSameCluster(connection, report);
                            requireUniqueId(connection, report);
                            return Response.of(answerReport(replicaLocations.addReport(connection, report)));
                        },
                        queuesByConnection.computeIfAbsent(
                                connection, _ -> MoreExecutors.newSequentialExecutor(executor))));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** A worker that was accepted before either node had a catalog is disconnected, and refused when it joins again. */
    private void requireSameCluster(Connection connection, Report report) {
        String workerId = connection.getPeer().nodeId();
        try {
            CatalogFile.requireSameCluster(
                    "the coordinator", catalog.getNode().findClusterId(), workerId, report.clusterId());
        } catch (ZaffreException e) {
            if (refusedWorkerIds.add(workerId)) {
                LOGGER.error("Refusing a worker: {}", e.getMessage());
            }
            if (replicaLocations.findWorker(workerId) != null) {
                connection.close(e.getMessage());
            }
            throw e;
        }
    }

    /** A second process must not displace the replicaLocations of a responsive worker. */
    private void requireUniqueId(Connection connection, Report report) {
        ReplicaLocations.Worker previous =
                replicaLocations.findWorker(connection.getPeer().nodeId());
        if (previous != null
                && !previous.report().address().equals(report.address())
                && previous.connection().isOpen()
                && !replicaLocations.listUnresponsiveWorkerIds().contains(previous.id())) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The worker at " + previous.report().address() + " already has the id " + previous.id());
        }
    }

    private Instructions answerReport(ReplicaLocations.Worker worker) {
        String workerId = worker.id();

        Retention retention = catalog.findRetention();
        boolean hasTables = catalog.hasTables();
        CatalogState state = pins.getCurrent().getState();
        ReplicaPlan plan = getPlan(state.drainedWorkerIds());
        return new Instructions(
                hasTables && catalog.isWorkerRecorded(workerId, state),
                state.drainedWorkerIds().contains(workerId) ? pins.countPinsThatMayUse(workerId) : 1,
                listMissingFiles(worker, plan),
                catalog.getNode().listVoterIds().contains(workerId)
                        ? replicaLocations.getBlobs().listMissingIds(workerId)
                        : Set.of(),
                retention == null ? null : findGarbage(worker, retention, plan));
    }

    private List<FileCopy> listMissingFiles(ReplicaLocations.Worker worker, ReplicaPlan plan) {
        List<ReplicaIndex.PlacedFile> assigned = replicaLocations.getReplicas().listMissingFiles(worker.id());
        if (assigned.stream().allMatch(placed -> worker.canHold(placed.file(), placed.holderIds()))) {
            fullWorkerIds.remove(worker.id());
        } else {
            fullWorkerIds.add(worker.id());
        }
        // The cached plan may include a version that has just lost its last pin.
        Stream<Long> substitutedIds = plan.listMissingFileIds(worker.id()).stream()
                .filter(id -> replicaLocations.getReplicas().isReferenced(id)
                        && !replicaLocations.getHolders(id).contains(worker.id()));
        return Stream.concat(assigned.stream().map(placed -> placed.file().fileId()), substitutedIds)
                .distinct()
                .map(id -> new FileCopy(id, replicaLocations.listSources(id)))
                .toList();
    }

    private StorageMessages.Garbage findGarbage(ReplicaLocations.Worker worker, Retention retention, ReplicaPlan plan) {
        ReplicaIndex.UnneededFiles unneeded = replicaLocations
                .getReplicas()
                .findUnneededFiles(worker.id(), worker.report().damagedFileIds());
        RackPolicy racks =
                new RackPolicy(replicaLocations, pins.getCurrent().getState().drainedWorkerIds());
        Set<Long> surplusIds = unneeded.surplusFiles().stream()
                .filter(placed -> !plan.isSubstitute(worker.id(), placed.file().fileId())
                        && hasEnoughOtherCopies(placed, worker.id())
                        && !racks.isSecondRackCopy(placed.file(), worker.id()))
                .map(placed -> placed.file().fileId())
                .collect(Collectors.toSet());
        // A copy becomes surplus by a new holder or a new catalog, and a query that started earlier may still read it.
        if (!surplusIds.isEmpty() && pins.hasSnapshotFromBefore(unneeded.surplusNanos())) {
            replicaLocations.requestReportAfterRelease(worker.id());
            surplusIds = Set.of();
        }
        return new StorageMessages.Garbage(
                retention.horizon(),
                retention.excludeStagedFiles(unneeded.unreferencedIds()),
                retention.excludeStagedFiles(surplusIds),
                replicaLocations.getBlobs().listUnreferencedIds(worker.id()));
    }

    /** A cached plan does not know the substitutes of a file that is newer than the plan. */
    private boolean hasEnoughOtherCopies(ReplicaIndex.PlacedFile placed, String workerId) {
        return placed.holderIds().stream()
                        .filter(id -> !id.equals(workerId) && !replicaLocations.hasDiskFailed(id))
                        .count()
                >= placed.replicaCount();
    }

    private synchronized ReplicaPlan getPlan(Set<String> drainedIds) {
        long startNanos = System.nanoTime();
        if (cachedPlan == null
                || !cachedPlan.drainedIds().equals(drainedIds)
                || startNanos - cachedPlan.expiryNanos() > 0) {
            ReplicaPlan plan = new ReplicaPlan(drainedIds, Set.copyOf(fullWorkerIds), replicaLocations, restoreDelay);
            long lifetimeNanos = Math.max(PLAN_LIFETIME_NANOS, PLAN_LIFETIME_FACTOR * (System.nanoTime() - startNanos));
            cachedPlan = new CachedPlan(plan, drainedIds, startNanos + lifetimeNanos);
        }
        return cachedPlan.plan();
    }
}
