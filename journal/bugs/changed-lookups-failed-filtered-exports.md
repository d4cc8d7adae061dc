# Changed lookup rows failed a filtered export

**Found by** an independent test of the core, as the remainder of [an earlier bug](suspended-lookup-export-failed.md). If the store changed and a worker was lost,
a partly read export with an inner join to a lookup table, or a filter on its columns, ended with `WORKER_LOST`.

**Cause.** The export resumed by position, and a change adds or removes rows.

**Fix.** `LookupInputs` checks that the result has each lookup's key, and each operand beside a lookup column. Rows that agree in their other columns are then
interchangeable, so fingerprints of those columns match them, and a spooled row need not recur. Lookups are read-committed, so either version is right.

With a tenth of the Redis keys deleted, a tenth added and the others changed before a worker was killed, both of two exports failed before. Both now finish,
with every row of the remaining keys once.

**Cost.** The coordinator decodes these results and writes 8 bytes for each row. Reading about 1.07M rows took 1,240 ms instead of 1,089, as the median of seven runs on a loaded machine.

**A regression.** An independent test of this fix got 67,771 duplicates with `random()` above the join: a changed key shifts the positions from which the values are
drawn, so no row matched. Such a plan, and one that joins a subquery, again resumes only by position. `ResultSequencesTest.spooledRowsMustRecurIfLookupsShiftRandomValues` shows it.

**Still open.** Sorts, limits, unions and joins on lookup columns do not resume after a change. Exports without the key have [their own fix](lookup-export-without-key-failed.md).

**Tests.** `SpoolTargetTest.anExportThatLookupsFilterResumesIfItHasAllTheirInputs`. `ResultSequencesTest` has the expected failure.
