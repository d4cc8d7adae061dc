package dev.zaffre.worker;

import com.google.common.annotations.VisibleForTesting;
import dev.zaffre.broadcast.ImageStore;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Node;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.DispatchSettings;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.PeerMonitor;
import dev.zaffre.execution.ThreadPriorities;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.storage.StorageSettings.CacheMode;
import dev.zaffre.storage.scan.ColumnCache;
import dev.zaffre.table.WorkerStorage;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportSettings;
import dev.zaffre.transport.codec.RecordCache;
import dev.zaffre.transport.http.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A node that holds data files and runs tasks for any coordinator. */
public final class Worker implements Node {
    private static final double COLUMN_CACHE_SHARE = 0.48;
    private static final double IMAGE_CACHE_SHARE = 0.35;
    /** Small images load within this. For others the worker joins first, because it may hold the only live copy of a file. */
    private static final long MAX_JOIN_DELAY_MILLIS = 1_500;

    private static final long SERVING_NANOS = Duration.ofSeconds(1).toNanos();

    private final Transport transport;
    private final TaskHost host;
    private final DataServices services;
    private final WorkerShutdown shutdown;
    private final BackgroundSummaries summaries;
    private final HttpServer httpServer;
    private final CompletableFuture<?> imageLoad;
    private volatile long burstEndNanos = System.nanoTime() - SERVING_NANOS;

    public Worker(NodeOptions options) {
        this(options, CompletableFuture.completedFuture(null));
    }

