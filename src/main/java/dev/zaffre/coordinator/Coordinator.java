package dev.zaffre.coordinator;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Node;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.SystemClock;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.coordinator.admission.WriteQueue;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.history.HistoryStore;
import dev.zaffre.coordinator.history.SystemTables;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.coordinator.stage.DistributedEngine;
import dev.zaffre.coordinator.write.ClusterViewPlanner;
import dev.zaffre.coordinator.write.ClusterWriteExecutor;
import dev.zaffre.coordinator.write.WriteEngine;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.lookup.LookupCatalog;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.protocol.flight.FlightApi;
import dev.zaffre.protocol.http.QueryApi;
import dev.zaffre.protocol.monitor.ClusterSummary;
import dev.zaffre.protocol.monitor.MonitorApi;
import dev.zaffre.protocol.postgres.PostgresApi;
import dev.zaffre.spool.Spool;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.http.ConnectionLimiter;
import dev.zaffre.transport.http.HttpServer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A node that admits, plans and schedules queries, spools their results and serves them to clients. */
public final class Coordinator implements Node {
    /** After this time, a coordinator serves although some workers or the lookup store are still missing. */
    private static final long STARTUP_GRACE_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final Transport transport;
    private final TaskHost host;
    private final Membership membership;
    private final CoordinatorStorage storage;
    private final LookupCatalog lookups;
    private final LookupPrefetch lookupPrefetch;
    private final PeerCoordinators peers;
    private final Spool spool;
    private final QueryRegistry registry;
    private final HistoryStore history;
    private final QueryApi api;
    private final FlightApi flightApi;
    private final PostgresApi postgresApi;
    private final HttpServer httpServer;
    private final PlannerWarmUp warmUp;
    private final StatementWarmUp statementWarmUp;
    private final int minimumWorkerCount;
    private final CompletableFuture<Long> jitWarmUpEndNanos;

    /** {@code flightPort} is the port of Arrow Flight SQL; 0 picks a free one. */
    public Coordinator(NodeOptions options, int flightPort) {
        this(options, flightPort, CompletableFuture.completedFuture(null));
    }

