# A suspended export failed when a profile changed

**Found by** an independent test of the core. An idle export with a left join to Redis was suspended for other queries. After one profile had
changed, it failed with `WORKER_LOST` although no worker was lost.

**Cause.** Suspension required a repeatable order, but resumption also compared the lookup values.

**Fix.** If lookups cannot change which rows an unordered export has, its hashes omit their columns (`LookupColumns`). Lookups are
read-committed, so either value is right. Such an export now also survives a worker's loss after a change.

**Second fix.** With an inner join, a filter on lookup values or a limit, the export was still suspended after others had waited for 10 s, and
could then fail after a change. Once it has delivered rows, it is now never suspended: an admitted query must not fail for the memory of others.
With 32 MB workers and a change of every profile, four of five such exports failed before. Now seven of seven finish, but the last gets no row until the others are read.

**Cost.** One more field in a plan. If idle exports of that kind fill the workers, admitted queries wait until one is read, deleted or expired, and new ones get `BUSY`.

**Tests.** `SpoolTargetTest.anExportResumesAlthoughItsLookupValuesHaveChanged` and `anExportThatLookupsFilterIsNotSuspended`.
