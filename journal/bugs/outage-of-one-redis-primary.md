# One failed Redis Cluster primary failed the keys of the others

An independent test of [the outage timer](lookup-outage-failed-queries-late.md) killed one of three primaries while two clients kept
requesting its keys. After 17 s, 5 of 9 lookups of a healthy primary failed at once.

**Cause.** A cluster counts as one shard, so one timer covered all its primaries.

**Fix.** Each set of primaries that a request needs has its own timer. The last known topology gives that set.

**Rejected.** Always sending one attempt: a call that fails early returns its permit, so the attempts in flight would have no bound.

**Cost.** The keys of a cluster request are encoded and hashed once more; not measured. If a whole cluster is down, requests for a set of
primaries that no other request uses wait for their full timeout.

**Tests.** `LookupFaultTest.aLongOutageOfOneServerDoesNotFailTheKeysOfAnother` and `RedisSourceTest.thePrimariesOfKeysStayKnownInAnOutage`.

## A silent primary

A later independent test paused a primary instead. Queries of healthy primaries failed after 24 to 42 s.

**Cause.** Each failed request closed the connection to all nodes, whose replacement waited for the silent one. Those requests also held every permit.

**Fix.** A cluster's connection stays in use until its replacement is open, and is replaced at most twice a second. A request may exceed the
limits of `ShardQueue` if each one in flight needs a server that it does not. In that test, 344 queries of healthy primaries then finished instead
of 126, none failed, and the longest took 9.7 s.

**Cost.** Up to a quarter more requests may be in flight to a cluster, and a reconnection may start 0.5 s later.

**Tests.** `LookupFaultTest.aSilentServerLeavesAPermitForTheKeysOfAnother` and `RedisSourceTest.aClusterConnectionServesUntilItsReplacementIsOpen`.
