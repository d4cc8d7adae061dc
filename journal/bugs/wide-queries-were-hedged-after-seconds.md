# A query on 300 workers waited seconds for its slowest one

**Found by** the test on 300 machines.

**How it showed.** Half of the workers ended a typical D3 after 84 ms, and the last after 1,987 ms. Its backup started after 500 to 2,100 ms, on up to 115 workers.

**Cause.** An attempt was late only beyond the median tail of its shape, which among 300 workers is that of a straggler. At most 19 workers were avoided, and none by batch queries.

**Fix.** The scans of a wide attempt are late soon after its own quorum, a backup involves only the stragglers' rows, and up to a quarter of the workers can be avoided.
[Slow workers and uneven readers](../slow-workers.md) has the figures, which are from a replay of recorded scan times.

**Cost.** Most wide queries get a small backup, within `query.hedge_budget`. A coordinator keeps up to 256 KB of heap for each running interactive query. The replicas of an avoided worker start with cold caches.

**Test.** `AttemptRaceTest.theScansOfAWideQueryAreHedgedEarlyAlthoughItsTailIsUsuallyLong` and `aBackupForOneStragglerInvolvesOnlyItsRowAndItsReplicas`, `StragglerPenaltiesTest` and `HedgingTest`.
