# A stopped Redis replica made NOT IN with a NULL unsupported

A developer's test of [the takeover check](takeover-during-redis-handshake.md) killed a replica. All 21 runs of a `NULL NOT IN` query without a
matching outer key were then `UNSUPPORTED`.

**Cause.** The client sends `RANDOMKEY` to any node, and one failure discards the sample.

**Fix.** `KeySampler` asks only nodes that have slots. A first version used the connections of the takeover check, which stay closed after a
primary restarts. An independent test found that; the sample now uses those of the reads.

**Cost.** Replicas no longer take a share of the sample's commands; not measured.

**Test.** `RedisTakeoverTest.keysAreSampledWhileAReplicaIsDown` and `keysAreSampledAfterThePollingConnectionHasClosed`.
