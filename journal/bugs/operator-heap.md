# A pivot exhausted the heap of every worker

**Found by** an independent stress test: one `sum(CASE ...)` for each of 1,461 days, or twelve such queries of 365 days, on 16-core workers.

**Cause.** Each aggregate had 48 KB of scratch arrays in each task. Nothing accounted the heap of operators, so evaluators' row arrays, the
64 KB cache of each `EXTRACT` and compiled patterns could do the same.

**Fix.** The aggregates of a thread share those arrays. The rest is reserved through `MemoryContext.reserveHeap` against a third of the
process's heap: a query that does not fit beside others is retried, and one that cannot fit alone fails with `MEMORY_LIMIT_EXCEEDED`. An eighth
of that share is left to small queries. A smaller batch for wide plans was rejected, because it does not bound the evaluators themselves.

The pivot then survived, but had no page after 60 s for 4M rows on five busy cores. The fixed cost of its evaluators exceeded the 1 ms bound of a
call, so it ran in slices of 4 rows. An operator with many output columns now gets up to 64, and the same query ends in 48 s there.

An independent test of the fix ended workers with 365 `lag` calls, each of which had 32 KB of frame bounds. An operator's calls now share them.

**Cost.** One atomic update when an operator is created or an array grows. The sizes of evaluators are estimates from their fields.

**Test.** `ExpressionLimitsIT.pivotsSucceed`, `WindowOperatorTest` and `OperatorHeapTest`.
