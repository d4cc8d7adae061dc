# A takeover went unnoticed during a handshake with a Redis replica

It remained after [the fix for distant replicas](takeover-by-distant-redis-replica.md). With the cluster bus cut, a query returned the old value
if the worker had to connect to the promoted replica, and a proxy added a round trip of 400 or 600 ms, or held new connections for 2.5 s.

**Cause.** A query waited 1 s for the whole handshake.

**Fix.** `HandshakeTimer` sees the channel's bytes and gives each step 1 s. A replica that has not timed out before also gets 4 s in total, or
half of the request's remaining time if that is less. A replaced primary does not, because that would prolong each failover. The four cases now
give `LOOKUP_FAILED` or the new value. The 2 s limit of the probe for `NOT IN` no longer includes this check.

**What remains.** A replica that exceeds those limits cannot be told from a paused one, and is skipped. So is the handshake after one that was
answered but failed, or a distant replica that refuses the user would delay every query.

**Cost.** One run each, on two shared cores. The first two rows include a cold worker's class loading.

| query | before | after |
| --- | --- | --- |
| A worker's first, with a paused replica | 5.2 s | 7.6 s |
| A worker's first, with a replica 900 ms away | 5.3 s | 8.8 s |
| The first after a connected replica is paused | 2.2 s | 2.1 s |
| The first after a replica 400 ms away refuses `CLUSTER NODES` | 1.5 s | 2.5 s |
| Those delayed by 1 to 2 s within 20 s, with a replica 1.5 s away | 3 of 80 | 5 of 73 |

A query can fail if `lookup.timeout` is shorter than the handshake of a replica that answers.

**Tests.** `RedisTakeoverTest.aTakeoverDuringASlowHandshakeIsNoticed` and `aHandshakeIsAwaitedWhileEachOfItsStepsIsAnswered`, and `HandshakeTimerTest`.

## A failed attempt for longer stalls

`RedisTakeoverTest.aTakeoverBehindAStalledHandshakeIsNoticed` gets the superseded row, and is expected to fail. I made `PrimaryCheck` refuse rows while a replica does not
answer and is not yet listed as failing. That passed the test. But with a replica that was merely paused, 3 of 3 lookups failed, the first after 10.8 s;
without the change they succeeded, the first after 2 s. A worker receives the same bytes in both cases: none from the replica, and the old topology from every
other node. So any check that notices this takeover makes each silent replica an outage of its primary, and the change was undone.
