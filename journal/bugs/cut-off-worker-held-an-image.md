# A cut-off worker held the image of a finished join

**Found** by a review of [the release after a silence](cut-off-worker-held-memory.md) (model-run). With a partly read window over a join to a subquery, a worker without a coordinator spilled the window but kept the subquery's image.

**Cause.** The state that the tasks of a fragment share was freed only with the whole attempt. The join's tasks had ended before the first page.

**Fix.** An eviction first frees the shared state of each fragment whose tasks have ended. In one run with a paused coordinator, a worker held 0.9 MB after 6 s instead of 26.2 MB, and the rows matched DuckDB's.

**Cost.** None without a silence.

**What remains.** Both cases need a partly read deferred result that exceeds the spool and half of the coordinator's spill space. Such a query waits for the worker, so only a `LIMIT` can make it `SPOOLED` meanwhile.

- A join whose task is still running keeps its image. Swapping it needs all readers stopped, and those include other attempts and the thread that evaluates build filters. One that was missed would read zeros and answer wrongly, so that was not built.
- Without spare spill space, the memory has the only copy of the rows. The worker cannot tell a partition from a pause, and a pause shorter than the lease must fail no query.

**Test.** `SilentCoordinatorTest`, which has an expected failure for each of the two.
