# The column cache kept the chunks of deleted files

**Found by** the soak run of the feature audit (model-run).

**Symptom.** Under repeated table changes, a worker's cache grew to its limit, whatever the size of its tables: by 60 MB in four minutes, for tables of 2 MB. Chunks that had been read twice were protected, so they outlasted live data that had been read once.

**Cause.** Only the LRU order removed entries.

**Fix.** The cache indexes its chunks and split aggregates by file, and `FileStore.deleteFile` evicts them. A pinned entry is freed at its release.

**Cost.** One set entry for each cache entry, which only a miss or an eviction touches.

**Test.** `WriteContentionTest.deletedFilesLeaveTheColumnCache`.
