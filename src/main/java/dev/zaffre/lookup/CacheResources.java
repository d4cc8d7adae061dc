package dev.zaffre.lookup;

import dev.zaffre.memory.MemoryPool;

/** What all caches of a worker share. */
record CacheResources(
        StoreClient client,
        OwnerLinks owners,
        CacheBudget budget,
        CachePartitions partitions,
        MemoryPool tablePool,
        MemoryPool dictionaryPool) {}
