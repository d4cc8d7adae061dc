package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.source.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The cache that the tasks of one join use on one worker. They probe it while the version check is in flight, and emit
 * nothing until it is fresh. If it turns out to be stale, they move to a cache that is younger than the query, which
 * never becomes stale for them. No check is sent while the cache agrees with the versions that the coordinator has read.
 */
final class CacheLease implements AutoCloseable {
    /** A cache, and the version check after which it is either fresh or stale, which may be the coordinator's. */
    record Binding(RowCache cache, CompletableFuture<?> versionCheck, boolean checkedByCoordinator) {}

    private final CacheRegistry registry;
    private final Projection projection;
    private final long freshNanos;
    private final List<String> checkedVersions;

    /** Emitted batches refer to the dictionaries of these caches until the join closes. */
    @GuardedBy("this")
    private final List<RowCache> retainedCaches = new ArrayList<>();

    private volatile Binding binding;

    /** Starts the version check. Rows must have been current at {@code freshNanos}, a System.nanoTime, or later. */
    CacheLease(CacheRegistry registry, Projection projection, long freshNanos, List<String> checkedVersions) {
        this.checkedVersions = checkedVersions;
        this.registry = registry;
        this.projection = projection;
        this.freshNanos = freshNanos;
        RowCache cache = registry.acquireCache(projection, freshNanos);
        retainedCaches.add(cache);
        binding = bindCache(cache);
    }

    Binding getBinding() {
        Binding current = binding;
        boolean isOutdated =
                isUnusable(current.cache()) || (current.checkedByCoordinator() && !isFresh(current.cache()));
        return isOutdated ? replaceBinding(current) : current;
    }

    boolean isFresh(RowCache cache) {
        return cache.getFreshness().isFreshAt(freshNanos)
                || cache.getFreshness().hasOnlyVersions(checkedVersions);
    }

    @Override
    public synchronized void close() {
        retainedCaches.forEach(RowCache::release);
        retainedCaches.clear();
    }

    private synchronized Binding replaceBinding(Binding outdatedBinding) {
        if (binding.equals(outdatedBinding)) {
            RowCache cache = binding.cache();
            if (isUnusable(cache)) {
                cache = registry.acquireCache(projection, freshNanos);
                retainedCaches.add(cache);
            }
            binding = bindCache(cache);
        }
        return binding;
    }

    private Binding bindCache(RowCache cache) {
        Freshness freshness = cache.getFreshness();
        return freshness.hasOnlyVersions(checkedVersions)
                ? new Binding(cache, CompletableFuture.completedFuture(true), true)
                : new Binding(cache, freshness.checkVersions(freshNanos), false);
    }

    private boolean isUnusable(RowCache cache) {
        boolean hasOtherColumns =
                cache.getProjection().columns().size() > projection.columns().size();
        return cache.getFreshness().isStaleAt(freshNanos) || (hasOtherColumns && !cache.isShareable());
    }
}
