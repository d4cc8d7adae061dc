# The loss of a builder failed a join that had outlasted an outage

**Found by** independent testing of the [separate series for outages](loss-after-an-outage-failed-a-query.md) (model-run). A join waited for the
return of both workers, and then for its broadcast image. The next loss of a worker failed it at once with `WORKER_LOST`.

**Cause.** The failure of an image names no worker, so it counted in the series of the outage. Only a placement ended that series, and a query that
waits for an image has had none.

**Fix.** The next failure of that kind also ends the series, if a worker has returned since it began.

**Cost.** A query whose builders keep being lost and returning, without a crash report, can make up to six more series of attempts. Not measured.

**Test.** `RetryBudgetTest.aQueryThatHasAwaitedAnImageSinceAnOutageWaitsAgainAtTheNextLoss`, and the original case on separate processes.
