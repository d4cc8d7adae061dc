package dev.zaffre.coordinator.stage;

import dev.zaffre.broadcast.BroadcastSettings;
import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.broadcast.LiveWorker;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.SystemClock;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.attempt.AttemptRunner;
import dev.zaffre.coordinator.attempt.Hedging;
import dev.zaffre.coordinator.attempt.HostedRootTask;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.StartFlusher;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.history.SystemTables;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.coordinator.result.MemoryPressure;
import dev.zaffre.coordinator.retry.WorkerHealth;
import dev.zaffre.coordinator.routing.FileOrderService;
import dev.zaffre.coordinator.scheduling.AttemptPlanner;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.coordinator.scheduling.ViewRegistry;
import dev.zaffre.coordinator.stage.DistributedQuery.PinnedPlan;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.lookup.LookupCatalog;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.spool.SpoolSettings;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Plans SQL and runs it on the workers. */
public final class DistributedEngine implements QueryEngine, QueryCatalog {
    private final ExecutionServices services;
    private final CoordinatorStorage storage;
    private final ClusterCatalog catalog;
    private final QueryPlanner planner;

    public DistributedEngine(
            Transport transport,
            TaskHost host,
            Membership membership,
            CoordinatorStorage storage,
            LookupCatalog lookups,
            BarrierPrefetcher lookupBarriers,
            Authenticator authenticator,
            SystemTables systemTables,
            Configuration configuration,
            Metrics metrics) {
        this.storage = storage;
        ImageDirectory images = new ImageDirectory(
                transport, configuration, metrics, this::runSharedBuild, () -> listLiveWorkers(membership));
        EventClock clock = SystemClock.INSTANCE;
        MemoryPressure memoryPressure = new MemoryPressure(clock::getNanos);
        WorkerHealth health = new WorkerHealth(clock);
        membership.trackHealth(health, workerId -> findRack(storage, workerId));
        storage.getReplicaLocations().setBrokenLinkListener(membership::recordBrokenLink);
        services = new ExecutionServices(
                clock,
                storage.getReplicaLocations(),
                storage::pinTablesWithoutLease,
                images,
                lookups.getTimeout(),
                health,
                new ViewRegistry(transport, membership, workerId -> findRack(storage, workerId), clock),
                new AttemptPlanner(
                        storage.getReplicaLocations()::getPlacement,
                        configuration,
                        clock,
                        () -> ThreadLocalRandom.current().nextLong()),
                new AttemptRunner(
                        transport,
                        transport.getSelf().incarnation(),
                        new StartFlusher(transport::flushBatches, clock::getNanos),
                        HostedRootTask.createFactory(host),
                        lookupBarriers,
                        membership),
                new Hedging(configuration, metrics, clock),
                memoryPressure,
                new AdmissionController(configuration, memoryPressure, clock),
                // Unneeded ranges leave half of the permits to the first pages of other results.
                new BandwidthBudget(
                        configuration.get(SpoolSettings.BACKGROUND_RATE),
                        Math.ceilDiv(configuration.get(SchedulingSettings.RUNNING_LARGE_QUERIES), 2),
                        clock::getNanos));
        storage.setVersionPreparer(this::prepareImages);
        new FileOrderService(storage, images).registerHandler(transport);
        storage.setLookupTables(lookups::isReady, lookups::hasTable);
        catalog = new ClusterCatalog(
                lookups, images, membership, storage.getReplicaLocations(), authenticator, systemTables);
        planner = new QueryPlanner(catalog, configuration, configuration.get(BroadcastSettings.MAX_SIZE));
    }

    @Override
    public PreparedQuery prepare(User user, SqlStatement statement, QueryOwner owner, Replanner replanner) {
        return services.attempts()
                .getStartFlusher()
                .trackPlanning(
                        () -> new DistributedQuery(() -> planStatement(user, statement, replanner), owner, services));
    }

    /** Prepares a plan that writes files. The caller keeps {@code tables} pinned until it has ended. */
    public InternalExecution prepareInternalPlan(QueryPlan plan, TableSnapshot tables, QueryOwner owner) {
        return new InternalExecution(
                Stage.createStage(plan, /* isWrite= */ true, tables, services, services.createScope(owner)));
    }

    /** Runs {@code planning} with a planner that sees {@code tables}, and authorizes {@code user}. */
    public <T> T planWith(User user, TableSnapshot tables, BiFunction<QueryPlanner, Catalog, T> planning) {
        return catalog.planWith(user, tables, () -> planning.apply(planner, catalog));
    }

    private PinnedPlan planStatement(User user, SqlStatement statement, Replanner replanner) {
        TableSnapshot tables = storage.pinTables(statement);
        try {
            return new PinnedPlan(
                    catalog.planWith(user, tables, () -> planner.plan(statement)),
                    tables,
                    fallbacks -> replanner.submitPlanning(() -> catalog.planWith(
                            user,
                            tables,
                            () -> fallbacks.restrictPlanner(planner).plan(fallbacks.restrictStatement(statement)))));
        } catch (RuntimeException | Error e) {
            tables.close();
            throw e;
        }
    }

    @Override
    public List<TableSchema> listTables(User user) {
        return readCatalog(user, () -> catalog.getAuthorizer().selectVisibleTables(catalog.listTables()));
    }

    @Override
    public List<Object> readVersions(SqlStatement statement) {
        try (TableSnapshot tables = storage.pinTables(statement)) {
            return List.of(tables.getTables(), catalog.listLookupTables());
        }
    }

    @Override
    public StatementDescription describeStatement(User user, SqlStatement statement) {
        try (TableSnapshot tables = storage.pinTables(statement)) {
            return catalog.planWith(user, tables, () -> planner.describe(statement));
        }
    }

    private <T> T readCatalog(User user, Supplier<T> reader) {
        try (TableSnapshot tables = storage.pinTables()) {
            return catalog.planWith(user, tables, reader);
        }
    }

    private CompletableFuture<List<List<Object>>> runSharedBuild(QueryPlan plan) {
        return new BuildRunner(services, QueryOwner.SYSTEM, new PlanMonitor(false)).run(plan);
    }

    private CompletableFuture<?> prepareImages(TableSnapshot proposed) {

        return services.images()
                .prepareVersions(
                        proposed.listProposedVersions(),
                        new BuildRunner(services, QueryOwner.BACKGROUND, new PlanMonitor(false)));
    }

    private static String findRack(CoordinatorStorage storage, String workerId) {
        ReplicaLocations.Worker worker = storage.getReplicaLocations().findWorker(workerId);
        return worker == null ? "" : worker.rack();
    }

    private static List<LiveWorker> listLiveWorkers(Membership membership) {
        return membership.listPreferredWorkers().stream()
                .map(worker -> new LiveWorker(
                        worker.getId(), worker.getConnection().getPeer().incarnation(), worker.getAddress()))
                .toList();
    }
}
