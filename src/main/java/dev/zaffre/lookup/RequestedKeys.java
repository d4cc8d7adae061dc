package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.memory.MemoryContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a {@link CacheCopier} requests from its parent, or as the collector from the store. No query waits for them, so they
 * are dropped if they are too many or their request fails. Only {@link #addKey} may run outside {@link CacheResources#copyExecutor}.
 */
final class RequestedKeys {
    private static final int MAX_KEY_COUNT = 8 * CopyProtocol.MAX_REQUESTED_KEY_COUNT;

    private final CacheResources resources;
    private final RowCache cache;

    @GuardedBy("this")
    private final LongArrayFIFOQueue keys = new LongArrayFIFOQueue();

    private boolean isFetching;

    RequestedKeys(CacheResources resources, RowCache cache) {
        this.resources = resources;
        this.cache = cache;
    }

    synchronized void addKey(long key) {
        if (keys.size() < MAX_KEY_COUNT) {
            keys.enqueue(key);
        }
    }

    synchronized boolean hasFullRequest() {
        return keys.size() >= CopyProtocol.MAX_REQUESTED_KEY_COUNT;
    }

    /** Removes the keys of one request, and returns their frame if there are any. */
    byte @Nullable [] takeFrame() {
        try (MemoryContext memory = resources.client().bufferMemory().createChild()) {
            Batch batch = takeKeys(memory);
            return batch.rowCount() == 0 ? null : Frames.encodeBatch(batch, memory);
        }
    }

    /** Starts to read the keys that are not cached from the store, unless that is in progress or the cache has no room. */
    void fetchRows() {
        if (isFetching || !cache.getPackedCache().hasRoom() || !cache.tryRetain()) {
            return;
        }
        isFetching = true;
        MemoryContext memory = resources.client().bufferMemory().createChild();
        CacheProber prober = CacheProber.createUncounted();
        ProbeResult result = new ProbeResult(cache, memory);
        var _ = CompletableFuture.completedFuture(prober)
                .thenCompose(_ -> requestRows(prober, takeKeys(memory), result))
                .thenRunAsync(() -> prober.installRows(result), resources.copyExecutor())
                .whenComplete((_, _) -> {
                    result.releaseDependencies();
                    memory.close();
                    cache.release();
                    resources.copyExecutor().execute(this::finishFetch);
                });
    }

    private void finishFetch() {
        isFetching = false;
        if (hasFullRequest()) {
            fetchRows();
        }
    }

    private CompletableFuture<?> requestRows(CacheProber prober, Batch batch, ProbeResult result) {
        if (batch.rowCount() > 0) {
            ProbeOptions options = new ProbeOptions(System.nanoTime(), KeyPriority.BULK, ProbeOptions.Route.STORE);
            prober.probeKeys(cache, batch.getColumn(0), batch.rowCount(), options, result);
            cache.getRouter().flushRequests();
        }
        return CompletableFuture.allOf(
                result.listDependencies().stream().map(KeyGroup::getCompletion).toArray(CompletableFuture<?>[]::new));
    }

    private synchronized Batch takeKeys(MemoryContext memory) {
        VectorBuilder builder = new VectorBuilder(cache.getProjection().keyType(), memory);
        while (!keys.isEmpty() && builder.getRowCount() < CopyProtocol.MAX_REQUESTED_KEY_COUNT) {
            builder.appendLong(keys.dequeueLong());
        }
        return new Batch(builder.getRowCount(), List.of(builder.build()));
    }
}
