# A backup attempt took the spill space of its own query

**Found** by a developer, as repeated restarts of a lone query near `execution.spill_limit`.

**Symptom.** Three workers had `worker.memory_limit=32MB` and `execution.spill_limit=15MB`. An interactive aggregation spills 12.2 MB on each.
Of six runs on an otherwise idle cluster, two restarted 2 and 4 times, and two failed with `MEMORY_LIMIT_EXCEEDED` after 12 restarts.

**Cause.** The query is late, so a backup repeats its reducers on the same workers, which doubles the spill files. One of the attempts is `BUSY`,
and each retry was hedged again. The final error means that one attempt alone passed 90% of the limit, presumably because it spilled more
while the other held memory.

**Fix.** A query starts no backup after its first rejection. `MEMORY_LIMIT_EXCEEDED` before the commit counts as a rejection if a backup has started,
so only an attempt that runs alone makes it final. Ten runs all succeeded, nine after one restart and one after two.

**Cost.** A rejected query waits for a late worker as a batch query does. A hedged query that can never fit runs once more before it fails.

**Tests.** `BlockedQueriesTest.aRejectedQueryStartsNoFurtherBackup`, `AttemptRaceTest.exceedingALimitIsFinalOnlyWithoutABackup`.
