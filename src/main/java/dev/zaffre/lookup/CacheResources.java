package dev.zaffre.lookup;

import dev.zaffre.common.EventClock;
import dev.zaffre.memory.MemoryPool;

/** What all caches of a worker share. {@code copyExecutor} has one thread, to which {@code copyProber} is confined. */
record CacheResources(
        StoreClient client,
        OwnerLinks owners,
        CacheBudget budget,
        CachePartitions partitions,
        MemoryPool tablePool,
        MemoryPool dictionaryPool,
        EventClock copyExecutor,
        PackedProber copyProber) {}
