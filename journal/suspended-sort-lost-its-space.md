# A suspended sort lost its space to younger queries

**Found by** an independent test of the recovery fixes. A client read one page of a sort and of two younger sorts with `random()`. The first
then stopped near row 600,000 of 900,000 until the others were deleted.

**Cause.** The idle sort was suspended for queries that, once they deliver rows, are neither suspended nor preempted.

**Fix.** The rejection of such a query no longer suspends a partly delivered sort, unless its result has a limit of up to 10,000 rows.

**Cost.** Those queries wait for idle sorts, as in the previous release.

**Still open.** They can take the space while a sort is suspended for a third query. `SpillSpaceTest` has the expected failure; a fix was not tried.

**Test.** `SpoolTargetTest.anIdleSortIsSuspendedOnlyForQueriesThatReleaseTheirWorkers`.
