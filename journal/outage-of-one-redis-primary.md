# One failed Redis Cluster primary failed the keys of the others

An independent test of [the outage timer](lookup-outage-failed-queries-late.md) killed one of three primaries while two clients kept
requesting its keys. After 17 s, 5 of 9 lookups of a healthy primary failed at once.

**Cause.** A cluster counts as one shard, so one timer covered all its primaries.

**Fix.** Each set of primaries that a request needs has its own timer. The last known topology gives that set.

**Rejected.** Always sending one attempt: a call that fails early returns its permit, so the attempts in flight would have no bound.

**Cost.** The keys of a cluster request are encoded and hashed once more; not measured. If a whole cluster is down, requests for a set of
primaries that no other request uses wait for their full timeout.

**Tests.** `LookupFaultTest.aLongOutageOfOneServerDoesNotFailTheKeysOfAnother` and `RedisSourceTest.thePrimariesOfKeysStayKnownInAnOutage`.
