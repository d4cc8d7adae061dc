# A join with long strings exceeded memory

**Found by** an independent stress test: a join to 100 strings of 210 KB gave `MEMORY_LIMIT_EXCEEDED` at 307 MB.

**Cause.** The string of each of a batch's 4,096 rows was decompressed at once. The first guess was `PairJoinOperator`, but a scan that
absorbs the join, a build filter and the unmatched rows of an outer join all do the same.

**Fix.** A long string is decompressed once for a batch. Batches are limited to about 1 MB of codes, by the image's mean row size, and a
scan does not absorb a join for which that limit applies.

**Cost.** Joins that read over 256 stored bytes of each image row run as operators; not measured. Many distinct long strings among far more
short ones can still meet in one batch.

**Test.** `SmallWorkerMemoryTest.aJoinDecompressesFewLongStringsAtOnce`.
