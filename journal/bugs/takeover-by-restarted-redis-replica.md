# A takeover by a restarted Redis replica went unnoticed

An independent test of [the takeover check](redis-cluster-superseded-rows.md) restarted a replica, cut the cluster bus, promoted the replica
and updated a row on it. Queries returned the old value. The same happened if the replica had joined after the worker connected, or had
restarted on another port.

**Cause.** `PrimaryCheck` asked the replicas through the cluster's connection, which keeps a closed link to a node forever and knows only the
nodes of its first topology. A replica whose last request had failed was also not awaited, even if it answered at once.

**Fix.** Each replica has a `ReplicaConnection`, which repeats a failed request on a new connection. The replicas that the primaries list in
a poll are asked too. Only a replica that is silent on a new connection is not awaited, and it is probed in the background until it answers or
refuses. These connections outlive a session, because closing one during a poll made a promoted replica look unreachable.

**Rejected.** Replacing the session whenever a primary lists an unknown node: primaries that disagree about a forgotten node would fail every lookup.

**What remains.** A takeover that no reachable node knows of cannot be detected. A replica that was silent counts as reachable once its probe
is answered, which [may take 8 s](takeover-by-distant-redis-replica.md). Awaiting it in every poll would add 1 s to every query for as long as a replica's host is down.

**Cost.** A replica that falls silent delays one query by 2 s instead of 1 s. Each poll tries to connect to a stopped replica. A replica that
joined later adds a round trip to each poll until the worker reconnects.

**Tests.** `RedisTakeoverTest.aTakeoverByARestartedReplicaIsNoticed`, `aTakeoverByAReplicaThatJoinedLaterIsNoticed` and
`aSilentReplicaDelaysOneCallAndIsAskedAgainOnceItAnswers`.
