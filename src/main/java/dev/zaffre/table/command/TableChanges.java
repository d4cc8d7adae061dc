package dev.zaffre.table.command;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlIdentifiers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.PredicatePlanner;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.CommittedChange;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.table.load.SourceHost;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.placement.PlacementWriter;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.table.view.MaintenancePlanner;
import dev.zaffre.table.view.ViewCounters;
import dev.zaffre.table.view.ViewMaintenance;
import dev.zaffre.table.view.ViewUpdater;
import dev.zaffre.table.write.FilePlacement;
import dev.zaffre.table.write.FileRewrites;
import dev.zaffre.table.write.OwnerAuthorizers;
import dev.zaffre.table.write.RowRemoval;
import dev.zaffre.table.write.StateWriter;
import dev.zaffre.table.write.TableCommits;
import dev.zaffre.table.write.WriteExecutor;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteProgress;
import dev.zaffre.table.write.WriteServices;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the parts with which a coordinator changes tables. Thread-safe. */
public final class TableChanges {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private interface TableCommand<R> {
        R runCommand(CatalogChange change, WriteJob job) throws IOException;
    }

    /** Runs a SQL write as an admin, in a transaction of its own, while {@code client} responds. Blocks, and returns the row count. */
    public interface StatementRunner {
        long runStatement(String sql, CommittedChange.Author author, Connection client);
    }

    /** No user has this name. */
    private static final String COMMAND_USER = "(command)";

    /** A {@code table} command that this coordinator runs. */
    public record RunningCommand(String command, WriteProgress progress) {}

    private final Map<WriteJob, String> commandsByJob = new ConcurrentHashMap<>();
    private final WriteServices services;
    private final BlobReader blobs;
    private final TablePins pins;
    private final Supplier<CatalogChange> beginPlainChange;
    private final ViewMaintenance viewMaintenance;
    private final ViewCounters viewCounters = new ViewCounters();
    private final RevisionCommitter committer;
    private final LoadCommands loads;
    private final TableMaintenance maintenance;
    private final PlacementWriter placement;
    private final StatementWriter statements;
    private volatile Predicate<String> isLookupTable = _ -> false;
    private volatile @Nullable WriteExecutor executor;
    private volatile @Nullable MaintenancePlanner viewPlanner;
    private volatile @Nullable StatementRunner statementRunner;

    public TableChanges(
            Transport transport,
            ExternalFiles externalFiles,
            CoordinatorCatalog catalog,
            TablePins pins,
            ReplicaLocations replicaLocations) {
        blobs = catalog::fetchBlob;
        this.pins = pins;
        beginPlainChange = catalog::beginChange;
        WorkerCalls workerCalls = new WorkerCalls(replicaLocations);
        services = new WriteServices(
                transport,
                pins,
                replicaLocations,
                workerCalls,
                new FilePlacement(),
                externalFiles,
                new OwnerAuthorizers());
        committer = new RevisionCommitter(workerCalls);
        loads = new LoadCommands(services, blobs, committer, this::createJob, job -> {
            CatalogChange change = beginChange(() -> job);
            change.setAuthor(createAuthor("sync"));
            return change;
        });
        maintenance = new TableMaintenance(
                services, this::createJob, new TableCommits(committer, this::beginChange), catalog::isRewriteHeld);
        viewMaintenance =
                new ViewMaintenance(pins, replicaLocations, beginPlainChange, () -> createViewUpdater(this::createJob));
        placement = new PlacementWriter(pins, replicaLocations, workerCalls, committer, beginPlainChange);
        statements = new StatementWriter(
                services,
                catalog,
                committer,
                job -> createViewUpdater(() -> job),
                loads::createLoader,
                this::refuseLookupTable);
    }

    /** Handles the changes of {@link TableAdministration}. */
    public void registerHandlers(
            BlockingHandlers handlers, Function<String, TableAdministration.TableList> describeTable) {
        SourceHost.registerHandlers(handlers.transport(), handlers.executor());
        handlers.register(
                DirectoryImport.IMPORT_TABLES,
                (_, request) -> new DirectoryImport(
                                request,
                                this::beginImport,
                                loads.createLoader(createJob())::applyChange,
                                pins,
                                services.locations(),
                                services.workerCalls())
                        .importTables());
        handlers.register(TableAdministration.CHANGE_TABLE, (client, request) -> {
            if (request.action() != TableAdministration.Action.DROP) {
                requireWritable(request.tableName());
            }
            var _ = runCommand(
                    client,
                    request.action().name().toLowerCase(Locale.ROOT) + " " + request.tableName(),
                    (change, job) -> {
                        loads.createLoader(job).applyChange(request, change);
                        return Empty.INSTANCE;
                    });
            return describeTable.apply(request.tableName());
        });
        handlers.register(TableAdministration.APPEND_ROWS, (client, request) -> {
            requireWritable(request.tableName());
            return runCommand(
                    client,
                    "append " + request.tableName(),
                    (change, job) -> loads.createAppender(job).appendFiles(request, change));
        });
        handlers.register(
                TableAdministration.SYNC_TABLE,
                (client, request) -> runCommand(
                        client,
                        "sync " + request.tableName(),
                        (change, job) -> loads.createSynchronizer(job)
                                .synchronizeTable(request.tableName(), request.intervalMillis(), change)));
        handlers.register(
                TableAdministration.LIST_SYNCS,
                (_, _) -> new TableAdministration.SyncList(loads.getScheduler().listSyncs()));
        handlers.register(TableAdministration.DELETE_ROWS, (client, request) -> {
            requireWritable(request.tableName());
            String arguments = "delete " + request.tableName() + " --where " + request.predicate();
            return runCommand(client, arguments, (change, job) -> {
                TableSchema table = change.readLatestTables()
                        .getReadableTable(request.tableName())
                        .getManifest()
                        .schema();
                return PredicatePlanner.readsOnlyRow(table, request.predicate())
                        ? deleteRows(request, change, job)
                        : runDeleteStatement(request, table, createAuthor(arguments), client);
            });
        });
    }

