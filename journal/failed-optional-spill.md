# A failed optional spill dropped an idle export

**Found** by an independent test of the core.

**Symptom.** On a coordinator whose disk had free bytes but no inodes, an export failed with `DISK_FULL` after its client was idle for 15 s.

**Cause.** After 10 s of backpressure a task moves its frames to disk, only to save memory. It skipped that without free bytes, but threw
any other write error, although the frames were still in memory.

**Fix.** `FrameQueue` keeps the frames of a failed write, and stops spilling. That covers the inboxes and the outbound streams of every
node. A sort or an aggregation that moves its remaining output to disk consumes its rows as it writes, so its attempt still fails, and is
repeated without that worker.

**Cost.** Such a query keeps its buffers, as on a full disk.

**Test.** `FrameQueueTest.framesStayInMemoryIfTheirWriteFails`.
