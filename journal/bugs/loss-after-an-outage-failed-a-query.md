# One worker's loss failed a query that had outlasted an outage

**Found by** a repetition of the fault audit with seed 105 (model-run). A query waited 15 s for the return of all four workers, and ran for 9 s.
Then one worker was killed, and the query failed at once with `WORKER_LOST`, although every file had a live replica.

**Cause.** Placements without any worker counted in the same series as lost workers. The outage had used up its eight attempts, and its 16 s passed
while the query ran. The test of this case had been [deleted with the earlier retry policy](../relaxed-checks.md#a-third-review).

**Fix.** Failures that no worker has caused have their own series. A placement after a worker's return ends it, up to six times without progress.
Real losses keep their limit of eight attempts, so a query that crashes workers gets no fresh budget from their restart.

**Cost.** In a cluster that loses all its workers, a query that ends them without a crash report can now make eight such attempts, as in a larger one. Not measured.

**Test.** `RetryBudgetTest.aQueryThatHasOutlastedTheLossOfAllWorkersWaitsAgainAtTheNextLoss`. On separate processes, a second loss of both
workers, 9 s after their return, failed a running query at once, and now it waits. The whole audit was not repeated.
