# The benchmark's rolling upgrade could not be finalized

**Found by** a run of `benchmarks/rolling-upgrade.sh` (model-run).

**Cause.** `RollingRestart.restartAllNodes` restarted workers and coordinators. The lookup simulator kept the earlier release, and `cluster finalize` refuses while such a node is connected.

**Fix.** It restarts every node. From cluster version 10, the script then finalized, with no failed query and 46 of 46 checked answers right.

**Cost.** The event includes a short outage of the simulated store.

**Test.** `RollingRestartTest`.

## A related report that does not repeat

A note said that a coordinator that is upgraded before its workers cannot write tables with a layout. It concerns `RangeBounds.isRepeated`, which the last release of cluster version 10 already decodes. With that release's workers under this coordinator, appends, `CREATE TABLE AS`, `ALTER TABLE SET`, `COPY`, filtered updates and deletes, and materialized views worked on five layouts. Statements that need row ids, such as `MERGE`, are refused in that order, as documented. Sending the bounds repeatedly to all workers of version 10 would bring back the plans of 17 MB on 300 workers, so that was not done.
