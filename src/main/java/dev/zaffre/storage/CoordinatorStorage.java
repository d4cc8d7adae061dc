package dev.zaffre.storage;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.TableAdministration.TableList;
import dev.zaffre.storage.TableAdministration.TableSummary;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.storage.replica.BlockingHandlers;
import dev.zaffre.storage.replica.CatalogStore;
import dev.zaffre.storage.replica.FileTransfer;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.storage.replica.ReplicaPlan;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.Instructions;
import dev.zaffre.storage.replica.StorageMessages.Report;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables as one coordinator knows them, and which workers hold their files. Until {@link CatalogRecovery} has a
 * quorum, the coordinator serves no query, changes no table and lets no worker delete a file.
 */
public final class CoordinatorStorage implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorStorage.class);
    private static final long PLAN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private interface ChangeAction<T> {
        T runChange(CatalogChange change) throws IOException;
    }

    private record CachedPlan(ReplicaPlan plan, TableSet tables, long creationNanos) {}

    private final ExecutorService executor = BlockingTasks.createExecutor("storage");
    private final Set<String> refusedWorkerIds = ConcurrentHashMap.newKeySet();
    private final Holdings holdings;
    private final CompletableFuture<Boolean> ready;
    private final String writerId;
    private final boolean isWriter;
    private final Duration restoreDelay;
    private final CatalogStore store;
    private final TablePins pins;
    private final TableChanges tableChanges;
    private final CatalogPublisher publisher;
    private final CatalogRecovery recovery;
    private final AtomicLong preparationCount = new AtomicLong();
    private volatile VersionPreparer preparer = _ -> CompletableFuture.completedFuture(null);

    @GuardedBy("this")
    private @Nullable CachedPlan cachedPlan;

    /** Registers handlers, so {@code transport} is not started yet. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stages cannot fail.
    public CoordinatorStorage(NodeOptions options, Transport transport) {
        Configuration configuration = options.configuration();
        writerId = configuration.get(StorageSettings.WRITER);
        isWriter = writerId.equals(options.nodeId());
        restoreDelay = configuration.get(StorageSettings.RESTORE_DELAY);
        StorageDirectory directory = new StorageDirectory(options.directory());
        store = new CatalogStore(directory, CatalogState::listBlobIds);
        pins = new TablePins(store, directory, this::requestReports);
        holdings = new Holdings(pins::isReferenced);
        publisher = new CatalogPublisher(store, pins, holdings, directory, this::prepareVersions);
        recovery = new CatalogRecovery(store, pins, holdings);
        try {
            directory.deleteTemporaryFiles();
            directory.deleteLinks();
            pins.activateStoredCatalog();
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Cannot use the directory " + options.directory() + ": " + e, e);
        }
        tableChanges = new TableChanges(transport.getAddress(), directory, pins, holdings, this::beginChange);
        registerHandlers(transport, directory);
        executor.execute(() -> tableChanges
                .getMaintenance()
                .runRounds(configuration.get(StorageSettings.COMPACTION_INTERVAL), () -> isWriter));
        long timeoutNanos = configuration.get(StorageSettings.RECOVERY_TIMEOUT).toNanos();
        ready = recovery.whenConfirmed().completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS);
        ready.thenRun(this::requestReports);
    }

    /**
     * Returns a future that completes when a majority of the workers have reported their catalogs, or after
     * {@link StorageSettings#RECOVERY_TIMEOUT}.
     */
    public CompletableFuture<?> whenReady() {
        return ready.copy();
    }

    /** Pins the current version of every table. Throws BUSY for as long as the catalog may be out of date. */
    public TableSnapshot pinTables() {
        if (!recovery.hasQuorum()
                && !(ready.isDone()
                        && recovery.isNewCluster()
                        && !holdings.listWorkers().isEmpty())) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "The coordinator waits for a majority of the workers to confirm its tables");
        }
        return new TableSnapshot(pins, null);
    }

    /** Throws DATA_UNAVAILABLE while the writer can change tables without this coordinator. */
    public void requireCurrentCatalog() {
        if (!isWriter && recovery.isCutOff()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The coordinator's tables may be out of date: it reaches fewer than half of the workers");
        }
    }

    /**
     * Returns the ids of the connected workers that report a copy of the file. If all assigned workers do, it returns
     * those, in the order of the manifest, because other copies are surplus and may be deleted. It takes no lock.
     */
    public List<String> getHolders(long fileId) {
        List<String> holders = holdings.getHolders(fileId);
        Manifest.Entry entry = pins.getCurrent().findEntry(fileId);
        return entry != null && holders.containsAll(entry.workerIds()) ? entry.workerIds() : holders;
    }

    /**
     * Returns a number that increases after each change of {@link #getHolders} for an existing file, or of {@link #isDrained}.
     * Read it before the values that it guards. It takes no lock.
     */
    public long getPlacementVersion() {
        return holdings.getChangeCount()
                + preparationCount.get()
                + pins.getCurrent().getPlacementVersion();
    }

    /** Returns whether new queries should avoid the worker, because it stops when the earlier ones have ended. */
    public boolean isDrained(String workerId) {
        return pins.getCurrent().getState().drainedWorkerIds().contains(workerId);
    }

    /** Call it before the transport starts. */
    public void setVersionPreparer(VersionPreparer versionPreparer) {
        preparer = versionPreparer;
    }

    private void prepareVersions(TableSet proposed) {
        try (TableSnapshot snapshot = new TableSnapshot(pins, proposed)) {
            if (proposed.getPlacementVersion() != pins.getCurrent().getPlacementVersion()) {
                preparationCount.incrementAndGet();
            }
            preparer.prepareVersions(snapshot).handle((_, _) -> true).join();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void registerHandlers(Transport transport, StorageDirectory directory) {
        FileTransfer.registerHandler(transport, directory, executor);
        transport.registerHandler(StorageMessages.REPORT, (connection, report, _) -> {
            requireSameCluster(connection, report);
            recovery.detectMissedCatalog(connection, report);
            // On the event loop, so that the reports of one worker apply in order.
            holdings.addReport(connection, report);
            return CompletableFuture.supplyAsync(() -> Response.of(answerReport(connection, report)), executor);
        });
        BlockingHandlers handlers = new BlockingHandlers(transport, executor);
        WorkerCalls workerCalls = new WorkerCalls(holdings);

        PlacementWriter placement = new PlacementWriter(pins, holdings, workerCalls);
        tableChanges.registerHandlers(handlers, this::listTables);
        handlers.register(
                WorkerAdministration.ADD_WORKER,
                (_, request) -> changeCatalog(change -> placement.addWorker(request.workerId(), change)));
        handlers.register(
                WorkerAdministration.DRAIN_WORKER,
                (_, request) -> changeCatalog(change -> placement.drainWorker(request.workerId(), change)));
        handlers.register(TableAdministration.LIST_TABLES, (_, _) -> listTables());
    }

    /** A worker that was accepted before either node had a catalog is disconnected, and refused when it joins again. */
    private void requireSameCluster(Connection connection, Report report) {
        String workerId = connection.getPeer().nodeId();
        try {
            store.getState().requireSameCluster("the coordinator", workerId, report.clusterId(), report.generation());
        } catch (ZaffreException e) {
            if (refusedWorkerIds.add(workerId)) {
                LOGGER.error("Refusing a worker: {}", e.getMessage());
            }
            if (holdings.findWorker(workerId) != null) {
                connection.close(e.getMessage());
            }
            throw e;
        }
    }

    private Instructions answerReport(Connection connection, Report report) {
        recovery.adoptCatalog(connection, report.generation());
        requireSameCluster(connection, report);
        boolean mayDelete = recovery.hasQuorum() && !publisher.isChanging();
        boolean mayDeleteUnreferenced = !mayMissUnconfirmedChange();
        TableSet tables = pins.getCurrent();
        ReplicaPlan plan = getPlan(tables);
        String workerId = connection.getPeer().nodeId();
        Set<Long> unneededFileIds = Stream.concat(report.heldFileIds().stream(), report.damagedFileIds().stream())
                .filter(id -> mayDelete
                        && (pins.isReferenced(id) ? isUnusedSurplus(plan, workerId, id) : mayDeleteUnreferenced))
                .collect(Collectors.toSet());
        return new Instructions(
                tables.getState().generation(),
                ready.isDone(),
                isWriter,
                pins.countPinsThatMayUse(workerId),
                plan.listMissingFiles(workerId),
                unneededFileIds);
    }

    /**
     * Returns whether an absent worker may have a change that the writer lost with its disk. Every node adopts that
     * change when the worker returns, so its files, which the current catalog does not refer to, must still exist.
     */
    private boolean mayMissUnconfirmedChange() {
        return isWriter && !publisher.hasConfirmedChange() && !recovery.hasEveryReport();
    }

    /** A copy becomes surplus by a new holder or a new catalog, and a query that started earlier may still read it. */
    private boolean isUnusedSurplus(ReplicaPlan plan, String workerId, long fileId) {
        return plan.isSurplus(workerId, fileId) && !pins.hasSnapshotFromBefore(holdings.getLastAdditionNanos());
    }

    private synchronized ReplicaPlan getPlan(TableSet tables) {
        long now = System.nanoTime();
        if (cachedPlan == null
                || !cachedPlan.tables().equals(tables)
                || now - cachedPlan.creationNanos() > PLAN_LIFETIME_NANOS) {
            Set<String> drainedIds = tables.getState().drainedWorkerIds();
            cachedPlan = new CachedPlan(
                    new ReplicaPlan(pins.listManifestsInUse(tables), drainedIds, holdings, restoreDelay), tables, now);
        }
        return cachedPlan.plan();
    }

    private <T> T changeCatalog(ChangeAction<T> action) throws IOException {
        try (CatalogChange change = beginChange()) {
            return action.runChange(change);
        }
    }

    private CatalogChange beginChange() {
        if (!isWriter) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Only " + writerId + " changes tables and workers; see " + StorageSettings.WRITER.key());
        }
        ready.join();
        if (!recovery.hasQuorum() && !recovery.isNewCluster()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Tables and workers cannot change until a majority of the workers have confirmed the catalog; "
                            + holdings.listWorkers().size() + " are connected");
        }
        return publisher.beginChange();
    }

    private TableList listTables() {
        ready.join();
        return new TableList(
                pins.getCurrent().listManifests().stream().map(this::summarize).toList());
    }

    private TableSummary summarize(Manifest manifest) {
        List<Manifest.Entry> entries = manifest.entries();
        return new TableSummary(
                manifest.schema().name(),
                manifest.schema().version(),
                manifest.schema().rowCount(),
                entries.size(),
                entries.stream().mapToLong(entry -> entry.size()).sum(),
                manifest.replicaCount(),
                entries.stream()
                        .mapToInt(entry -> getHolders(entry.fileId()).size())
                        .min()
                        .orElse(manifest.schema().failure() == null ? manifest.replicaCount() : 0),
                manifest.schema().failure());
    }

    private void requestReports() {
        holdings.listWorkers().forEach(worker -> worker.connection().send(StorageMessages.RECONCILE, Empty.INSTANCE));
    }
}
