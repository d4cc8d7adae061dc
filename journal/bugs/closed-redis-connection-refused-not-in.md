# A closed connection to a Redis primary made NOT IN with a NULL unsupported

**Found by** an independent test that kept a table on one of three primaries and ran `CLIENT KILL` there. The next `NULL NOT IN` was `UNSUPPORTED`, 3 of 3 times.

**Cause.** Connections do not reopen, and a sample ignored the failures of one primary if others answered. So the probe found no row, and was not retried.

**Fix.** A probe that finds no row fails if an established connection has failed. That replaces the session and retries the probe. A primary that is down
has no established connection in the new session, so it is still skipped. The three queries are now right, after 0.4 to 1.2 s.

**Cost.** One reconnection and one more sample, only after an empty sample with a lost connection.

**Tests.** `RedisSourceTest.existenceProbeFindsARowAfterItsPrimaryHasClosedItsConnections` and `existenceProbeOfAnEmptyTableSurvivesTheLossOfAConnectedPrimary`.
