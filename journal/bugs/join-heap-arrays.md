# One query with many joins ended a worker

**Found** by reading the code for heap that no limit covers, and reproduced on a worker with 64 threads.

**Symptom.** A `UNION ALL` of 24 branches with eight left joins each ended the worker with `OutOfMemoryError`. So did 200 branches with one
lookup of 14 columns each, if `worker.memory_limit` was 8 GB.

**Cause.** Each join of each task kept up to six int arrays of a batch's length on the Java heap, or 96 KB. A lookup kept more, and a further
32 KB for each column in `PackedProber`; a scan that absorbs a join kept 16 KB for each column. None of them was accounted.

**Fix.** `JoinHeap` accounts the arrays of joins and lookups, and shortens those of new operators as a quarter of the heap fills. Only the
shortest length counts against the limit that refuses a query. `PackedProber` has one array for all columns, and the mappers of a scan share
the arrays of their thread. The first query now gives its result. The second, of 1.4 billion rows, was still running after 55 s.

**A first attempt** charged the arrays to the expressions' share. The early joins then took most of it, and the second query was refused.

**Cost.** Beyond a sixth of the heap, or about 550 lookup tasks on a default worker, new operators take smaller batches. Storing looked-up
rows reads their codes twice. Neither was measured.

**A lead that was no bug.** A worker's pruning does not notice a cancellation, but a statement's 10,000 operators bound it. A whole query with
2,000 comparisons over 6,000 splits took 0.07 s of a worker's CPU.

**Tests.** `BroadcastJoinTest.joinTakesSmallBatchesIfTheHeapIsScarce` and `PackedCacheTest.lookupProbesSmallRangesIfTheHeapIsScarce`.
