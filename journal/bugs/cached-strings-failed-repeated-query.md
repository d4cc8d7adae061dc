# A cached string chunk failed a repeated query

**Found by** an independent test of derived data: with a small `worker.cache_limit`, a query succeeded once and then gave `MEMORY_LIMIT_EXCEEDED`.

**Cause.** The cache admitted a chunk by its compressed size, and its strings then expanded into the cache's pool.

**Fix.** Strings that exceed the largest entry expand into the task's memory, as they do without the cache. No allocation for an entry
fails any more; an entry that outgrows its estimate causes evictions when it is released.

**Cost.** Such chunks are decompressed for each query; not measured.

**Test.** `SmallWorkerMemoryTest.aCachedChunkMayExpandBeyondTheCacheLimit`.
