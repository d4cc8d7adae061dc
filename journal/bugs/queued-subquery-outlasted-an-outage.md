# A queued query with a subquery waited through an outage without a bound

**Found** by an independent test of the recovery fixes (model-run). While files had no live copy, such a query failed only after it had left its queue, and 16 s more. The promise is 30 s of waiting.

**Cause.** Its subquery might exclude the missing files, so nothing checked the queued plan.

**Fix.** The queued plan is checked without that narrowing, and fails 27.5 s after the fault began or it was submitted, whichever is later. That deadline also holds once it has started. One run failed after 28.1 s.

**Cost.** A query that stays queued through 28 s of an outage now fails with `DATA_UNAVAILABLE`, even if its subquery would have excluded the files.

**Tests.** `RetryBudgetTest` has the deadline, and `RecoveryTest.aQueuedQueryFailsInAnOutageWithoutWaitingForItsPermit` the queued query. They replace an expected failure that demanded the error after about 23 s, at which
time its sibling requires that a query with another subquery is still alive. Only running the subquery tells the two apart, and their `max_running_queries=1` forbids that.