    public LoadCommands getLoads() {
        return loads;
    }

    public List<RunningCommand> listRunningCommands() {
        return commandsByJob.entrySet().stream()
                .map(entry ->
                        new RunningCommand(entry.getValue(), entry.getKey().getProgress()))
                .toList();
    }

    public TableMaintenance getMaintenance() {
        return maintenance;
    }

    public JoinedOrderRepair createOrderRepair() {
        return new JoinedOrderRepair(services, this::createJob, maintenance, viewMaintenance);
    }

    public ViewMaintenance getViewMaintenance() {
        return viewMaintenance;
    }

    public void setAdministratorFlags(Supplier<Map<String, Boolean>> getFlags) {
        services.owners().setAdministratorFlags(getFlags);
    }

    public void setViewPlanner(MaintenancePlanner planner) {
        viewPlanner = planner;
    }

    public void setStatementRunner(StatementRunner runner) {
        statementRunner = runner;
    }

    public ViewCounters getViewCounters() {
        return viewCounters;
    }

    public PlacementWriter getPlacement() {
        return placement;
    }

    public StatementWriter getStatementWriter() {
        return statements;
    }

    public void setLookupTables(Predicate<String> isLookupTable) {
        this.isLookupTable = isLookupTable;
    }

    public void setWriteExecutor(WriteExecutor executor) {
        this.executor = executor;
    }

    /** Reports the progress of {@code command} to {@code client}, and cancels it if that disconnects. */
    private <R> R runCommand(Connection client, String arguments, TableCommand<R> command) throws IOException {
        WriteJob job = createJob();
        commandsByJob.put(job, "table " + arguments);
        Runnable cancelJob = job::cancel;
        client.addCloseListener(cancelJob);
        long intervalMillis = PROGRESS_INTERVAL.toMillis();
        Future<?> reports = client.getEventLoop()
                .scheduleWithFixedDelay(
                        () -> {
                            var _ = client.call(WriteProgress.REPORT_PROGRESS, job.getProgress(), PROGRESS_INTERVAL);
                        },
                        intervalMillis,
                        intervalMillis,
                        TimeUnit.MILLISECONDS);
        try (CatalogChange change = beginChange(() -> job)) {
            change.setClient(client);
            change.getReservations().setCancellationCheck(job::checkCancellation);
            change.setAuthor(createAuthor(arguments));
            R result = command.runCommand(change, job);
            job.getLoadReport().sendTo(client);
            return result;
        } finally {
            commandsByJob.remove(job);
            reports.cancel(false);
            client.removeCloseListener(cancelJob);
        }
    }

    private TableAdministration.RowCounts deleteRows(
            TableAdministration.Deletion request, CatalogChange change, WriteJob job) throws IOException {
        TableSet current = change.readLatestTables();
        TableVersion table = current.getReadableTable(request.tableName());
        RowRemoval removal = new RowRemoval(new FileRewrites(job, services), request.predicate());
        removal.rewriteInAdvance(current, table);
        ManifestRevision revision =
                committer.commitRevision(change, table.getManifest().schema().name(), removal::removeRows);
        return new TableAdministration.RowCounts(0, revision.getRemovedRowCount(), false);
    }

    /** A subquery or a system function needs the catalog of SQL. A subquery conflicts with changes of the tables that it reads. */
    private TableAdministration.RowCounts runDeleteStatement(
            TableAdministration.Deletion request, TableSchema table, CommittedChange.Author author, Connection client) {
        RelationName name = RelationName.parseKey(table.name());
        String sql = "DELETE FROM %s.%s WHERE %s"
                .formatted(
                        SqlIdentifiers.quoteName(name.schemaName()),
                        SqlIdentifiers.quoteName(name.simpleName()),
                        request.predicate());
        return new TableAdministration.RowCounts(
                0, requireNonNull(statementRunner).runStatement(sql, author, client), false);
    }

    private static CommittedChange.Author createAuthor(String arguments) {
        return new CommittedChange.Author(COMMAND_USER, "table " + arguments);
    }

    private CatalogChange beginImport() {
        CatalogChange change = beginChange();
        change.setAuthor(new CommittedChange.Author(COMMAND_USER, "cluster start"));
        return change;
    }

    private CatalogChange beginChange() {
        return beginChange(this::createJob);
    }

    /** Begins a change whose commit maintains the materialized views, with plans of {@code job}. */
    private CatalogChange beginChange(Supplier<WriteJob> job) {
        CatalogChange change = beginPlainChange.get();
        change.addUpdateExtension(createViewUpdater(job));
        return change;
    }

    private ViewUpdater createViewUpdater(Supplier<WriteJob> job) {
        return new ViewUpdater(
                pins,
                blobs,
                () -> requireNonNull(viewPlanner),
                () -> new StateWriter(job.get(), services),
                viewCounters);
    }

    private void requireWritable(String tableName) {
        refuseLookupTable(tableName);
        CatalogUpdate.refuseView(pins.getCurrent().getState(), tableName);
    }

    private WriteJob createJob() {
        return new WriteJob(requireNonNull(executor));
    }

    private void refuseLookupTable(String tableName) {
        if (isLookupTable.test(tableName)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Cannot add or change table " + tableName + ": a lookup table has that name");
        }
    }
}
