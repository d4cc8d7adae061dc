package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryPool;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The current cache of each projection on a worker. The caches share one memory budget. */
final class CacheRegistry implements AutoCloseable {
    /** More caches are kept only while they are in use, which bounds the memory of their dictionaries. */
    private static final int MAX_CACHE_COUNT = 16;

    private final StoreClient client;
    private final MemoryPool tablePool;
    private final MemoryPool dictionaryPool;
    private final CacheBudget budget;
    private final CachePartitions partitions;

    /** Ordered from the least recently acquired. Each cache has one reference from here. */
    @GuardedBy("this")
    private final SequencedMap<Projection, RowCache> caches = new LinkedHashMap<>();

    CacheRegistry(StoreClient client, MemoryPool tablePool, MemoryPool dictionaryPool, long maxByteCount) {
        this.client = client;
        this.tablePool = tablePool;
        this.dictionaryPool = dictionaryPool;
        budget = new CacheBudget(maxByteCount);
        partitions = new CachePartitions(budget);
    }

    /**
     * Returns a cache with at least the columns of {@code required} that is not known to be stale at {@code nanos}, with a
     * reference for the caller.
     */
    synchronized RowCache acquireCache(Projection required, long nanos) {
        removeStaleCaches(required.tableName(), nanos);
        Projection projection = chooseProjection(required, nanos);
        RowCache cache = caches.remove(projection);
        if (cache == null) {
            removeUnusedCaches();
            cache = new RowCache(client, projection, budget, partitions, tablePool, dictionaryPool);
        }
        cache.retain();
        caches.put(projection, cache);
        return cache;
    }

    @Override
    public synchronized void close() {
        caches.values().forEach(RowCache::release);
        caches.clear();
    }

    @GuardedBy("this")
    private void removeUnusedCaches() {
        Iterator<RowCache> iterator = caches.values().iterator();
        while (caches.size() >= MAX_CACHE_COUNT && iterator.hasNext()) {
            RowCache cache = iterator.next();
            if (cache.isUnused()) {
                iterator.remove();
                cache.release();
            }
        }
    }

    /** Joins that read different columns share one cache while all those columns fit one word. */
    @GuardedBy("this")
    private Projection chooseProjection(Projection required, long nanos) {
        List<Projection> candidates = caches.values().stream()
                .filter(cache -> cache.isShareable() && cache.getFreshness().mayBeFreshAt(nanos))
                .map(RowCache::getProjection)
                .filter(other -> other.tableName().equals(required.tableName())
                        && other.keyType().equals(required.keyType()))
                .sorted(Comparator.comparingInt(other -> -other.columns().size()))
                .toList();
        for (Projection candidate : candidates) {
            if (candidate.columns().containsAll(required.columns())) {
                return candidate;
            }
        }
        if (candidates.isEmpty() || !PackedCache.supportsTypes(required) || caches.containsKey(required)) {
            return required;
        }
        Projection union = required.withColumns(candidates.getFirst().columns());
        RowCache earlierUnion = caches.get(union);
        return earlierUnion == null || earlierUnion.isShareable() ? union : required;
    }

    @GuardedBy("this")
    private void removeStaleCaches(String tableName, long nanos) {
        for (RowCache cache : List.copyOf(caches.values())) {
            if (cache.getProjection().tableName().equals(tableName)
                    && cache.getFreshness().isStaleAt(nanos)) {
                caches.remove(cache.getProjection());
                cache.release();
            }
        }
    }
}
