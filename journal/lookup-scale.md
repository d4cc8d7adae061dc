# Lookups from 1,000 workers, and a second store

Figures are from a shared machine (load average 20 to 60).

## Version checks

Every worker asked every shard for its data version in every query. At 40 queries a second and 1,000 workers that is
40,000 requests a second to each shard, even when every key is cached, and more shards do not lower it.

| option | verdict |
| --- | --- |
| Check only the shards that a query has cache hits from | Still all shards, once the cache is warm |
| The store grants a lease on its version | No round trip at all, but only a store built for it can |
| The coordinator checks once and sends the versions with the query | Chosen: 40 requests a second to each shard |

The coordinator's check comes before the scan instead of beside it, so up to 8 workers still check for themselves. Its answer
holds for that query alone: marking the cache as confirmed would also vouch for a query that began after the check but reached
the worker first. A worker that meets another version falls back to its own check, since versions have no order.

## Small requests

`SimulatorBenchmark`: one core, 1,000 connections, 16 keys for each request. After warm-up a request cost 82 to 90 µs of
CPU in one run (12,000 a second) and 63 to 111 µs in another (8,000 a second). In the profile of the second, 20% was `writev`
and `read` and 15% the lookup itself; the JIT compiler was still at work. The simulator was left as it is.

A shard therefore saturates a core at about 12,000 requests a second, which 300 workers reach with 40 cold queries a second.
Holding every request for a few milliseconds would merge little, as queries are 25 ms apart. Instead a worker keeps one small
request for each core in flight to a shard, and later keys wait up to 100 ms for it to return. That costs nothing while the store
is fast, and lowers the rate when it is not. The effect on a real cluster was not measured.

Not built: looking up at the inner nodes of the gather tree, which would divide the requests by the fan-in.

## Loading a shard

A simulator encoded all 20M profiles and dropped those of other shards when inserting. Selecting the rows first took shard
1 of 8 from 19.9 s to 9.6 s on one core (one run each); the whole table takes 20 to 23 s. Loading the rows is now 31% of that
time, half of it Parquet decoding, and most of the rest is JVM start-up and compilation.

## Redis

- **Lettuce**, because it is asynchronous and runs on the Netty that is already there. Its reconnection is off: it would
  replay commands beside our own retries. Any connection error drops the connection, and in a cluster also the slot map.
- **Sharding is Redis Cluster.** With a list of independent servers, a hash function that differs from the writer's would
  turn rows into absent keys without an error. A cluster node answers `MOVED` instead.
- **`HMGET`, then `HGETALL` for replies without any value.** `HMGET` cannot tell a missing hash from missing fields. `EXISTS`
  as the second step would return a row of NULLs that never existed if the hash is written between the two.
- **`HELLO` ends each pipeline**, because a demoted primary keeps its connections and answers with old rows. `ROLE` and `INFO` would
  fail for a user who may only read, and a check at connection time misses the demotion.
- **Fields go through the engine's `CAST`**, so there is one syntax for text. The failing row is searched only after an error.

The tests pass against Redis 7.0.15, and `RedisSourceTest` also against Valkey 9.1.0.
