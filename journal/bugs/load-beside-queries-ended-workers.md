# A load beside queries ended small workers

**Found by** the test on 300 machines (model-run).

**How it showed.** While a day's five views were aggregated beside `steady`, 12 of 300 workers with 4 GB ended within 24 s, with no line in their logs. The load committed, but left
the day uncovered in every view, and some files had no live copy until the workers were restarted.

**Cause.** The kernel ended them for lack of memory. Its log showed that in a repetition on 80 machines, where it ended four workers at 3.84 GB. A worker with full caches had 2.65 GB resident without any query, and its machine 0.7 GB available. The defaults let queries
take another 1.2 GB. They give 50% to caches and 30% to queries, but at this size the heap is 12.5%, and the rest of the JVM and the system took about 18%. The measuring tools, which ran at that time, took some too.
Ordinary queries need so little that the sum showed only when a load followed a long warm-up.

**Fix.** `QueryAllowance`: what queries hold beyond the memory that the caches, the heap and 1 GB for the system leave is taken from the column cache, within 200 ms. From 8 GB on, that is nearly nothing.

Smaller defaults were rejected. The images and lookups of the main job need all of their shares on such a worker, and queries almost never need theirs.

In the [repetition](../eighty-machines.md), the largest worker then reached 3,273 MB instead of 3,760, and none ended.

**Cost.** A small worker reads more columns again during a large write or sort.

**Test.** `QueryAllowanceTest` has the arithmetic, and `ColumnCacheTest` the loan.
