# A failed optional spill dropped an idle export

**Found** by an independent test of the core.

**Symptom.** On a coordinator whose disk had free bytes but no inodes, an export failed with `DISK_FULL` after its client was idle for 15 s.

**Cause.** After 10 s of backpressure a task moves its frames to disk, only to save memory. It skipped that without free bytes, but threw
any other write error, although the frames were still in memory.

**Fix.** `FrameQueue` keeps the frames of a failed write, and stops spilling. That covers the inboxes and the outbound streams of every
node. The remaining output of a sort, a merge of runs or an aggregation had the same mistake. These consume their rows as they write, so
`SpillFile` keeps the frames of failed optional writes in memory. The operator then stops spilling, and emits the rows that it has moved
before the rest.

Failing each of the 203 required writes of a sort, an aggregation, a window and a partitioned join in turn found no further mistake: each
gave `DISK_FULL`, and freed its memory and files.

**Cost.** Such a query keeps its buffers, as on a full disk.

**Tests.** `FrameQueueTest.framesStayInMemoryIfTheirWriteFails` and `FailedWriteTest`.
