# The wait for a quiet period delayed the outage timer

**Found by** an independent test of the core.

**Symptom.** With two of three workers paused, a query with a subquery failed after 36 s instead of within 30 s.

**Cause.** After the lease timeout, the subquery's stage was a suspect of `CrashHistory`, and waited 10 s for a quiet period. The stage of the result
had seen no failure, so its 16 s began only after that.

**Fix.** A stage that waits for a turn checks whether its attempt can be placed. If not, a build reports that at once, and a result's stage starts its timer.
For 10 s after a worker's loss, a result's stage also checks this while it waits for an image or a permit. A build does not,
because it would fail at once although its own subqueries may yet exclude the missing files. The same query now fails after 25.9 to 26.4 s.

**Cost.** Such a query no longer outlasts an outage of 26 to 36 s. For 10 s after a loss, a waiting query computes a placement every second.

**Tests.** `RetryPolicyTest.aFailedPlacementStartsTheTimeoutOfAWaitingStage` and `aWaitingBuildReportsAMissingFileButNotAMissingBuilder`.
