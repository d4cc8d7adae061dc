# Change tracking in Redis

**Problem.** Redis has no data version, so no query could use a row that an earlier one had read. A join of 825,000 distinct customers cost the
server 5.2 s of CPU each time it ran.

**Choice.** `CLIENT TRACKING ON BCAST` on a connection of its own. The default mode remembers each key for the client that read it: that needs a table of
20M keys in the server (its default limit is 1M), and ties invalidations to the reader, while here two workers follow the stream for all. Keyspace
notifications need a `CONFIG SET` by the operator.

The design was checked against `tracking.c`, `server.c`, `db.c` and `script.c` of Redis's development branch, and run on Redis 7.0.15 and 8.8.0 and Valkey 9.1.0.

| case | finding | handling |
| --- | --- | --- |
| Barrier | Broadcasts are queued in `beforeSleep`, after the replies of that iteration. I/O threads can deliver a write's reply before it, so one `PING` may overtake the invalidation of a confirmed write. This was read from the source, not reproduced | Two sequential round trips |
| Expiry | A key is logically gone at its deadline, but is broadcast only when lazy or active expiry deletes it. The same holds for fields | The read reports the time to live. `INFO keyspace` in the same script tells whether any key has one, so most stores need no `PTTL` |
| Clock | Times to live follow the server's wall clock | A margin of 2 s, and a forward step of 1 s ends the epoch |
| Eviction, absent keys | Broadcast like any write | None |
| `FLUSHALL`, `DEBUG RELOAD` | A null invalidation | New epoch |
| `SWAPDB` | The development branch invalidates. **None of the three releases sends anything** | The barrier compares `cmdstat_swapdb`, and detects a reset of the statistics |
| ACL | The development branch omits the keys that the user may not read | `ACL SETUSER` and `ACL LOAD` end the epoch |
| Failover | A replaced primary keeps its connections. A reader and the stream can be on different servers, and a stale row would then stay cached for good | The barrier checks the role, or polls a cluster's majority. Each read returns its server's run id, which must be among the stream's |
| Slot migration | An `ASK` redirection of a script would make the target report all keys of the slot that it has not imported as absent | In a cluster the script declares no keys and goes to one node. Keys that it cannot read take the pipelines and are not cached |
| Paused worker | A normal client has no output buffer limit, so invalidations would grow until the server evicts rows | The connection subscribes to a channel, which gives it the limit of that class. A disconnection is a gap |

**Wrong guesses.** The first interface put a stream position on every read, and had the source emit expiring keys into its stream. That needs a stream in
every worker that reads, so it was replaced by the run id and a per-row expiry. The first version also kept separate connections to a cluster's replicas for reads and
for barriers; with a warm cache no read polled the topology, and a removed replica stayed connected. Running on the newer servers showed that the list of modules in
their reply to `HELLO` failed every lookup on a single server.

## One command for a row

A server cannot limit the reply to `HMGET`, and [evicts rows to buffer it](bugs/redis-replies-evicted-rows.md), so each string field was measured first. A read-only script now
reads a request's rows and stops at a byte limit.

Server CPU for one key with two string fields, from 2M hashes, 256 keys at a time, Redis 7.0.15, two runs on a busy machine:

| option | commands | µs | bounded |
| --- | --- | --- | --- |
| `HMGET` alone | 1 | 2.0, 2.2 | No |
| Two `HSTRLEN`, then `HMGET` | 3 | 4.0, 3.5 | Yes, in two round trips |
| The script | 1 | 4.6, 4.2 | Yes, in one |
| A script of `HMGET` calls without any check | 1 | 3.8, 4.2 | No |
| That script without a reply | 1 | 3.2, 2.8 | |

The expected saving on the server did not appear: Lua costs as much as the two commands that it replaces. The script was kept because it halves the round
trips, saves the worker 767 of 768 command objects, and is the only way to read a row, its time to live and the server's identity atomically. The server is relieved by the cache.

In the join above from empty caches, the server ran 3.02 commands for each `HMGET` before and 1.04 now, which includes `HLEN` for absent keys. It took 8.3 and 8.7 s before, and 5.7 and
6.1 s now, on three shared cores. Key owners account for part of that: they removed a fifth of the keys.

A script first read the row that overflowed its limit in vain, 103 `HMGET` for 100 wide rows. It now stops when a row of the last one's size would not fit.

**Tests.** `RedisChangeStreamTest`, and the eviction tests of `RedisSourceTest` with and without the script.

## Faults of Redis itself

A writer recorded each confirmed version of 3,000 integer and string keys, and three readers checked every row of their queries against it, on three worker processes.
The servers were Redis 7.0, Redis 8.8 and Valkey 9.1, and clusters of the last two. The faults were expiry, eviction, flushes, `SWAPDB`, reloads, `REPLICAOF`, closed
connections, pauses, restarts, failovers, both kinds of slot migration and ACL changes, and pauses, kills and drains of workers.

One of them gave superseded rows. In the millisecond in which a field expires, `HMGET` still returns it, but `HPTTL` reports it as missing. The script took that as no
time to live, so the row stayed cached until the server deleted the field, which it may delay without a bound. Such a row is now not cached. It showed in two of three runs of
11 to 18 s with `DEBUG SET-ACTIVE-EXPIRE 0`. Without that setting, the server's own deletion would usually hide it.

With the same setting, a hash whose fields had all expired was a row of NULLs instead of absent, because `HLEN` counts such fields on both servers. The script now asks `HKEYS`,
which does not. The pipelines without the script did so already, except for a query that reads only the key. That now asks `HKEYS` too, a second command for each existing key.
