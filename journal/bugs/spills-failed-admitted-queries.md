# Admitted queries failed because others spilled

**Found by** an independent stress test. With tables on 55% of the disks, up to 7 of 8 window queries that each succeed alone failed with
`DISK_FULL`. Under small limits, partly read aggregations failed with `WORKER_LOST` although no worker had left. One query restarted 407 times.

**Cause.** The query that asked last was the one to fail, whatever its age and whether or not its client had rows. A disk that other
queries' spill files filled counted as a faulty disk.

**Fix.** An attempt carries its query's submission time, and whether its result is repeatable. `Preemption` aborts the youngest
restartable holders in favour of an older query or of one that emits an unrepeatable result. The latter also gets the top of the
memory limit, and an eighth more than the operators' heap. A full disk is `BUSY` if the files of others would make room; those now count until
they are deleted. A query that needs 80 to 90% of the limit, and so fits alone, now also waits instead of failing.

**Rejected.** Waiting for the aborted queries inside the allocation: they need the same threads to end. Protecting every sort that
emits: the sort below a `max()` delivers nothing, and would keep its space from the queries that do.

**Cost.** Two optional fields in the start message. A limit can be exceeded until the aborted queries have ended. Speed was not measured.
If unrepeatable results alone fill a limit, one of them is still restarted and may fail.

**What remains.** Most results are now [repeatable](resumption-depended-on-row-order.md), and a restart costs them only time. The others are mainly sorts,
aggregations and windows over lookups or floating-point sums. If two of them have delivered rows, and each needs more of a full limit, a worker can
only exceed the limit, let both wait forever, or restart one. Each breaks a promise. Admission cannot exclude that state, because the need depends on rows
that have not been read; it would have to admit one such query at a time, where the workload has up to 20 exports with lookups.
`SpillSpaceTest` has the expected failure.

**Reproduction.** Two workers with `worker.memory_limit=48MB`, `execution.spill_limit=64MB` and `spool.disk_limit=4MB` ran eight queries over 600,000 rows,
all with floating-point sums and `random()`: two sorts, two windows, and four unions of a small and a large aggregation. Up to all four unions failed with
`WORKER_LOST` after a first page of 100 rows: their second branch grows after the first has delivered. No plain sort, window or aggregation failed in any run.

**A failed attempt.** Above a fraction of the spill limit, such a query paused for up to 30 s at a time while an older one held space.
With a fraction of 50%, one of the four unions still failed; with 15%, on busier cores, all four did. A paused query keeps what it holds, and whether
memory or spill space ended those attempts was not determined. The change was dropped.

**Fix for unions.** `BufferingSink` withholds the rows of an unrepeatable union until each branch that is not a plain scan has sent a frame. Until then,
a restart costs only time. With three workers (`worker.memory_limit=32MB`, `execution.spill_limit=30MB`) and 1.2M rows, five of six such unions failed with
`WORKER_LOST` before, and none after. The first page of such a union now waits for its slowest aggregation: 1.5 to 7.9 s instead of 0.3 to 3.6 s.
A second run on overloaded cores had no failure either, with first pages after 8 to 32 s and up to 142 restarts.
A branch without rows sends no frame, so the wait also ends at 64 MB of withheld rows, or without spill space on the coordinator. Beyond that, and for a query
that still grows after its first rows, the bug remains.

**Tests.** `SpillSpaceTest`, `BufferingSinkTest`, `MemoryArbiterTest.aQueryThatIsNotRestartableTakesTheMemoryOfAnother`.
