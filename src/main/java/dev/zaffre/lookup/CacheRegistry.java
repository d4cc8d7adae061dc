package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.FeedServices;
import dev.zaffre.lookup.source.Projection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The current caches of a worker, which share one memory budget. A projection has a cache that a {@link ChangeFeed} tracks.
 * While that has no barriers, it also has an untracked one, which serves only the queries that are older than it.
 */
final class CacheRegistry implements AutoCloseable {
    /** More caches are kept only while they are in use, which bounds the memory of their dictionaries. */
    private static final int MAX_CACHE_COUNT = 16;

    /** Joins stay with a cache while it has more than this many times the pages of one with more columns. */
    private static final int MAX_PAGE_RATIO = 4;

    private record CacheId(Projection projection, boolean isTracked) {}

    private final CacheResources resources;
    private final FeedServices feedServices;
    private final Map<FeedId, ChangeFeed> feedsById = new ConcurrentHashMap<>();

    /** Ordered from the least recently acquired. Each cache has one reference from here. */
    @GuardedBy("this")
    private final SequencedMap<CacheId, RowCache> caches = new LinkedHashMap<>();

    CacheRegistry(CacheResources resources, FeedServices feedServices) {
        this.resources = resources;
        this.feedServices = feedServices;
    }

    /** Returns the feed of a table, which the first call starts. */
    ChangeFeed openFeed(FeedId id) {
        return feedsById.computeIfAbsent(
                id, _ -> new ChangeFeed(id, feedServices, new CacheUpdater(this, id, feedServices.memory())));
    }

    /**
     * Returns a cache with at least the columns of {@code required} that is not known to be stale at {@code nanos}, with a
     * reference for the caller.
     */
    synchronized RowCache acquireCache(Projection required, long nanos, boolean mayTrack) {
        ChangeFeed feed = openFeed(new FeedId(required.tableName(), required.keyType()));
        removeCaches(cache -> cache.getProjection().tableName().equals(required.tableName())
                && cache.getFreshness().isStaleAt(nanos));
        removeReplacedCaches();
        boolean hasBarriers = mayTrack && feed.isAvailable();
        CacheId id = chooseCache(
                required, true, cache -> hasBarriers || cache.getFreshness().isFreshAt(nanos));
        if (!hasBarriers
                && !(caches.containsKey(id) && caches.get(id).getFreshness().isFreshAt(nanos))) {
            id = chooseCache(required, false, _ -> true);
        }
        return retainCache(id, feed);
    }

    /** Returns the tracked cache of exactly {@code projection}, with a reference for the caller. */
    synchronized RowCache acquireExactCache(Projection projection) {
        return retainCache(
                new CacheId(projection, true), openFeed(new FeedId(projection.tableName(), projection.keyType())));
    }

    @GuardedBy("this")
    private RowCache retainCache(CacheId id, ChangeFeed feed) {
        RowCache cache = caches.remove(id);
        if (cache == null) {
            removeUnusedCaches();
            cache = new RowCache(resources, id.projection(), id.isTracked() ? feed : null);
        }
        cache.retain();
        cache.recordUse();
        caches.put(id, cache);
        return cache;
    }

    /** Runs {@code action}, without the lock of the registry, on each cache that the feed {@code id} tracks. */
    void visitTrackedCaches(FeedId id, Consumer<RowCache> action) {
        List<RowCache> trackedCaches;
        synchronized (this) {
            trackedCaches = caches.values().stream()
                    .filter(cache -> isTrackedBy(cache, id))
                    .toList();
            trackedCaches.forEach(RowCache::retain);
        }
        try {
            trackedCaches.forEach(action);
        } finally {
            trackedCaches.forEach(RowCache::release);
        }
    }

    /** Returns the projections of the caches that are large and in use. */
    synchronized List<Projection> listCopiedProjections() {
        return caches.values().stream()
                .filter(cache -> cache.getCopier().hasStarted() && cache.isShareable() && cache.acceptsPushedRows())
                .map(RowCache::getProjection)
                .toList();
    }

    void removeTrackedCaches(FeedId id) {
        removeCaches(cache -> isTrackedBy(cache, id));
    }

    @Override
    public void close() {
        removeCaches(_ -> true);
    }

    private static boolean isTrackedBy(RowCache cache, FeedId id) {
        return cache.getFeed() != null
                && cache.getProjection().tableName().equals(id.tableName())
                && cache.getProjection().keyType().equals(id.keyType());
    }

    private synchronized void removeCaches(Predicate<RowCache> isRemoved) {
        caches.values().removeIf(cache -> {
            if (!isRemoved.test(cache)) {
                return false;
            }
            cache.getFreshness().endTracking();
            cache.release();
            return true;
        });
    }

    @GuardedBy("this")
    private void removeUnusedCaches() {
        List<RowCache> unusedCaches = caches.values().stream()
                .filter(RowCache::isUnused)
                .limit(Math.max(0, caches.size() + 1 - MAX_CACHE_COUNT))
                .toList();
        removeCaches(unusedCaches::contains);
    }

    /** Two caches of one table would each be copied, and would halve each other's memory. */
    @GuardedBy("this")
    private void removeReplacedCaches() {
        List<RowCache> allCaches = List.copyOf(caches.values());
        List<RowCache> replacedCaches = allCaches.stream()
                .filter(cache -> allCaches.stream().anyMatch(other -> replacesCache(other, cache)))
                .toList();
        replacedCaches.forEach(RowCache::markReplaced);
        removeCaches(replacedCaches::contains);
    }

    private static boolean replacesCache(RowCache wider, RowCache cache) {
        return !wider.equals(cache)
                && wider.getCopier().hasStarted()
                && Objects.equals(wider.getFeed(), cache.getFeed())
                && wider.isShareable()
                && cache.isShareable()
                && wider.getProjection()
                        .columns()
                        .containsAll(cache.getProjection().columns())
                && !isMuchLarger(cache, wider);
    }

    private static boolean isMuchLarger(RowCache cache, RowCache other) {
        return cache.getPackedCache().getPageCount()
                > MAX_PAGE_RATIO * other.getPackedCache().getPageCount();
    }

    /** Joins that read different columns share one cache while all those columns fit one word. */
    @GuardedBy("this")
    private CacheId chooseCache(Projection required, boolean isTracked, Predicate<RowCache> isUsable) {
        List<RowCache> candidates = caches.values().stream()
                .filter(cache -> (cache.getFeed() != null) == isTracked && cache.isShareable() && isUsable.test(cache))
                .filter(cache -> cache.getProjection().tableName().equals(required.tableName())
                        && cache.getProjection().keyType().equals(required.keyType()))
                .sorted(Comparator.comparingInt(
                        cache -> -cache.getProjection().columns().size()))
                .toList();
        Optional<RowCache> chosen = candidates.stream()
                .filter(cache -> cache.getProjection().columns().containsAll(required.columns()))
                .reduce((wider, cache) -> isMuchLarger(cache, wider) ? cache : wider);
        if (chosen.isPresent()) {
            return new CacheId(chosen.get().getProjection(), isTracked);
        }
        CacheId requiredId = new CacheId(required, isTracked);
        if (candidates.isEmpty() || !PackedCache.supportsTypes(required) || caches.containsKey(requiredId)) {
            return requiredId;
        }
        CacheId unionId = new CacheId(
                required.withColumns(candidates.getFirst().getProjection().columns()), isTracked);
        RowCache earlierUnion = caches.get(unionId);
        return earlierUnion == null || earlierUnion.isShareable() ? unionId : requiredId;
    }
}
