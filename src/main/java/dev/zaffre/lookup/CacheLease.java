package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.lookup.source.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The cache that the tasks of one join use on one worker. They probe it while their barrier is in flight, and emit nothing
 * until it is fresh. After a gap, or if the barrier fails, they move to a cache that is younger than the query, which never
 * becomes stale for them.
 */
final class CacheLease implements AutoCloseable {
    /** A cache, and the barrier after which it is fresh or must be replaced. */
    record Binding(RowCache cache, CompletableFuture<Boolean> barrier) {}

    private final CacheRegistry registry;
    private final Projection projection;
    private final long freshNanos;
    private final @Nullable Submission submission;
    private final boolean isBarrierPushed;

    /** Emitted batches refer to the dictionaries of these caches until the join closes. */
    @GuardedBy("this")
    private final List<RowCache> retainedCaches = new ArrayList<>();

    private volatile Binding binding;

    /** Requests the barrier. Rows must have been current at {@code freshNanos}, or at {@code submission}. */
    CacheLease(CacheRegistry registry, Projection projection, long freshNanos, @Nullable Submission submission) {
        this(registry, projection, freshNanos, submission, /* isBarrierPushed= */ false);
    }

    /** See {@link BarrierPrefetcher#isBarrierPushed}. */
    CacheLease(
            CacheRegistry registry,
            Projection projection,
            long freshNanos,
            @Nullable Submission submission,
            boolean isBarrierPushed) {
        this.isBarrierPushed = isBarrierPushed;
        this.submission = submission;
        this.registry = registry;
        this.projection = projection;
        this.freshNanos = freshNanos;
        binding = bindCache(/* mayTrack= */ true);
    }

    long getFreshNanos() {
        return freshNanos;
    }

    Binding getBinding() {
        Binding current = binding;
        RowCache cache = current.cache();
        boolean hasOtherColumns =
                cache.getProjection().columns().size() > projection.columns().size();
        boolean isOutdated = (current.barrier().isDone() && !isFresh(cache))
                || cache.isReplaced()
                || (hasOtherColumns && !cache.isShareable());
        return isOutdated ? replaceBinding(current) : current;
    }

    @SuppressWarnings("ReferenceEquality") // A future has only its identity.
    boolean isBarrier(CompletableFuture<?> blocker) {
        return binding.barrier() == blocker;
    }

    boolean isFresh(RowCache cache) {
        Binding current = binding;
        return cache.getFreshness().isFreshAt(freshNanos)
                || (cache.equals(current.cache())
                        && current.barrier().getNow(false)
                        && cache.getFreshness().isTrackedAt(freshNanos));
    }

    @Override
    public synchronized void close() {
        retainedCaches.forEach(RowCache::release);
        retainedCaches.clear();
    }

    private synchronized Binding replaceBinding(Binding outdatedBinding) {
        if (binding.equals(outdatedBinding)) {
            binding = bindCache(/* mayTrack= */ outdatedBinding.barrier().getNow(true));
        }
        return binding;
    }

    private synchronized Binding bindCache(boolean mayTrack) {
        RowCache cache = registry.acquireCache(projection, freshNanos, mayTrack);
        retainedCaches.add(cache);
        ChangeFeed feed = cache.getFeed();
        if (feed == null || cache.getFreshness().isFreshAt(freshNanos)) {
            return new Binding(cache, CompletableFuture.completedFuture(true));
        }
        return new Binding(
                cache,
                isBarrierPushed && submission != null
                        ? feed.awaitPushedBarrier(freshNanos, submission)
                        : feed.requestBarrier(freshNanos, submission));
    }
}
