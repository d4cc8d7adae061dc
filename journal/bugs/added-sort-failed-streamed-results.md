# The sort for resumption failed streamed results

**Found by** an independent test of the recovery fixes. A window over 600,000 rows, joined to long descriptions, failed with
`MEMORY_LIMIT_EXCEEDED` under `execution.spill_limit=100MB`. The previous release streamed it.

**Cause.** `RepeatableOrder` sorts the final rows, after joins have widened them, so the workers had to hold the whole result.

**Fix.** After `MEMORY_LIMIT_EXCEEDED` or `DISK_FULL`, a query that has delivered no row runs without the added sorts (`PlanFallback`). So does
its plan with partitioned joins. One fallback for both was rejected: it would partition joins that fit, and leave unsorted the results that could resume.

**Cost.** Such a result may not resume after a worker's loss. A query that fits in no form may run four times instead of twice.

**In a union,** there was no fallback once the client had rows of another branch: one failed after 37,098 of 650,000 rows. Results now
[resume in any order](resumption-depended-on-row-order.md), so a sort is added only below a limit, and never in a union.

**Tests.** `SmallWorkerMemoryTest.anUnorderedResultMayExceedTheSpillLimit`, `ResultSequencesTest.aUnionWithAStreamedBranchNeedsNoAddedSort`.
