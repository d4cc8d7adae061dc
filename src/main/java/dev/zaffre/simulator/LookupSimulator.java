package dev.zaffre.simulator;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Node;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.SimulatorProtocol;
import dev.zaffre.lookup.source.SimulatorProtocol.Shard;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.http.HttpServer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** A node that simulates a remote key-value store. It serves one shard of Parquet tables, by key alone. */
public final class LookupSimulator implements Node {
    private static final long UPDATE_INTERVAL_MILLIS = 5;

    private final LookupHandler handler;
    private final FaultInjector faults;
    private final MemoryContext memory;
    private final ExecutorService executor;
    /** The event loops' timers have a resolution of a millisecond; this one's is about 60 microseconds. */
    private final ScheduledExecutorService timer;

    private final Transport transport;
    private final HttpServer httpServer;

    /**
     * Loads the tables, and returns once it serves them.
     *
     * @param tableSpecs {@code NAME:KEY_COLUMN}, where NAME is a subdirectory of {@code dataDirectory}
     */
    public LookupSimulator(
            NodeOptions options, Path dataDirectory, List<String> tableSpecs, int shardIndex, int shardCount) {
        if (shardIndex < 0 || shardIndex >= shardCount) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Invalid shard " + shardIndex + "/" + shardCount + ": expected I/N with 0 <= I < N");
        }
        Shard shard = new Shard(shardIndex, shardCount);
        Metrics metrics = new Metrics();
        faults = new FaultInjector(options.configuration());
        // A shard has to fit in memory, whatever share of its machine the node was given.
        memory = new MemoryPool("the machine", Configuration.DEFAULTS.get(NodeSettings.MEMORY)).createContext();
        executor = Executors.newFixedThreadPool(
                options.configuration().get(NodeSettings.CPU_COUNT),
                Thread.ofPlatform().name("zaffre-simulator-", 0).daemon().factory());
        timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("zaffre-simulator-timer").daemon().factory());
        transport = new Transport(options, metrics);
        int updateRate = options.configuration().get(SimulatorSettings.UPDATE_RATE);
        try {
            List<ServedTable> tables = tableSpecs.stream()
                    .map(spec ->
                            new TableLoader(dataDirectory, spec, shard, memory).loadTable(executor, updateRate > 0))
                    .toList();
            memory.getPool().trim();
            handler = new LookupHandler(tables, shard, faults, memory, metrics);
            registerHandlers();
            httpServer = new HttpServer(options, metrics, () -> true);
        } catch (RuntimeException e) {
            stopServing();
            throw e;
        }
        transport.start();
        if (updateRate > 0) {
            startUpdates(updateRate);
        }
    }

    /** Changes a row as {@link SimulatorSettings#UPDATE_RATE} does. Returns false if this shard has none to change for {@code key}. */
    public boolean updateRow(String tableName, Object key) {
        return handler.updateRow(tableName, key);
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
    public void close() {
        httpServer.close();
        stopServing();
    }

    private void startUpdates(int updateRate) {
        AtomicLong elapsedMillis = new AtomicLong();
        Runnable update = () -> {
            long endMillis = elapsedMillis.addAndGet(UPDATE_INTERVAL_MILLIS);
            long startMillis = endMillis - UPDATE_INTERVAL_MILLIS;
            handler.updateRandomRows(updateRate * endMillis / 1000 - updateRate * startMillis / 1000);
        };
        var _ = timer.scheduleAtFixedRate(
                () -> executor.execute(update), 0, UPDATE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void registerHandlers() {
        transport.registerHandler(
                SimulatorProtocol.GET_CHANGES, (_, request, _) -> serveRequest(() -> handler.getChanges(request)));
        transport.registerSyncHandler(SimulatorProtocol.DESCRIBE, (_, shard) -> handler.describeTables(shard));

        transport.registerHandler(SimulatorProtocol.GET_ROWS, (_, request, payload) -> {
            payload.retain();
            return serveRequest(() -> {
                try {
                    return handler.getRows(request, payload);
                } finally {
                    payload.release();
                }
            });
        });
    }

    /** Computes a response on the thread pool, and then holds it, or its error, back for the injected latency. */
    private <R> CompletableFuture<Response<R>> serveRequest(Supplier<Response<R>> action) {
        CompletableFuture<Response<R>> response = CompletableFuture.supplyAsync(action, executor);
        long latencyNanos = faults.drawLatencyNanos();
        if (latencyNanos == 0) {
            return response;
        }
        return response.whenCompleteAsync((_, _) -> {}, completion -> {
            var _ = timer.schedule(completion, latencyNanos, TimeUnit.NANOSECONDS);
        });
    }

    private void stopServing() {
        transport.close();
        executor.close();
        timer.shutdownNow();
        memory.close();
        memory.getPool().trim();
    }
}
