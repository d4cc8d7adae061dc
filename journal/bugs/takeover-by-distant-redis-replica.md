# A takeover by a distant Redis replica went unnoticed

An independent test of [the takeover check](takeover-by-restarted-redis-replica.md) put a TLS replica behind a round trip of 450 ms, cut the
cluster bus, promoted the replica and updated a row on it. Queries returned the old value.

**Cause.** TCP, TLS, the client's handshake and `CLUSTER NODES` together exceeded the 2 s of a probe, which then closed the connection and
started again. The replica counted as silent forever.

**Fix.** A probe may take 8 s. At 450 ms and at 900 ms, the queries now fail with `LOOKUP_FAILED`.

**What remained.** A query waited only 1 s for a new connection, so it could miss a takeover during that handshake. A paused replica also
accepts TCP connections, so waiting for the whole probe would delay a query by 8 s of the 11 s of `lookup.timeout` whenever a replica falls
silent. Waiting only while handshake bytes arrive needs a handler in the client's channel; [that came later](takeover-during-redis-handshake.md).

**Cost.** A handshake that a network outage interrupts is repeated after 8 s instead of 2 s.

**Tests.** `RedisTakeoverTest.aTakeoverByAReplicaWithASlowHandshakeIsNoticed`.
