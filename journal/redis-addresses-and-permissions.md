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

## The protocol at `a0f03ee6`

Workers never write. A read-only script reads up to 256 rows with one `HMGET` each, for the columns that a query reads, and stops
at a byte limit. It confirms a key without any of those fields with `HLEN`, or with `HKEYS` while any field has a time to live.
The fields that a query reads from one hash may take an eighth of a worker's Java heap, up to 512 MB. Replies count towards the
server's `maxmemory`, so leave `lookup.max_in_flight_bytes` free on each primary for each worker.

Without the script, and for a row that exceeds its limit or is on a moving slot, a worker sends pipelines. To bound their replies,
it first measures `VARCHAR` and `VARBINARY` fields with `HSTRLEN`, and assumes 64 bytes for any other value and 256 for a field
name of `HKEYS`. A row above `lookup.max_in_flight_bytes` is read alone.

A replaced primary still has its old rows. Each pipeline to a single server therefore ends with `HELLO`, which tells its role. In
a cluster, a worker accepts rows only once a majority of the primaries, asked with `CLUSTER NODES` after the query began, has
confirmed their owner. The replicas are asked too, which reveals a `CLUSTER FAILOVER TAKEOVER` unless the promoted node takes over
1 s to answer a request or a step of a new connection's handshake. Unless the node has timed out before, a handshake may also take
4 s in total, or half of the lookup's remaining time if that is less. A node that exceeds these limits is skipped until it
answers, which a worker notices up to 8 s after a network outage. A worker follows the cluster of its `endpoints`. While none
answers, it accepts a topology only from a node that lists a majority of the last known nodes.
