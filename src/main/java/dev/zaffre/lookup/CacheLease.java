package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.source.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The cache that the tasks of one join use on one worker. They probe it while the version check is in flight, and emit
 * nothing until it is fresh. If it turns out to be stale, they move to a cache that is younger than the query, which
 * never becomes stale for them.
 */
final class CacheLease implements AutoCloseable {
    /** A cache, and the version check after which it is either fresh or stale. */
    record Binding(RowCache cache, CompletableFuture<?> versionCheck) {}

    private final CacheRegistry registry;
    private final Projection projection;
    private final long freshNanos;

    /** Emitted batches refer to the dictionaries of these caches until the join closes. */
    @GuardedBy("this")
    private final List<RowCache> retainedCaches = new ArrayList<>();

    private volatile Binding binding;

    /** Starts the version check. Rows must have been current at {@code freshNanos}, a System.nanoTime, or later. */
    CacheLease(CacheRegistry registry, Projection projection, long freshNanos) {
        this.registry = registry;
        this.projection = projection;
        this.freshNanos = freshNanos;
        RowCache cache = registry.acquireCache(projection, freshNanos);
        retainedCaches.add(cache);
        binding = bindCache(cache, freshNanos);
    }

    Binding getBinding() {
        Binding current = binding;
        return current.cache().getFreshness().isStaleAt(freshNanos) ? replaceBinding(current) : current;
    }

    boolean isFresh(RowCache cache) {
        return cache.getFreshness().isFreshAt(freshNanos);
    }

    @Override
    public synchronized void close() {
        retainedCaches.forEach(RowCache::release);
        retainedCaches.clear();
    }

    private synchronized Binding replaceBinding(Binding staleBinding) {
        if (binding.equals(staleBinding)) {
            RowCache cache = registry.acquireCache(projection, freshNanos);
            retainedCaches.add(cache);
            binding = bindCache(cache, freshNanos);
        }
        return binding;
    }

    private static Binding bindCache(RowCache cache, long freshNanos) {
        return new Binding(cache, cache.getFreshness().checkVersions(freshNanos));
    }
}
