# A suspended export failed when a profile changed

**Found by** an independent test of the core. An idle export with a left join to Redis was suspended for other queries. After one profile had
changed, it failed with `WORKER_LOST` although no worker was lost.

**Cause.** Suspension required a repeatable order, but resumption also compared the lookup values.

**Fix.** If lookups cannot change which rows an unordered export has, its hashes omit their columns (`LookupColumns`). Lookups are
read-committed, so either value is right. Such an export now also survives a worker's loss after a change.

**Still open.** With an inner join, a filter on lookup values or a limit, the export is suspended only after others have waited for 10 s, and
may then fail after a change. Never suspending it would let one idle client block a full cluster for 30 minutes.

**Cost.** One more field in a plan. Queries wait 10 s instead of 1 s for the memory of those other exports.

**Tests.** `SpoolTargetTest.anExportResumesAlthoughItsLookupValuesHaveChanged` and `anExportThatLookupsFilterIsSuspendedOnlyOnceQueriesAreRefused`.
