# Deferred results above the spool failed each other

**Found** by an independent stress test (model-run), and [long taken for inherent](spills-failed-admitted-queries.md). Without any fault, three of seven admitted queries failed with `WORKER_LOST`
after their first page. An idle one blocked a drain and large queries until it expired.

**Cause.** A result was exempted from preemption as soon as it filled the spool, while its operators could still grow. When only such results held a worker's spill space, the next write failed.
A spill that only saves memory could fail in the same way, if other queries took the space after it had begun.

**Fix.** Before the first page, each node [bounds and reserves](../results-above-the-spool.md) the space that the attempt may still need. Its remainder then moves to the coordinator. An optional write without space leaves its frame in memory.

**Cost.** A later first page for these results, and a new message in cluster version 11. The journal entry has the numbers.

**Tests.** `DeferredResultTest`, `IdleSortTest` with a random key, `SpillSpaceTest` and `SpoolTargetTest`. The former expected failure demanded 1,200 bytes from a limit of 1,000. Its replacement requires that the second query
cannot begin to deliver until the first has left room for it. Four tests that need a partly read result to stay on its workers now set a small spill limit.
