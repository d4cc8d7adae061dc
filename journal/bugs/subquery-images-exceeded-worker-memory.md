# Subquery images exceeded worker memory

**Found by** an independent test of the core. Of 12 concurrent `NOT IN` queries of 140 MB each, 10 to 12 failed with `MEMORY_LIMIT_EXCEEDED`,
and a worker held 1 GB of its 307 MB. One query with three such joins failed too. After a cancellation or a coordinator's pause, the memory stayed in use for 10 s more.

**Cause.** Images were charged to the pool without a check and to no query, so the only running attempt seemed too large by itself. The
partitioned plan was tried only if a build had failed. A build that ended after its cancellation started a lease that nobody ended.

**Fix.** An attempt reserves the sections that it reads as its own memory before it loads them, so it gets `BUSY` beside others. A lease holds
only the file; the copy in memory exists while a task reads it. Waiting queries therefore hold no memory and cannot deadlock, which
they could if leases were charged. A cancelled build deletes its sections. Any `MEMORY_LIMIT_EXCEEDED` before the first delivered row tries the partitioned plan.

**Cost.** The 12 queries complete with a peak of 264 MB. Queries whose images have equal content are each charged. A query that fails for
another reason of memory may run twice. The page cache of a leased file is not counted, and after a coordinator's pause the file stays for up to one more lease.
Four partitioned joins of 700,000 rows still exceeded a limit of 40 MB, in their exchange buffers.

**Tests.** `SmallWorkerMemoryTest`, `ImageStoreTest.subqueryImageIsQueryMemoryWhileItIsReadAndAFileUntilItsLeaseCloses`.
