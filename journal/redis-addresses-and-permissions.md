# Redis: announced addresses, unmeasured replies and silent takeovers

**A cluster was unusable through a host name.** The client library keys each node's view of the topology by the address that the node announces, so no
view matched an endpoint. Matching the aliases of a view's own node fixed a host name as the endpoint, but not an address beside announced host names:
the library asks that node twice, and keeps one of the two views. `EndpointClusterClient` now asks the endpoints separately, at the same time as the other nodes.

**A redirection without a host** (`ASK 5156 :6380`) was rejected by the library. `ReplyFilter` inserts the connection's host.

**A user without `HSTRLEN` or `HLEN`** read rows of an assumed 128 KB, so larger ones could make the server evict rows, which then counted as absent.
Reading such rows one at a time would be safe, but costs a round trip for each key. The user is refused instead, with the commands to grant, and the
[fallbacks](bugs/redis-user-without-hlen-was-refused.md) are gone.

**A takeover by a silent node** is a documented limit. A worker receives [the same bytes](bugs/takeover-during-redis-handshake.md) as from a replica that is down, for
any length of time. Refusing both would make the loss of any replica an outage of its primary.

**Tests.** `RedisClusterAddressTest`, `RedisPipelineTest.aUserWhoMayNotMeasureRepliesIsRefused`.
