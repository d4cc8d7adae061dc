package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.memory.MemoryPool;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** The current cache of each projection on a worker. The caches share one memory budget. */
final class CacheRegistry implements AutoCloseable {
    /** More caches are kept only while they are in use, which bounds the memory of their dictionaries. */
    private static final int MAX_CACHE_COUNT = 16;

    private final StoreClient client;
    private final MemoryPool tablePool;
    private final MemoryPool dictionaryPool;
    private final List<CachePartition> partitions;

    /** Ordered from the least recently acquired. Each cache has one reference from here. */
    @GuardedBy("this")
    private final SequencedMap<Projection, RowCache> caches = new LinkedHashMap<>();

    CacheRegistry(StoreClient client, MemoryPool tablePool, MemoryPool dictionaryPool, long maxByteCount) {
        this.client = client;
        this.tablePool = tablePool;
        this.dictionaryPool = dictionaryPool;
        this.partitions = Stream.generate(() -> new CachePartition(maxByteCount / PartitionedKeys.PARTITION_COUNT))
                .limit(PartitionedKeys.PARTITION_COUNT)
                .toList();
    }

    /** Returns a cache that is not known to be stale at {@code nanos}, with a reference for the caller. */
    synchronized RowCache acquireCache(Projection projection, long nanos) {
        RowCache cache = caches.remove(projection);
        if (cache != null && cache.getFreshness().isStaleAt(nanos)) {
            cache.release();
            cache = null;
        }
        if (cache == null) {
            removeUnusedCaches();
            cache = new RowCache(client, projection, partitions, tablePool, dictionaryPool);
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
}
