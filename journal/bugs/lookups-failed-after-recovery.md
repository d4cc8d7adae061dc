# Queries failed with `LOOKUP_FAILED` after the store had recovered

The 45-minute soak of `4458f3c` on four cores had 23 `RECOVERY` violations, after 7 of its 15 restarts of the store. 22 queries were
submitted up to 4.1 s after the store was healthy again. The other one took 10 s to be accepted, and failed 5.2 s after the recovery.
All failed within 0.3 s of their first fetch.

**Cause.** A node shares its `OutageTimer`s, version checks and requests among queries. Until the store's first answer reaches that node,
a new query inherits the timeout of earlier ones. The retry on replicas followed at once, so it met the same state. With too few cores,
that first answer took up to 5 s. "No response within 446 ms" was the last attempt of another query's call.

**Fix.** `RetryPolicy` does not end a stage with a timeout of the store until the stage itself is `lookup.timeout` old. It backs off
without a run permit. A longer wait in `RetryingCall` was rejected: it holds that permit, which
[made queries take minutes to fail](lookup-outage-failed-queries-late.md).

**Cost.** In a long outage, a new query fails after 11 s instead of at once, and makes up to three more attempts; up to 11 if an image or
the coordinator's version check fails.

**Test.** `RetryPolicyTest.theTimeoutsOfEarlierQueriesEndAStageOnlyAfterItsOwnLookupTimeout`.
On a cluster of three workers with 30 queries a second and an outage of 35 s, 582 queries failed within 10 s of their submission on
`4458f3c`, and none with the fix. The longest wait was 17 s in both (one run each).
