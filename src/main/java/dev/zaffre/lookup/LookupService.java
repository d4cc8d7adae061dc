package dev.zaffre.lookup;

import com.google.common.collect.Maps;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.lookup.change.FeedServices;
import dev.zaffre.lookup.change.RelayLog;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.HandlerRegistry;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** The lookup joins of one worker, which share a cache and the requests in flight. */
public final class LookupService implements AutoCloseable {
    /** The rest of the cache pool covers the rounding of allocations, and tables that are being rebuilt. */
    private static final double TABLE_SHARE = 0.85;
    /** The cache also deduplicates the keys in flight. It takes this much from the buffer pool if its share is less. */
    private static final long MIN_CACHE_BYTES = 4 << 20;

    private volatile List<NodeAddress> coordinators = List.of();
    private volatile BooleanSupplier interactiveLoad = () -> false;

    private final LookupThreads threads;
    private final MemoryPool cachePool;
    /** Dictionaries have a fixed size, so they do not compete with the rows for {@link #cachePool}. */
    private final MemoryPool dictionaryPool;

    private final StoreClient client;
    private final OwnerLinks owners;
    private final CacheRegistry registry;
    private final OwnerServer server;
    private final CopyServer copyServer;
    private final CachePreloader preloader;
    private final KeyDemand.History demandHistory = new KeyDemand.History();
    private final Map<String, MissRate> missRatesByTable = new ConcurrentHashMap<>();
    private final ViewSelector viewSelector;
    private final int maxOwnerCount;
    private final Map<String, Duration> maxStalenessByTable;
    private final long taskWindowBytes;

    /** Uses the configured store and all of {@code cachePool}, and serves other workers through {@code transport}. */
    public LookupService(Transport transport, Configuration configuration, Metrics metrics, MemoryPool cachePool) {
        this(
                LookupSources.createSource(transport, configuration),
                transport::connect,
                configuration,
                metrics,
                cachePool,
                OwnerLink.MIN_PING_TIMEOUT,
                hasLoad -> LookupThreads.start(configuration, hasLoad));
        registerHandlers(transport);
    }

    /** Creates a service without peers. */
    public LookupService(LookupSource source, Configuration configuration, Metrics metrics, MemoryPool cachePool) {
        this(
                source,
                address -> {
                    throw new IllegalStateException("No transport for the peer " + address);
                },
                configuration,
                metrics,
                cachePool,
                OwnerLink.MIN_PING_TIMEOUT,
                hasLoad -> LookupThreads.start(configuration, hasLoad));
    }

