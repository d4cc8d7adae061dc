# Queued queries failed one group after another

**Found by** an independent test of the clients. With `max_running_queries=2` and two of three workers killed, ten queries failed in pairs, the last after 81 s.

**Cause.** A query's outage timer began only with its start, so each pair held its permits for 16 s.

**Fix.** Every 2 s, a query that has not started runs the outage check of a waiting stage. All ten now fail within 20 s.

**Cost.** One placement for each query that waits for 2 s, and more after a worker's loss. A queued query no longer outlasts an outage of over 20 s.

**Test.** `RecoveryTest.aQueuedQueryFailsInAnOutageWithoutWaitingForItsPermit` times out without the fix.

## A queued query failed for files that its subquery excludes

An independent test of this fix found that such a query failed after 20 s in the queue, because the check places the plan before `SubqueryBounds` narrows its scans.
A plan with a subquery image is no longer checked before its start. On real processes, 4 of 4 queries failed before, and 0 of 4 after.
`RecoveryTest.aQueuedQueryOutlastsAnOutageOfFilesThatItsSubqueryExcludes` shows it.

The cost: queued queries with such images that do need the missing files again fail one group after another. Running their subqueries without a permit
would exceed the group's limit, and was not tried. `aQueuedQueryWithASubqueryFailsInAnOutageWithoutWaitingForItsPermit` is expected to fail.

## Workers that stopped on SIGTERM were missed

The same test saw failures after 16, 32, 48 and 65 s, because only a crash repeated the placement. Any absence of a worker now does, at one placement every 2 s
for each queued query. On real processes, the four queries failed within 19 s. No unit test covers this case:
one with an idle query timed out in its own wait for `beginShutdown`, with and without the fix, and was dropped.