    /** Until {@code jitWarmUp} completes, the coordinator votes and accepts table changes, but is not ready. */
    public Coordinator(NodeOptions options, int flightPort, CompletableFuture<?> jitWarmUp) {
        warmUp = new PlannerWarmUp(/* loadsOnly= */ jitWarmUp.isDone());
        jitWarmUpEndNanos = jitWarmUp.thenApply(_ -> System.nanoTime());
        Configuration configuration = options.configuration();
        Authenticator authenticator = new Authenticator(options);
        Metrics metrics = new Metrics();
        minimumWorkerCount = configuration.get(CoordinatorSettings.MINIMUM_WORKERS);
        int threadCount = configuration.get(CoordinatorSettings.THREADS);
        MemoryPool rootPool = new MemoryPool(
                CoordinatorSettings.MEMORY_LIMIT.key(), configuration.get(CoordinatorSettings.MEMORY_LIMIT));
        metrics.registerGauge(
                "zaffre_root_memory_bytes", "Memory held by the root tasks of queries.", rootPool::getUsedBytes);

        transport = new Transport(options, metrics);
        host = new TaskHost(options, transport, rootPool, threadCount, metrics);
        storage = new CoordinatorStorage(options, transport, minimumWorkerCount);
        storage.registerMetrics(metrics);
        membership = new Membership(transport, configuration, metrics, storage::isDrained, storage::hasDiskFailed);
        storage.setFailureDetector(membership::listUnresponsiveWorkerIds);
        lookups = new LookupCatalog(transport, configuration);
        lookupPrefetch = new LookupPrefetch(options, transport);
        membership.addJoinListener(worker -> LookupPrefetch.preloadCaches(worker, membership));
        history = new HistoryStore(options.nodeId(), options.directory().resolve("history"), metrics);
        storage.setChangeListener(history::recordChange);
        SystemTables systemTables =
                new SystemTables(options, transport, history, membership, storage, lookups, authenticator);
        DistributedEngine engine = new DistributedEngine(
                transport,
                host,
                membership,
                storage,
                lookups,
                lookupPrefetch.getPrefetcher(),
                authenticator,
                systemTables,
                configuration,
                metrics);
        storage.setWriteExecutor(
                new ClusterWriteExecutor(engine, storage, membership, ClusterWriteExecutor.COMMAND_OWNER));
        storage.setAdministratorFlags(authenticator::getAdministratorFlags);
        storage.setViewPlanner(new ClusterViewPlanner(engine));
        WriteEngine statements = new WriteEngine(
                engine,
                storage,
                membership,
                new QueryOwners(configuration),
                new WriteQueue(configuration, SystemClock.INSTANCE));
        storage.setStatementRunner(statements::runCommandStatement);
        peers = new PeerCoordinators(transport, options.coordinators(), membership::hasWorkers);
        spool = new Spool(options.directory().resolve("spool"), configuration, metrics);
        statementWarmUp = new StatementWarmUp(
                options.directory(),
                jitWarmUp.isDone() ? Duration.ZERO : configuration.get(NodeSettings.WARM_UP),
                configuration);
        registry = new QueryRegistry(
                warmUp.stopOnFirstQuery(statementWarmUp.sampleStatements(
                        peers.refuseWithoutWorkers(lookupPrefetch.prefetchBarriers(statements)))),
                spool,
                configuration,
                metrics);
        registry.setListener(history);
        api = new QueryApi(authenticator, registry, configuration);
        transport.start();
        ConnectionLimiter limiter = new ConnectionLimiter(configuration, metrics);
        flightApi = new FlightApi(options, flightPort, limiter, authenticator, registry, statements);
        MonitorApi monitor = new MonitorApi(
                authenticator,
                registry,
                user -> ClusterSummary.create(
                        options.nodeId(), isReady(), user, spool, membership.listWorkers(), systemTables),
                systemTables::listLocalRows,
                api);
        postgresApi =
                new PostgresApi(systemTables, authenticator, registry, statements, options.directory(), configuration);
        statementWarmUp.start(engine, this::canRunQueries, membership::areWorkersWarm);
        httpServer = new HttpServer(options, metrics, this::isReady, threadCount, monitor, limiter, postgresApi);
    }

    @Override
    public NodeAddress getRpcAddress() {
        return transport.getAddress();
    }

    @Override
    public String getHttpUrl() {
        return httpServer.getUrl();
    }

    public String getFlightUrl() {
        return flightApi.getUrl();
    }

    @Override
    public CompletableFuture<?> beginShutdown() {
        return registry.beginShutdown()
                .thenCompose(
                        _ -> CompletableFuture.allOf(flightApi.drainConnections(), postgresApi.drainConnections()));
    }

    @Override
    public void close() {
        warmUp.stop();
        statementWarmUp.close();
        httpServer.close();
        api.close();
        registry.close();
        history.close();
        flightApi.close();
        postgresApi.close();
        lookups.close();
        lookupPrefetch.close();
        transport.close();
        host.close();
        spool.close();
        storage.close();
    }

    private boolean isReady() {
        return statementWarmUp.hasEnded() && canRunQueries();
    }

    private boolean canRunQueries() {
        long warmWorkerCount = membership.listWorkers().stream()
                .filter(worker -> !worker.isWarmingUp())
                .count();
        boolean isComplete = warmWorkerCount >= minimumWorkerCount && lookups.isReady();
        return jitWarmUpEndNanos.isDone()
                && warmUp.isLoaded()
                && !registry.isShuttingDown()
                && !peers.mayOnlyPeersHaveWorkers()
                && storage.hasLease()
                && !storage.hasOwnDiskStalled()
                && (isComplete || System.nanoTime() - jitWarmUpEndNanos.join() > STARTUP_GRACE_NANOS);
    }
}
