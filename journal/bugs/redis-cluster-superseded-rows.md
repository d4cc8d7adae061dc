# A former Redis Cluster primary returned superseded rows

An independent test of the lookup connectors paused a primary, updated a row on its promoted replica, started a query and resumed the former
primary. The query returned the old value.

**Cause.** A worker read the topology only when it connected, and a replaced primary answers until it learns of the failover.

**Fix.** `PrimaryCheck` asks the primaries for `CLUSTER NODES` after the query began, beside the reads. A majority must list the same
primaries as the connection, and none of them may list a key's owner as failed. Any majority includes a voter of a failover. Slot ranges are
not compared, because they change all the time during a resharding. `CLUSTER FAILOVER TAKEOVER` has no vote, so it shows only once the other
primaries have heard of it.

**Cost.** At most one command to each primary for each lookup join and worker; concurrent queries share it. Not measured. Lookups need a
majority of the primaries, also with `cluster-allow-reads-when-down`.

**Test.** `RedisSourceTest.aReplacedPrimaryThatStillServesItsSlotsIsNotRead`.

## Takeovers

A review suspected that gap. With the cluster bus dropping the announcement of a takeover, a query returned the old value. Pausing the
primaries did not show it in four runs.

**Fix.** `PrimaryCheck` also asks each replica. One that lists itself as a primary replaces those that it omits, if its configuration epoch is
higher; without that condition, an isolated former primary would veto its successor. Their keys fail with `LOOKUP_FAILED` until the cluster agrees.
A takeover that no reachable node knows of cannot be detected.

**Cost.** One more command to each replica. A point query's median was 27 ms instead of 18 ms, in one run each with six servers on three
shared cores. A replica that falls silent delays one query by 1 s.

**Test.** `RedisTakeoverTest.aPrimaryThatIsUnawareOfATakeoverIsNotRead`.