    /** Until {@code jitWarmUp} completes and its images are loaded, the worker stores files and votes, but is not ready and is avoided by queries. */
    public Worker(NodeOptions options, CompletableFuture<?> jitWarmUp) {
        Configuration configuration = options.configuration();
        Metrics metrics = new Metrics();
        transport = new Transport(options, metrics);
        ((EventLoopGroup) transport.getScheduler())
                .forEach(eventLoop -> eventLoop.execute(ThreadPriorities::raiseCurrentThread));
        int threadCount = configuration.get(WorkerSettings.THREADS);
        MemoryPool queryPool =
                new MemoryPool(WorkerSettings.MEMORY_LIMIT.key(), configuration.get(WorkerSettings.MEMORY_LIMIT));
        host = new TaskHost(options, transport, queryPool, threadCount, metrics);
        host.setBurstEndListener(() -> {
            transport.flushBatches();
            burstEndNanos = System.nanoTime();
        });
        services = createDataServices(options, transport, queryPool, metrics);
        services.lookups().setCoordinators(options.coordinators());
        services.lookups().setInteractiveLoad(host::isBusyWithInteractiveWork);

        // The coordinator's detector goes first, because it knows whether moving a query is safe.
        Duration peerTimeout =
                configuration.get(DispatchSettings.SUSPICION_TIMEOUT).multipliedBy(2);
        ScanTimer scanTimer = new ScanTimer();
        AttemptRegistry attempts = new AttemptRegistry(new TaskServices(
                transport,
                host,
                services,
                new PeerMonitor(transport, peerTimeout, configuration.get(TransportSettings.LEASE_TIMEOUT)),
                scanTimer,
                new SlowScanLog(),
                new LargePlans(Runtime.getRuntime().maxMemory() / 8, threadCount),
                new RecordCache()));
        transport.start();
        CrashLog.reportLastCrash(options.directory(), transport, options.coordinators());

        imageLoad = services.images().loadActiveImages(options.coordinators());
        CompletableFuture<?> warmUp = CompletableFuture.allOf(jitWarmUp, imageLoad);
        Duration heartbeatInterval = configuration.get(DispatchSettings.HEARTBEAT_INTERVAL);
        shutdown = new WorkerShutdown(transport.getScheduler(), heartbeatInterval, attempts::isEmpty);
        Supplier<Heartbeat> heartbeats = () -> new Heartbeat(
                host.getMemoryArbiter().hasMemoryPressure(),
                shutdown.isStopping(),
                host.getMemoryArbiter().getTaskCount(),
                queryPool.getUsedBytes(),
                scanTimer.getLatencyNanos(),
                !warmUp.isDone(),
                services.lookups().getMissPercentages());
        Supplier<Join> join =
                () -> new Join(transport.getAddress(), threadCount, queryPool.getLimit(), !warmUp.isDone());
        WorkerStorage storage = services.storage();
        List<CoordinatorLink> links = options.coordinators().stream()
                .map(address ->
                        new CoordinatorLink(address, transport, storage, attempts, heartbeats, join, configuration))
                .toList();
        BooleanSupplier isReady = () -> warmUp.isDone()
                && !shutdown.isStopping()
                && storage.whenCaughtUp().isDone()
                && !storage.hasDiskFailed()
                && links.stream().anyMatch(CoordinatorLink::isJoined);
        summaries = new BackgroundSummaries(
                services,
                host,
                () -> isReady.getAsBoolean() ? chooseCoordinator(links) : Optional.empty(),
                configuration.get(StorageSettings.REPORT_INTERVAL),
                metrics);
        httpServer = new HttpServer(options, metrics, isReady);
        imageLoad
                .thenApply(_ -> true)
                .completeOnTimeout(false, MAX_JOIN_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        links.forEach(CoordinatorLink::start);
    }

    @Override
    public NodeAddress getRpcAddress() {
        return transport.getAddress();
    }

    @Override
    public String getHttpUrl() {
        return httpServer.getUrl();
    }

    @Override
    public CompletableFuture<?> whenDrained() {
        return services.storage().whenDrained();
    }

    @Override
    public CompletableFuture<?> beginShutdown() {
        return shutdown.begin();
    }

    @Override
    public void close() {
        httpServer.close();
        summaries.close();
        transport.close();
        host.close();
        services.lookups().close();
        services.images().close();
        services.storage().close();
    }

    /** Returns a future that completes normally, within a bounded time. */
    public CompletableFuture<?> whenImagesLoaded() {
        return imageLoad;
    }

    /** Returns whether a task of an interactive query has ended within the last second. */
    public boolean isServingQueries() {
        return System.nanoTime() - burstEndNanos < SERVING_NANOS;
    }

    @VisibleForTesting
    TaskHost getTaskHost() {
        return host;
    }

    private static Optional<Connection> chooseCoordinator(List<CoordinatorLink> links) {
        return links.get(ThreadLocalRandom.current().nextInt(links.size())).findJoinedConnection();
    }

    private static DataServices createDataServices(
            NodeOptions options, Transport transport, MemoryPool queryPool, Metrics metrics) {
        Configuration configuration = options.configuration();
        String limitName = WorkerSettings.CACHE_LIMIT.key();
        long cacheLimit = configuration.get(WorkerSettings.CACHE_LIMIT);
        MemoryPool columnPool = new MemoryPool(limitName, (long) (cacheLimit * COLUMN_CACHE_SHARE));
        MemoryPool lookupPool = new MemoryPool(
                WorkerSettings.LOOKUP_CACHE_LIMIT.key(), configuration.get(WorkerSettings.LOOKUP_CACHE_LIMIT));
        ImageStore images =
                new ImageStore(transport, options.directory().resolve("images"), configuration, metrics, (long)
                        (cacheLimit * IMAGE_CACHE_SHARE));
        LookupService lookups = new LookupService(transport, configuration, metrics, lookupPool);
        metrics.registerGauge("zaffre_query_memory_bytes", "Memory held for queries.", queryPool::getUsedBytes);
        metrics.registerGauge(
                "zaffre_cache_bytes",
                "Allocated memory of the column, image and lookup caches, without zaffre_broadcast_mapped_bytes.",
                () -> columnPool.getUsedBytes() + images.getAllocatedBytes() + lookups.getCachedBytes());
        WorkerStorage storage = new WorkerStorage(options, transport, columnPool, metrics);
        QueryAllowance allowance =
                QueryAllowance.create(configuration, Runtime.getRuntime().maxMemory());
        ColumnCache columns = storage.getScanResources().getCache();
        images.borrowMemory(
                columnPool.getLimit() / 2,
                imageBytes -> columns.setLentBytes(imageBytes
                        + allowance.computeBorrowedBytes(queryPool.getUsedBytes() + queryPool.getRetainedBytes())));
        boolean isJoinIndexOn = configuration.get(WorkerSettings.JOIN_INDEX) == CacheMode.ON;
        return new DataServices(
                storage,
                images,
                lookups,
                isJoinIndexOn,
                configuration.get(WorkerSettings.AGGREGATE_CACHE) == CacheMode.ON);
    }
}
