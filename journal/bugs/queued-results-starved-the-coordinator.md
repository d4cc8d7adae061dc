# Queued results took the coordinator's spill space and memory

**Found** by an independent test of [the queue for unrepeatable results](idle-unrepeatable-results.md). No release had either bug.

## Spill space

Six idle unions held 147 MB of an `execution.spill_limit` of 200MB. An aggregation whose root task spills had no row after 45 s and 104 restarts.

**Cause.** Each `BufferingSink` took up to half of the free space, so several approached 80% of the limit. No query can preempt their files.

**Fix.** A queue accepts rows only while the node's spill files are below a tenth of the limit and of the free disk. The unions hold 20 MB,
and the aggregation takes 0.9 s without a restart.

**Cost.** Fewer results fit. The others keep their workers, and a union then delivers its first rows early, both as before the queue existed.

**Second fix.** A root task that needed 80% to 90% of the limit still waited for the queued results. Beside such a task, they now count toward the
last tenth of the limit. With a limit of 44MB, an aggregation that spills 36.7 MB had no row after 45 s and 109 restarts, and took 1.4 s without one in the first run. Three later runs still waited, as described below.
While it runs, less of that tenth is left for other users.

**Still open.** A sort that already emits may use the whole limit, so it waits if it needs over 90% of it. So does a root task that needs over 90% of the
free disk. Each idle result also spills about 1 MB of received frames outside that tenth, after 10 s or when memory is scarce, which lowers both thresholds.
After 13 s, the six unions held 10.3 MB of the 44MB, and the aggregation waited again. It also waited in two runs on busy cores that began after 3 s,
presumably for the same reason.
Moving such a root task to a worker was analysed without code:
a worker with a smaller limit would turn the wait into a failure.

## Memory

A drain beside 24 idle exports left up to 14.7 MB of a `coordinator.memory_limit` of 24MB allocated, and was still waiting after 20 s.

**Cause.** All results read ahead at once. Each stopped when memory was scarce but kept its resident frames, which sustained the scarcity.

**A failed attempt.** Spilling those frames, with no other change, ended that drain in 13 s. With 56 exports and 16MB, however, root memory reached
17.6 MB, and at least ten partly delivered results restarted, which can fail them.

**Fix.** A queue spills all its frames when it reads ahead or memory is scarce, and only one result of a coordinator reads ahead at a time.
The drains end after 28 s (24 exports) and 58 s (56 exports), without a restart, and leave no root memory allocated.
In one of two runs with 56 exports, one fetch of 20,000 rows got `PAGE_TOO_LARGE` from the spool, which had committed 58 of its 60 MB. That was [another bug](small-results-took-the-page-reserve.md).

**Second fix.** Such a drain took about 1 s for each export, because the next result noticed the free permit only at its task's periodic check.
Releasing the permit now wakes the blocked tasks. The drain beside 24 exports takes 5.6 s instead of 25 s.

**Tests.** `BufferingSinkTest`: `idleResultsLeaveMostSpillSpaceToOtherQueries`, `anIdleQueueReleasesScarceMemory`, `oneResultReadsAheadAtATime`,
and `idleResultsDelayNoQueryThatFitsAlone`. `SpillSpaceTest.queuedResultsDelayNoSortThatFitsAlone` is the expected failure.