    /** {@code threadStarter} receives the test of {@link #setInteractiveLoad}. */
    LookupService(
            LookupSource source,
            Function<NodeAddress, Connection> connections,
            Configuration configuration,
            Metrics metrics,
            MemoryPool cachePool,
            Duration minPingTimeout,
            Function<BooleanSupplier, LookupThreads> threadStarter) {
        threads = threadStarter.apply(this::hasInteractiveLoad);
        viewSelector = new ViewSelector(threads.timer()::getNanos);
        MemoryPool bufferPool =
                new MemoryPool(LookupSettings.BUFFER_LIMIT.key(), configuration.get(LookupSettings.BUFFER_LIMIT));
        client = StoreClient.create(
                source, threads, configuration, bufferPool.createContext(), LookupMetrics.register(metrics));
        this.cachePool = cachePool;
        dictionaryPool = new MemoryPool(LookupSettings.BUFFER_LIMIT.key(), bufferPool.getLimit());
        long cacheBytes = (long) (cachePool.getLimit() * TABLE_SHARE);
        owners = new OwnerLinks(connections, threads.timer(), metrics, minPingTimeout);
        CacheBudget budget = new CacheBudget(threads.timer(), Math.max(MIN_CACHE_BYTES, cacheBytes));
        boolean hasShare = cacheBytes >= MIN_CACHE_BYTES;
        CacheResources resources = new CacheResources(
                client,
                owners,
                budget,
                new CachePartitions(budget),
                hasShare ? cachePool : bufferPool,
                hasShare ? dictionaryPool : bufferPool,
                threads.copyThread(),
                new PackedProber(new KeyClaims()));
        registry = new CacheRegistry(
                resources,
                new FeedServices(
                        source,
                        connections,
                        this::listParents,
                        threads.feedThread(),
                        new MemoryPool(LookupSettings.BUFFER_LIMIT.key(), bufferPool.getLimit()).createContext(),
                        configuration.get(LookupSettings.TIMEOUT),
                        FeedServices.Counters.register(metrics)));
        server = new OwnerServer(registry, owners, client, threads.ownerExecutors(), metrics);
        copyServer = new CopyServer(registry, resources);
        preloader = new CachePreloader(registry, resources);
        maxOwnerCount = configuration.get(LookupSettings.OWNER_COUNT);
        maxStalenessByTable = configuration.get(LookupSettings.MAX_STALENESS);
        taskWindowBytes = configuration.get(LookupSettings.TASK_WINDOW);
        metrics.registerGauge(
                "zaffre_lookup_buffer_bytes", "Keys in flight and responses.", client.bufferMemory()::getUsedBytes);
        List<ShardQueue> shardQueues = client.shardQueues();
        metrics.registerGauge(
                "zaffre_lookup_in_flight_requests",
                "Requests that the store has not answered yet.",
                () -> shardQueues.stream()
                        .mapToLong(ShardQueue::getInFlightRequestCount)
                        .sum());
        metrics.registerGauge(
                "zaffre_lookup_bulk_request_limit",
                "Bulk requests that the store currently takes without queueing them.",
                () -> shardQueues.stream().mapToLong(ShardQueue::getBulkLimit).sum());
    }

    /** Returns a service for a coordinator, which relays the changes of the store and runs no join. */
    public static LookupService createRelay(Transport transport, Configuration configuration) {
        return new LookupService(
                transport, configuration, new Metrics(), new MemoryPool(LookupSettings.BUFFER_LIMIT.key(), 0));
    }

    /** Returns the roles of the workers with {@code workerIds}, of which this one has {@code ownIndex}. */
    public PeerTopology createTopology(
            List<String> workerIds, List<NodeAddress> addresses, List<String> racks, int ownIndex) {
        return new PeerTopology(workerIds, addresses, racks, ownIndex, maxOwnerCount, coordinators);
    }

    /** Sets the coordinators of the topologies that are created later. */
    public void setCoordinators(List<NodeAddress> addresses) {
        coordinators = addresses;
    }

    /** Uses the topology of an attempt's view, unless a newer view or that of another coordinator is preferred. */
    public void offerTopology(long coordinatorId, long viewId, Supplier<PeerTopology> topology) {
        viewSelector.offerView(coordinatorId, viewId, () -> setTopology(topology.get()));
    }

    void setTopology(PeerTopology topology) {
        owners.setTopology(topology);
    }

    /** While {@code isBusy} is true, the keys of other workers' batch queries leave the cores to interactive queries. */
    public void setInteractiveLoad(BooleanSupplier isBusy) {
        interactiveLoad = isBusy;
    }

    /** Returns the factory of one join of one query, and requests the barrier that the join needs, if any. */
    public OperatorFactory createJoinFactory(PlanNode.LookupJoin node, FragmentContext fragment) {
        return createJoinFactory(node, fragment, /* isBarrierPushed= */ false);
    }

    /** See {@link BarrierPrefetcher#isBarrierPushed}. */
    public OperatorFactory createJoinFactory(
            PlanNode.LookupJoin node, FragmentContext fragment, boolean isBarrierPushed) {
        CpuAccount account = fragment.cpuAccount();
        return createJoinFactory(node, account.getWorkload(), account.getSubmissionNanos(), isBarrierPushed);
    }

