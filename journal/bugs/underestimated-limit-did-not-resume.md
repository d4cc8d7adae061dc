# A sort over an underestimated limit did not resume

**Found by** an independent test of the core. A partly read sort or aggregation over `LIMIT 150000` of a scan with two `LIKE` filters failed with `WORKER_LOST` after a worker was killed.

**Cause.** The result was estimated at 4,801 rows, and `PinnedLimits` skipped small results that have a sort or an aggregation.

**Fix.** Any limit above 10,000 rows is pinned, whatever the estimate. Both statements now resume on real processes.

**Cost.** Small aggregations over such a limit also count the filtered splits first, which [doubled the time](resumption-depended-on-row-order.md) of a similar statement.
Over a range join, an independent test measured 29 s instead of 6 s. The count of a single split now stops at the limit; one run then took 11 s, and 2 to 4 s without pinning.

**Test.** `ResultSequencesTest.stepsAboveAnUnderestimatedLimitResume`.
