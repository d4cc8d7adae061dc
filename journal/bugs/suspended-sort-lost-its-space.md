# A suspended sort lost its space to younger queries

**Found by** an independent test of the recovery fixes. A client read one page of a sort and of two younger sorts with `random()`. The first
then stopped near row 600,000 of 900,000 until the others were deleted.

**Cause.** The idle sort was suspended for queries that, once they deliver rows, are neither suspended nor preempted.

**Fix.** The rejection of such a query no longer suspends a partly delivered sort, unless its result has a limit of up to 10,000 rows.

**Cost.** Those queries wait for idle sorts, as in the previous release.

Sorts with `random()` over a scan, like those of this case, are now [repeatable](resumption-depended-on-row-order.md), so an older sort preempts them.

**Still open.** A sort over lookups or floating-point sums can take the space while another is suspended for a third query. The suspended one then waits, and
does not fail. If only one of the two fits, one must wait for the other's idle client or be dropped: keeping the space free for the suspended sort only
moves the wait to the other admitted query, so I did not build that. The other sort now
[moves to its coordinator](idle-unrepeatable-results.md) if it fits there. `SpillSpaceTest` has the expected failure.

**Test.** `SpoolTargetTest.anIdleSortIsSuspendedOnlyForQueriesThatReleaseTheirWorkers`.