    OperatorFactory createJoinFactory(
            PlanNode.LookupJoin node, Workload workload, long submissionNanos, boolean isBarrierPushed) {
        if (client.shardQueues().isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.LOOKUP_FAILED,
                    "Cannot look up table %s: neither %s nor %s is set on this worker"
                            .formatted(
                                    node.tableName(), LookupSettings.ENDPOINTS.key(), LookupSettings.REDIS_FILE.key()));
        }
        Duration maxStaleness =
                maxStalenessByTable.getOrDefault(node.tableName().toLowerCase(Locale.ROOT), Duration.ZERO);
        long freshNanos = submissionNanos - maxStaleness.toNanos();
        Projection projection = createProjection(node);
        CacheLease lease = new CacheLease(registry, projection, freshNanos, Submission.from(workload), isBarrierPushed);
        MissRate missRate = missRatesByTable.computeIfAbsent(node.tableName(), _ -> new MissRate());
        KeyDemand demand = demandHistory.openDemand(workload, projection);
        // An owner would serve such a key to one worker. In a small cluster, it saves the store a second read for other
        // joins.
        ProbeOptions.Route route = node.hasLocalKeys() && !owners.getTopology().isSmall()
                ? ProbeOptions.Route.STORE
                : ProbeOptions.Route.OWNERS;
        return new OperatorFactory() {
            @Override
            public Operator createOperator(OperatorContext context) {
                return new LookupJoinOperator(
                        node, lease, demand, missRate, route, client.metrics(), taskWindowBytes, context);
            }

            @Override
            public void close() {
                lease.close();
                demand.close();
            }
        };
    }

    /** Returns the recent misses for each hundred looked-up rows, by the name of the table. */
    public Map<String, Integer> getMissPercentages() {
        return Map.copyOf(Maps.transformValues(missRatesByTable, rate -> (int) (100 * rate.getRate())));
    }

    /** Returns the memory of the cached rows and their dictionaries. */
    public long getCachedBytes() {
        return cachePool.getUsedBytes() + dictionaryPool.getUsedBytes();
    }

    /** Frees the caches, each when its last join has closed. */
    @Override
    public void close() {
        threads.shutdown().run();
        client.source().close();
        registry.close();
    }

    void registerHandlers(HandlerRegistry transport) {
        transport.registerHandler(
                OwnerProtocol.GET_ROWS,
                (_, request, _) -> server.serveRows(request).thenApply(Response::of));
        transport.registerHandler(
                CopyProtocol.COPY_ROWS, (caller, request, _) -> copyServer.serveCopy(caller, request));
        preloader.registerHandlers(transport);
        transport.registerSyncHandler(OwnerProtocol.PING, (_, ping) -> {
            server.checkProgress(ping.maxSilenceNanos());
            return Empty.INSTANCE;
        });
        transport.registerHandler(
                BarrierPrefetcher.PREFETCH_BARRIER,
                (_, prefetch, _) ->
                        registry.openFeed(prefetch.id()).prefetchBarrier(prefetch.submission(), prefetch.isPushed()));
        transport.registerHandler(
                RelayLog.PUSH_CHANGES,
                (_, push, _) -> registry.openFeed(push.id()).acceptPush(push));
        transport.registerHandler(
                RelayLog.GET_CHANGES,
                (follower, request, _) -> registry.openFeed(request.id())
                        .relayChanges(follower, request)
                        .thenApply(Response::of));
    }

    /** A worker learns its peers from its first task. Until then, it must not cost the store another copy of each changed row. */
    private List<Optional<NodeAddress>> listParents() {
        PeerTopology topology = owners.getTopology();
        return topology.equals(PeerTopology.ALONE) && !coordinators.isEmpty()
                ? List.of(Optional.of(coordinators.getFirst()), Optional.empty())
                : topology.listParents();
    }

    private boolean hasInteractiveLoad() {
        return interactiveLoad.getAsBoolean();
    }

    CacheRegistry getRegistry() {
        return registry;
    }

    static Projection createProjection(PlanNode.LookupJoin node) {
        return new Projection(node.tableName(), node.input().getOutputTypes().get(node.probeKey()), List.of())
                .withColumns(node.lookupColumns());
    }
}
