# Queued queries failed one group after another

**Found by** an independent test of the clients. With `max_running_queries=2` and two of three workers killed, ten queries failed in pairs, the last after 81 s.

**Cause.** A query's outage timer began only with its start, so each pair held its permits for 16 s.

**Fix.** Every 2 s, a query that has not started runs the outage check of a waiting stage. All ten now fail within 20 s.

**Cost.** One placement for each query that waits for 2 s, and more after a worker's loss. A queued query no longer outlasts an outage of over 20 s.

**Test.** `RecoveryTest.aQueuedQueryFailsInAnOutageWithoutWaitingForItsPermit` times out without the fix.
