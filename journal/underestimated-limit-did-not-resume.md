# A sort over an underestimated limit did not resume

**Found by** an independent test of the core. A partly read sort or aggregation over `LIMIT 150000` of a scan with two `LIKE` filters failed with `WORKER_LOST` after a worker was killed.

**Cause.** The result was estimated at 4,801 rows, and `PinnedLimits` skipped small results that have a sort or an aggregation.

**Fix.** Any limit above 10,000 rows is pinned, whatever the estimate. Both statements now resume on real processes.

**Cost.** Small aggregations over such a limit also count the filtered splits first, which [doubled the time](resumption-depended-on-row-order.md) of a similar statement.

**Test.** `ResultSequencesTest.stepsAboveAnUnderestimatedLimitResume`.
