package dev.zaffre.storage;

import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.replica.CatalogStore;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages.Report;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a coordinator adopt any newer catalog that a worker reports. Half of the workers store each confirmed change, so
 * the reports of a majority prove that the coordinator's catalog is the newest. Thread-safe.
 */
final class CatalogRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRecovery.class);

    private final CatalogStore store;
    private final TablePins pins;
    private final Holdings holdings;
    private final CompletableFuture<Boolean> quorum = new CompletableFuture<>();
    /** The workers that have shown that they have no newer catalog. */
    private final Set<String> reportedWorkerIds = ConcurrentHashMap.newKeySet();

    private final AtomicLong lastFailedGeneration = new AtomicLong();

    CatalogRecovery(CatalogStore store, TablePins pins, Holdings holdings) {
        this.store = store;
        this.pins = pins;
        this.holdings = holdings;
    }

    /** Returns a future that completes when a majority of the workers have confirmed the catalog. */
    CompletableFuture<Boolean> whenConfirmed() {
        return quorum.copy();
    }

    boolean hasQuorum() {
        return quorum.isDone();
    }

    /** Returns whether neither this node nor a connected worker has ever had a catalog. */
    boolean isNewCluster() {
        return store.getState().generation() == 0
                && holdings.listWorkers().stream()
                        .allMatch(worker -> worker.report().generation() == 0);
    }

    /** Returns whether no worker of the current catalog can have a newer one. */
    boolean hasEveryReport() {
        return reportedWorkerIds.containsAll(pins.getCurrent().getState().workerIds());
    }

    /** Call it before the holdings get {@code report}. A newer catalog on a new connection, or while cut off, did not wait for this node. */
    void detectMissedCatalog(Connection connection, Report report) {
        Worker known = holdings.findWorker(connection.getPeer().nodeId());
        if ((known == null || !known.connection().equals(connection) || isCutOff())
                && report.generation() > pins.getCurrent().getState().generation()) {
            pins.recordMissedCatalog(report.generation());
        }
    }

    /** Returns whether a majority of the workers may have confirmed a change without this coordinator. */
    boolean isCutOff() {
        CatalogState state = pins.getCurrent().getState();
        long maxGeneration = pins.getMissedGeneration() > state.generation() ? state.generation() : Long.MAX_VALUE;
        List<String> confirmingIds = holdings.listWorkers().stream()
                .filter(worker -> worker.report().generation() <= maxGeneration)
                .map(Worker::id)
                .toList();
        return !CatalogPublisher.includesHalf(confirmingIds, state.workerIds());
    }

    /** Handles the report of a worker that has {@code generation}. Blocks while it copies a newer catalog. */
    void adoptCatalog(Connection worker, long generation) {
        try {
            if (generation > pins.getCurrent().getState().generation()) {
                store.pull(worker, generation, _ -> _ -> List.of(worker));
                pins.activateStoredCatalog();
            }
            reportedWorkerIds.add(worker.getPeer().nodeId());
        } catch (IOException e) {
            if (lastFailedGeneration.getAndSet(generation) != generation) {
                LOGGER.warn("Cannot copy the catalog of {} yet: {}", worker, e.getMessage());
            }
        }
        if (!hasQuorum() && isConfirmedByMajority(pins.getCurrent().getState())) {
            quorum.complete(true);
        }
    }

    private boolean isConfirmedByMajority(CatalogState state) {
        List<Worker> workers = holdings.listWorkers();
        Set<String> voterIds = Set.copyOf(state.workerIds());
        long voteCount = workers.stream()
                .filter(worker -> worker.report().generation() > 0 && voterIds.contains(worker.id()))
                .count();
        return 2 * voteCount > voterIds.size()
                && workers.stream().allMatch(worker -> worker.report().generation() <= state.generation());
    }
}
