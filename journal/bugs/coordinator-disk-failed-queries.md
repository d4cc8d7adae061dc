# A coordinator's nearly full disk failed admitted queries

**Found by** an independent test of the core.

**Symptom.** With 50 of 600 MB free on the coordinator, 7 of 100 concurrent top-N queries failed with `DISK_FULL`. So did a single sort
of 600,000 rows for which the planner expected 301.

**Cause.** Sorts and aggregations with a small estimate run in the root task. Its failed spill names no worker to avoid, so it was final.

**Fix.** If no row is delivered, the query runs again with the root's steps on one worker (`QueryPlan.moveRootToWorker`). This also
applies to each fallback plan. All 103 queries of that test now complete.

**Cost.** None without a failed spill. Such a query runs twice, and its rows pass through one more task.

**Test.** `CoordinatorSpillFailureTest`.
