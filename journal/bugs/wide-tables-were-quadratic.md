# A join with a wide table took minutes, and its writes kept every sample

**Found by** running about 45 statements at ten times their usual width, depth and count, 24 at a time, with the default heaps (model-run).

**How it showed.** After many joins of a table with 2,000 columns, a `MERGE` of one row took 97 s. A write of 256 such files sampled every split, which doubled its statistics on the coordinator.
Planning 256 grouping sets over 1,440 columns took 1.6 s.

**Cause.** An image has a section for each column, and for each the builder grouped all 25,000 cached sections to find an earlier version. The rate of a write's sample came from its estimated rows, but each bucket
ends a split. The planner found the position of each column by a linear search.

**Fix.** The cache has an index by series: the `MERGE` takes 5 s. The coordinator reduces the sample to the rate for the splits that were written. Wide layouts have an index too, and the grouping sets take 0.3 s.

The same run showed that a chain of 300 `CASE`s took 25 s, because each branch evaluated the previous step for its own rows, until the batches had one row. A step that every branch reads is now evaluated before them: 5 s.

**Cost.** One map entry for each cached section.

**Test.** `WriteResultTest.sampleOfManyWideFilesIsReduced`. The other three changes affect only speed, and have no test of their own.

A longer run of the same joins [ended a worker](wide-images-ended-a-worker.md).
