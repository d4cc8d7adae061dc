# Heavy queries in little memory waited until the load ended

**Found by** independent testing of the core (model-run), with 60 clients on four workers of 150 MB.

**Symptom.** Queries of the first second ended after 72 s, when the load did. Some had over 600 retries, and others none.

**Cause.** Nothing on a worker depended on a query's age. New small queries kept the memory above the level at which larger ones are rejected, and preceded the admitted ones for the CPU. The retries had no growing backoff.

**Fix and cost.** See [overdue queries](../overdue-queries.md). In a load of 180 s on two cores, the longest wait was 51 s.

**Tests.** The three tests of overdue queries in `MemoryArbiterTest`, the one in `TaskSchedulerTest`, and `PlanAdmissionTest.theBackoffGrowsWithConsecutiveRejectionsUpToABound`.
