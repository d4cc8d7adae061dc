package dev.zaffre.storage;

import static dev.zaffre.storage.WorkerCalls.getIds;
import static dev.zaffre.storage.WorkerCalls.listSucceedingWorkers;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.storage.replica.CatalogStore;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.Preparation;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Runs changes of the catalog, one at a time. A change stores every replica. It then prepares the workers, which store
 * their manifest stripes and reserve the generation, so that any catalog that exists has durable manifests and a unique
 * generation. Last it stores the catalog on the writer's disk, and then on the workers. Queries see it once a worker has
 * stored it, and it is confirmed once half of them have.
 */
final class CatalogPublisher {

    static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_LISTED_WORKER_COUNT = 5;

    private final CatalogStore store;
    private final TablePins pins;
    private final Holdings holdings;
    private final AtomicLong reservedGeneration = new AtomicLong();
    private final AtomicInteger openChangeCount = new AtomicInteger();
    private final StorageDirectory directory;
    private final Consumer<TableSet> prepareVersions;
    private volatile boolean hasConfirmedChange;

    CatalogPublisher(
            CatalogStore store,
            TablePins pins,
            Holdings holdings,
            StorageDirectory directory,
            Consumer<TableSet> prepareVersions) {
        this.directory = directory;
        this.prepareVersions = prepareVersions;
        this.store = store;
        this.pins = pins;
        this.holdings = holdings;
    }

    /** Returns whether workers may have files that no catalog assigns to them yet. */
    boolean isChanging() {
        return openChangeCount.get() > 0;
    }

    /** Returns whether this process has published a catalog that supersedes every change of earlier processes. */
    boolean hasConfirmedChange() {
        return hasConfirmedChange;
    }

    CatalogChange beginChange() {
        CatalogState state = store.getState();
        List<String> connectedIds = getIds(holdings.listWorkers());
        if (connectedIds.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, "A change needs half of the workers, but none is connected");
        }
        if (!includesHalf(connectedIds, state.workerIds())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "A change needs half of the workers, but " + describeAbsent(connectedIds, state.workerIds())
                            + " are not connected");
        }
        openChangeCount.incrementAndGet();
        return new CatalogChange(this);
    }

    void endChange() {
        openChangeCount.decrementAndGet();
        holdings.listWorkers().forEach(worker -> worker.connection().send(StorageMessages.RECONCILE, Empty.INSTANCE));
    }

    TableSet readLatestTables() throws IOException {
        pins.activateStoredCatalog();
        return pins.getCurrent();
    }

    synchronized boolean commitUpdate(CatalogUpdate update) throws IOException {
        TableSet tables = readLatestTables();
        CatalogState previous = tables.getState();
        if (update.conflictsWith(previous)) {
            return false;
        }
        for (byte[] blob : update.listNewBlobs()) {
            directory.writeBlob(blob);
        }
        List<Worker> workers = holdings.listWorkers();
        CatalogState updated = update.applyTo(previous);
        List<String> voterIds = getIds(new WorkerCalls(holdings).listEligibleWorkers(updated.drainedWorkerIds()));
        CatalogState next = new CatalogState(
                previous.chooseNextClusterId(),
                reserveGeneration(previous),
                voterIds,
                updated.drainedWorkerIds(),
                updated.blobIdsByTable(),
                updated.imports());
        prepareVersions.accept(tables.advanceTo(next, directory::readBlob));
        if (voterIds.isEmpty() || !prepareWorkers(workers, previous, next) || !store.advanceTo(next)) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Too few workers could store the change, or the catalog changed meanwhile; no table was changed");
        }
        List<String> storingIds = listSucceedingWorkers(workers, StorageMessages.PULL_CATALOG, _ -> Empty.INSTANCE);
        pins.activateStoredCatalog();
        if (!includesHalf(storingIds, previous.workerIds()) || !includesHalf(storingIds, voterIds)) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The change is visible but not confirmed as durable: " + describeAbsent(storingIds, getIds(workers))
                            + " have not stored it");
        }
        hasConfirmedChange = true;
        return true;
    }

    private boolean prepareWorkers(List<Worker> workers, CatalogState previous, CatalogState next) {
        Preparation preparation =
                new Preparation(previous.generation(), next.generation(), List.copyOf(next.listBlobIds()));
        return includesHalf(
                listSucceedingWorkers(workers, StorageMessages.PREPARE_CATALOG, _ -> preparation),
                previous.workerIds());
    }

    /**
     * Returns a generation above that of any unconfirmed change that the writer lost with its disk and that absent workers
     * have. The reservations of a majority ensure that; the clock covers workers that have lost theirs too.
     */
    private long reserveGeneration(CatalogState previous) {
        long usedGeneration = Math.max(previous.generation(), holdings.getReservedGeneration());
        return reservedGeneration.updateAndGet(
                last -> Math.max(Math.max(last, usedGeneration) + 1, System.currentTimeMillis()));
    }

    /** Returns whether {@code workerIds} has at least one worker, and at least half of {@code voterIds}. */
    static boolean includesHalf(List<String> workerIds, List<String> voterIds) {
        return !workerIds.isEmpty() && 2 * listAbsent(workerIds, voterIds).size() <= voterIds.size();
    }

    private static List<String> listAbsent(List<String> workerIds, List<String> expectedIds) {
        Set<String> presentIds = Set.copyOf(workerIds);
        return expectedIds.stream().filter(id -> !presentIds.contains(id)).toList();
    }

    private static String describeAbsent(List<String> workerIds, List<String> expectedIds) {
        List<String> absentIds = listAbsent(workerIds, expectedIds);
        return "%d of %d, such as %s,"
                .formatted(
                        absentIds.size(),
                        expectedIds.size(),
                        absentIds.subList(0, Math.min(absentIds.size(), MAX_LISTED_WORKER_COUNT)));
    }
}
