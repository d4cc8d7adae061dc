package dev.zaffre.table;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.DiskMonitor;
import dev.zaffre.storage.file.FileTransfer;
import dev.zaffre.storage.file.StallGuard;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.backup.BackupService;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CommittedChange;
import dev.zaffre.table.catalog.ImportEntry;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.VersionPreparer;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.command.StatementWriter;
import dev.zaffre.table.command.TableChanges;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.TableList;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.placement.PlacementWriter;
import dev.zaffre.table.placement.RackFile;
import dev.zaffre.table.placement.RepairThrottle;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerReports;
import dev.zaffre.table.replica.BlobStore;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.transaction.NodeCatalog;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.table.view.MaintenancePlanner;
import dev.zaffre.table.write.WriteExecutor;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tables as one coordinator knows them, and which workers hold their files. */
public final class CoordinatorStorage implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorStorage.class);

    /** A repair of the placement starts with a smaller batch, after this fraction of the interval. */
    private static final int FIRST_BATCH_DIVISOR = 10;

    private interface ChangeAction<T> {
        T runChange(CatalogChange change) throws IOException;
    }

    private final ExecutorService executor = BlockingTasks.createExecutor("storage");
    private final StallGuard stallGuard = new StallGuard(this::requireResponsiveDisk);
    private final DiskMonitor disk;
    private final BlobStore blobs;
    private final ReplicaLocations replicaLocations;
    private final TablePins pins;
    private final CoordinatorCatalog catalog;
    private final ExternalFiles externalFiles;
    private final TableChanges tableChanges;
    private final PlacementWriter placement;
    private final WorkerReports reports;
    private final RackFile rackFile;

    /** Registers handlers, so {@code transport} is not started yet. A new cluster waits for {@code minimumWorkerCount}. */
    public CoordinatorStorage(NodeOptions options, Transport transport, int minimumWorkerCount) {
        StorageDirectory directory = new StorageDirectory(options.directory());
        BlockingHandlers handlers = new BlockingHandlers(transport, executor, stallGuard);
        pins = new TablePins();
        replicaLocations = new ReplicaLocations(pins);
        try {

            NodeCatalog parts = NodeCatalog.start(options, handlers, directory, true);
            blobs = parts.blobs();
            disk = parts.createDiskMonitor(options, directory);
            catalog = new CoordinatorCatalog(options, minimumWorkerCount, handlers, parts, pins, replicaLocations);
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Cannot use the directory " + options.directory() + ": " + e, e);
        }
        rackFile = new RackFile(directory, replicaLocations);
        reports = new WorkerReports(
                catalog, pins, replicaLocations, options.configuration().get(StorageSettings.RESTORE_DELAY));
        reports.registerHandler(transport);
        externalFiles = new ExternalFiles(
                options.configuration(), options.directory(), new BlockingHandlers(transport, executor));
        tableChanges = new TableChanges(transport, externalFiles, catalog, pins, replicaLocations);
        placement = tableChanges.getPlacement();
        registerHandlers(transport, directory);
        new BackupService(options, catalog, pins, replicaLocations).registerHandlers(handlers);
        disk.start(() -> {
            if (disk.hasStalled()) {
                stallGuard.failPendingTasks(CatalogChange.createInDoubtException(createStallError()));
            }
        });
        executor.execute(() -> tableChanges.getLoads().getScheduler().runRounds(catalog::isMaintenanceCoordinator));
        executor.execute(() -> runPlacementRepairs(options.configuration().get(StorageSettings.REPORT_INTERVAL)));
        executor.execute(() -> tableChanges
                .getMaintenance()
                .runRounds(
                        options.configuration().get(StorageSettings.COMPACTION_INTERVAL),
                        catalog::isMaintenanceCoordinator));
        executor.execute(() -> tableChanges
                .createOrderRepair()
                .runRounds(
                        options.configuration().get(StorageSettings.COMPACTION_INTERVAL),
                        catalog::isMaintenanceCoordinator));
        executor.execute(() -> tableChanges
                .getViewMaintenance()
                .runRounds(
                        options.configuration().get(StorageSettings.COMPACTION_INTERVAL),
                        options.configuration().get(StorageSettings.RESTORE_DELAY),
                        catalog::isMaintenanceCoordinator));
    }

    /** Returns whether {@link #pinTables} would succeed. */
    public boolean hasLease() {
        return catalog.hasLease();
    }

    public boolean isAwaitingQuorum() {
        return catalog.isAwaitingQuorum();
    }

    public boolean hasOwnDiskStalled() {
        return disk.hasStalled();
    }

    /** Pins tables that include every change that any coordinator has confirmed. Throws BUSY without a catalog lease. */
    public TableSnapshot pinTables() {
        if (!hasLease()) {
            requireResponsiveDisk();
            catalog.requireLease();
        }
        return pinTablesWithoutLease();
    }

    /** Like {@link #pinTables()}, with the uncommitted writes of the session of {@code statement}. */
    public TableSnapshot pinTables(SqlStatement statement) {
        return statement.transaction() instanceof WriteTransaction transaction
                ? transaction.addOwnWrites(pinTables())
                : pinTables();
    }

    /** Pins the current tables, for work whose plan already names its table versions. */
    public TableSnapshot pinTablesWithoutLease() {
        return new TableSnapshot(pins, null);
    }

    /**
     * Returns the ids of the connected workers that report a copy of the file. If all assigned workers do, it returns
     * those, in the order of the manifest, because other copies are surplus and may be deleted.
     */
    public List<String> getHolders(long fileId) {
        return replicaLocations.getRequiredHolders(fileId);
    }

    @VisibleForTesting
    public CoordinatorCatalog getCatalog() {
        return catalog;
    }

    @VisibleForTesting
    public TablePins getPins() {
        return pins;
    }

    public ReplicaLocations getReplicaLocations() {
        return replicaLocations;
    }

    /** Refuses each change except a drop for the names that {@code isLookupTable} accepts, or that it may accept later. */
    public void setLookupTables(BooleanSupplier isStoreKnown, Predicate<String> isLookupTable) {
        tableChanges.setLookupTables(name -> (!isStoreKnown.getAsBoolean()
                        && ImportEntry.isLookupTable(pins.getCurrent().getState(), name))
                || isLookupTable.test(name));
    }

    public void setFailureDetector(Supplier<Set<String>> unresponsiveWorkerIds) {
        replicaLocations.setFailureDetector(unresponsiveWorkerIds);
    }

    /** Returns whether new queries should avoid the worker, because it stops when the earlier ones have ended. */
    public boolean isDrained(String workerId) {
        return pins.getCurrent().getState().drainedWorkerIds().contains(workerId);
    }

    public boolean hasDiskFailed(String workerId) {
        return replicaLocations.hasDiskFailed(workerId);
    }

    public void registerMetrics(Metrics metrics) {
        catalog.getNode().registerMetrics(metrics);
        tableChanges.getViewCounters().registerMetrics(metrics);
        metrics.registerGauge(
                "zaffre_catalog_lease", "1 while this coordinator may plan statements.", () -> hasLease() ? 1 : 0);
        metrics.registerGauge(
                "zaffre_view_uncovered_rows",
                "The most fact rows that any materialized view does not cover.",
                () -> pins.getCurrent().listViews().stream()
                        .mapToLong(view -> view.summarizeView(replicaLocations::findLostFiles)
                                .uncoveredRowCount())
                        .max()
                        .orElse(0));
    }

    /** Describes the current tables, also without a lease. */
    public List<TableAdministration.TableSummary> summarizeTables() {
        return listTables(TableSet::listTables, Map.of()).tables();
    }

    public List<TableChanges.RunningCommand> listRunningCommands() {
        return tableChanges.listRunningCommands();
    }

    public void setChangeListener(Consumer<CommittedChange> listener) {
        catalog.setChangeListener(listener);
    }

    public StatementWriter getStatementWriter() {
        return tableChanges.getStatementWriter();
    }

    /** Call it before the transport starts. */
    public void setWriteExecutor(WriteExecutor writeExecutor) {
        tableChanges.setWriteExecutor(writeExecutor);
    }

    /** Call it before the transport starts. */
    public void setViewPlanner(MaintenancePlanner viewPlanner) {
        tableChanges.setViewPlanner(viewPlanner);
    }

    public void setStatementRunner(TableChanges.StatementRunner runner) {
        tableChanges.setStatementRunner(runner);
    }

    /** Call it before the transport starts. */
    public void setVersionPreparer(VersionPreparer versionPreparer) {
        catalog.setVersionPreparer(versionPreparer);
    }

    /** {@code getFlags} tells for each user's name whether it is an administrator. Call it before the transport starts. */
    public void setAdministratorFlags(Supplier<Map<String, Boolean>> getFlags) {
        tableChanges.setAdministratorFlags(getFlags);
    }

    @Override
    public void close() {
        disk.close();
        catalog.close();
        reports.close();
        externalFiles.close();
        executor.shutdownNow();
    }

    private void registerHandlers(Transport transport, StorageDirectory directory) {
        FileTransfer.registerHandler(transport, directory, blobs::verifyTransferRange, executor);
        BlockingHandlers handlers = new BlockingHandlers(transport, executor, stallGuard);
        tableChanges.registerHandlers(
                handlers,
                name -> listTables(tables -> tables.findTable(name).stream().toList(), Map.of()));
        handlers.register(
                WorkerAdministration.ADD_WORKER,
                (client, request) -> changeCatalog(change -> {
                    change.setClient(client);
                    change.fenceWorker(request.workerId());
                    return placement.addWorker(request.workerId(), change);
                }));
        handlers.register(WorkerAdministration.DRAIN_WORKER, (client, request) -> {
            try (CatalogChange change = catalog.beginChange()) {
                change.setClient(client);
                change.fenceWorker(request.workerId());
                placement.drainWorker(request.workerId(), change);
            }
            catalog.replaceVoter(request.workerId());
            return placement.stopIfUnused(request.workerId());
        });
        new BlockingHandlers(transport, executor).register(TableAdministration.LIST_TABLES, (_, _) -> {
            catalog.awaitLease();
            catalog.resolveUndecidedChanges();
            // A worker reports a new blob only with its next report, so the nodes are asked about those that seem to be
            // missing.
            return listTables(
                    TableSet::listTables,
                    catalog.countIncompleteBlobs(replicaLocations.listUnreportedBlobIds(
                            catalog.getNode().listVoterIds())));
        });
    }

    private void requireResponsiveDisk() {
        if (disk.hasStalled()) {
            throw createStallError();
        }
    }

    private ZaffreException createStallError() {
        return new ZaffreException(
                ErrorCode.BUSY,
                "The disk of " + catalog.getNode().getSelf().id()
                        + " has stalled. Use another coordinator, or repeat the request later");
    }

    private void runPlacementRepairs(Duration interval) {
        RepairThrottle throttle = new RepairThrottle(workerId -> {
            ReplicaLocations.Worker worker = replicaLocations.findWorker(workerId);
            return worker == null ? 0 : worker.report().repairRate();
        });
        while (!Thread.currentThread().isInterrupted()) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            rackFile.storeRacks();
            if (catalog.isMaintenanceCoordinator()) {
                repairPlacement(placement.selectRepairBatch(throttle));
            }
            LockSupport.parkNanos(interval.toNanos() / (throttle.isStarting() ? FIRST_BATCH_DIVISOR : 1));
            // The limit keeps the batches of a target that is slower than its rate from growing.
            throttle.beginBatch(Comparators.min(stopwatch.elapsed(), interval.multipliedBy(2)));
        }
    }

    private void repairPlacement(PlacementWriter.RepairBatch batch) {
        if (!batch.tableNames().isEmpty()) {
            try (CatalogChange change = catalog.beginChange()) {
                placement.repairPlacement(batch, change);
            } catch (IOException | RuntimeException e) {
                LOGGER.warn(
                        "Cannot move files to another rack or to the workers of their buckets now: {}", e.toString());
            }
        }
    }

    private <T> T changeCatalog(ChangeAction<T> action) throws IOException {
        try (CatalogChange change = catalog.beginChange()) {
            return action.runChange(change);
        }
    }

    /** {@code copyCountsByBlobId} has the blobs that lack a copy. A table has no more copies than its manifest. */
    private TableList listTables(
            Function<TableSet, Collection<TableVersion>> selectTables, Map<String, Integer> copyCountsByBlobId) {
        ToIntFunction<ManifestIndex> countHolders = replicaLocations.captureMinHolderCounts();
        TableSet tables = pins.getCurrent();
        return new TableList(selectTables.apply(tables).stream()
                .map(table -> summarize(
                        table.getIndex(),
                        tables,
                        (copyCountsByBlobId.isEmpty() ? Set.<String>of() : table.listBlobIds())
                                .stream()
                                        .mapToInt(id -> copyCountsByBlobId.getOrDefault(id, Integer.MAX_VALUE))
                                        .reduce(countHolders.applyAsInt(table.getIndex()), Math::min)))
                .toList());
    }

    private TableSummary summarize(ManifestIndex table, TableSet tables, int copyCount) {

        Manifest manifest = table.getManifest();
        ViewCoverage view = tables.findView(manifest.schema().name());
        return new TableSummary(
                manifest.schema().name(),
                manifest.schema().version(),
                manifest.schema().rowCount(),
                table.countFiles(),
                table.countBytes(),
                manifest.replicaCount(),
                manifest.schema().failure() == null ? copyCount : 0,
                manifest.schema().failure(),
                view == null ? null : view.summarizeView(replicaLocations::findLostFiles));
    }
}
