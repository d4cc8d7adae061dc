# A wide table with many buckets ended a worker

**Found by** independent testing of limits (model-run).

**How it showed.** `CREATE TABLE ... WITH (bucket_count = 4096) AS` of 5,000 rows and 2,000 columns ended both workers with `OutOfMemoryError`.

**Cause.** The sort before the writer had a buffer of 400 bytes of heap for each column of each bucket. The writer kept the bounds of each column of each finished file, and
the coordinator decoded those of all workers. None of this was charged.

**Fix.** A sort has at most 8 MB of such buffers, which it reserves. Further buckets share them, and are sorted together with the bucket as the first key. The writer
reserves each file's statistics, and the coordinator measures the results before it decodes them.

Omitting the bounds of most columns would let this statement succeed, but queries of those columns would then read every file.

**Cost.** The statement is now `MEMORY_LIMIT_EXCEEDED`. A table with 20 columns shares buffers only above 1,000 buckets for each task.

**Tests.** `GroupSortOperatorTest.groupsOfWideRowsShareBuffers`, which allocated 909 MB before and 121 MB now, and `WriteResultTest`. The writer's reservation needs a gigabyte of statistics to show, and has no test.
