# Invalidating lookup rows by key, and owners of keys

## Problem

A cached row served a later query only if the whole table's version was unchanged. Redis has no version, and a live table changes
a thousand times a second, so nothing was cached between queries: with `host`'s profiles in one Redis, half of `steady` had 947 of 1,600
dashboards refused. Each worker also read its own copy of every row.

## Design

- **Changes are pulled.** One request returns the changes since a position, and is also the barrier. Two *roots* ask the store, up to 32 workers
  ask the roots, and above that the square root of the workers relay. A worker sends at most one round in a quarter of the round trip
  (1 to 5 ms), so the store answers at most 1,000 barriers a second from a root, whatever the number of queries and workers.
- **Reads are ordered by causality, not by position.** A read that is sent after a change was applied reflects it. A table of the last change
  of each hash slot (`RecentChanges`) decides whether a response was overtaken, whether a request in flight may be joined, and which speculative
  hits must be read again once the barrier arrives.
- **An owner is a linearizable proxy.** It answers like a query, behind its own barrier, so a copy needs no epoch or position, and falling
  back to the store is always right.
- **Two parents.** A position at the second one, taken before the first one's last barrier, covers everything after it. So a root that restarts or
  pauses empties no cache, although Redis numbers changes for each connection. Both parents must follow the same servers.
- **Expiry** travels with the read, since Redis reports it late. A row that expires within an hour is not cached, and any other limits the life of the
  whole cache. An expiry time for each row does not fit an 8-byte entry.

## Options that were not built

| option | why not |
| --- | --- |
| Each worker follows each owner's stream, and copies carry positions | Eight times the messages for a barrier, and a restarted owner empties its share of every cache |
| Each worker follows the store | At 300 workers, 300 copies of each change and over 100,000 barriers a second |
| The coordinator takes the barrier | Its position must reach the workers before the start, or in a second wave of messages |
| One barrier in flight | Each level of the tree then adds up to one more round trip |
| Sending a whole owner's cache | Fills already carry 4,096 keys a request. Not measured. |

## What failed

- **A reader could restore a replaced row.** Setting the REFERENCED bit rewrote the whole word, which was harmless while rows never changed.
  It is now a compare-and-set.
- **A pushed row could be older than its cache.** A query that is older than a cache needs no barrier, but a row that was read before both could
  replace a newer one. The stress test found it once. A cache now takes pushed rows only after its first barrier.
- **Owners deadlocked.** A group of keys completes as a whole. Each of two owners served the other by joining its own group, which waited for the other.
  A fallback after 4.4 s hid it, and only the store's key count (6,600 for 2,300 keys) showed it. A probe now joins no group with an earlier route.
- **Short timeouts turned overload into reads.** With 100 cold workers on three busy cores, barriers missed their 1 s and pings their 400 ms. The store served
  3.9M keys for 203,000 distinct ones, against 1.6M without owners. A barrier now gets half of `lookup.timeout`, and a ping four times the barriers' latency.
- **One Redis, from empty caches, timed out most of D3 and D4** (1,831 to 2,788 of 5,600 dashboards in three runs). It serves about 230,000 keys a second,
  so it is saturated for 90 s. **This is still open** (see below). Three defects were found by reading the code, and fixed together: owners triple the number of partial requests, which then queued for
  permits without filling; an interactive request took up to 999 bulk keys past the queue; and a packed entry could name only the last 4,096 groups, so
  workers claimed 100M keys for 20M.

## Measurements

`benchmarks/live-lookups.py` runs `steady` on `host` from a new cluster: 32 cores, three workers on 16, three alternating runs, answers not checked.
Warm figures are the dashboards' p99 in the windows from 50 to 70 s. These runs precede the fixes for saturation above.

| simulator | warm p99 of two windows, ms | D1 and D2 p99 of the whole run, ms | refused dashboards |
| --- | --- | --- | --- |
| Unchanging, run 1 | 1,073, 116 | infinite | 1,148 |
| Unchanging, runs 2 and 3 | 67, 61; 54, 42 | 202, 174; 116, 99 | 0 |
| 1,000 changes a second, runs 1 and 3 | 53, 69; 58, 46 | 140, 124; 92, 98 | 0 |
| The same, run 2 | 89, 58 | infinite | 67 |

In the two runs with refusals, the hypervisor withheld 50 and up to 83 CPU seconds. That is the likely cause, and was not proved.

Keys that the simulator served for a cold join of 2M sales with 202,769 distinct customers and two repetitions, while 1,000 rows changed a second.
All nodes shared three busy cores.

| workers | keys served |
| --- | --- |
| 3 | 232,000 |
| 100, without owners | 1,551,000 |
| 100, timeouts of 1 s and 400 ms | 3,902,000 |
| 100, timeouts that follow the latency, five runs | 249,000 to 4,541,000 |
| 100, also waiting while three owners are late, and judging the store by its own responses; three runs | 245,000 to 246,000 |

With 4 s of store latency, D3's median fell from 11.9 s to 4.2 s once the simulator pushed rows also for barriers that overlap by over 1,000 changes.

The barrier has a price. The former version check ran beside the whole query, whereas a join now emits nothing before its barrier. With unchanging
profiles, D3's median exceeded D1's by 1 ms before and by 8 ms after. Bursts of 16 rounds without pacing were added afterwards.

A query of 50,000 keys with 90% misses still takes one round trip through owners: its median is 256 ms against 243 without them at 200 ms of latency,
and 47 against 38 at 5 ms, on three busy cores.

### One Redis from empty caches: still a miss

Three runs of 110 s after those fixes. No key fell back to the store any more, and workers claimed 46 to 68M keys instead of over 100M.
But 2,750, 3,201 and 3,158 of 8,800 dashboards passed their 30 s timeout, and the p99 of the last 10 s was still 10 to 13 s. D1 and D2 had a p99 of
88 to 160 ms in two runs; the other refused 298 dashboards. Redis served 21 to 27M keys, so no run reached warm caches, and **warm `steady` on Redis is not measured**.

Too many keys counted as interactive: a query is classed by its CPU time, and one that waits for the store uses none, so its keys shared one queue with
the dashboards'. A join's keys are now bulk once it has requested 4,096 on a worker. The same benchmark with 30M sales, 2M profiles and half the clients,
30 s on 16 shared cores, alternating runs:

| limit | D3 p99, s | dashboards' p50 in the first 10 s, ms | keys that Redis served |
| --- | --- | --- | --- |
| None | 13.8, 15.1, 13.3 | 762, 1,053, 191 | 2.8M, 2.9M, 3.2M |
| 16,384, one run | 12.5 | 97 | 3.7M |
| 4,096 | 2.3, 3.6, 2.8 | 102, 66, 59 | 3.4M, 3.1M, 3.2M |

Redis serves about 9% more keys, probably because a dashboard does not wait for a key that a bulk request has claimed. **`host` was not measured again.** A dashboard that
misses more keys than the limit waits with the analysts; ordering the queue by each query's keys would avoid that, and is untried.

### 200M customers

One run of 60 s from empty caches on the live simulator: 554 dashboards were refused in the first 50 s, and the last 10 s had a p50 of 27 ms and a p99 of 192 ms.
The store served 44M keys, and only 4% of the rows missed, so this does not show a cache that mostly misses.

## The rules at `a0f03ee6`

Two workers pull the store's stream of changed keys, and relay it through a tree (`lookup.change`). A pull is also a barrier: a
cached row serves a query only behind one that was sent after the query began. Each worker keeps a position at a second parent, so
losing one empties no cache. `KeyRouter` sends each missing key to its owner, which answers like a query, behind its own barrier,
so falling back to the store is always right. `ShardQueue` limits bulk requests by latency and throttling. See
[Lookup tables](../docs/lookup-tables.md).

A barrier counts from the query's submission, and the coordinator starts it before planning. A worker that misses many keys copies
all rows that the cluster has read, along a tree whose root collects them from the owners.

A query never sees a value that was superseded before the query began. Lookups are read-committed and not a snapshot, so a change
during the query may or may not show. Within a query, a worker requests a key once, unless the row changes or the cache has no
room. Where the plan repeats one join of the SQL text, as for two references to a `WITH` query, every copy sees the same row for a
key. One worker stores the rows that those copies look up. Above an eighth of `worker.memory_limit`, they are read from disk. If
they are many and the `WITH` query aggregates or limits them, only its result is stored. If computing that result fails on a
value, the query runs again with the filters and columns of each reference.

Workers cache found and absent keys between queries. Two of them follow the store's stream of changed keys, and pass it on to the
others, with the new rows if those are small. A cached row serves a query only behind a *barrier*: a request for all changes so
far, sent after the query was submitted. Concurrent queries share barriers, and scan while they wait, so a query takes at least
one round trip to the store. For a repeated interactive statement, the coordinator starts it before planning. A query that has
queued usually needs no barrier of its own. A worker's first query of a table takes one more, to open the stream.

Each key has one *owner* among `lookup.owner_count` workers (8), which reads it from the store and serves it to the others. So the
store's load follows the new and changed keys, and not the number of queries or workers. A restarted owner first asks its peers.
Workers read from the store themselves if the owner does not answer within half a second, or the store leaves the owner unanswered
for a second (both longer while barriers or several owners are slow). They also do if rows exceed 1 KB, or if the store has no
stream. Interactive queries also avoid an owner that has a backlog of over a second.

A worker that has missed 32,768 keys copies all rows that the cluster has read, so that its queries soon wait for no owner. One
worker collects them from the owners, and the others copy them along a tree, at about a million rows a second on each link. They
then ask their parent for new rows four times a second, until a minute passes without a miss. Only rows of 8 bytes are copied, and
only until the cache is 85% full, so a copy evicts no row of its table. Once a copy is complete, an interactive query reads up to
256 missing keys of a batch from the store itself, and not through their owners.

Filling empty caches can saturate the store. With 20M profiles in one Redis, the `steady` benchmark needs over two minutes, during
which exports wait and dashboards with lookups take about 100 ms. In its first 30 s, dashboards take seconds, and some are
refused. After a gap, a query takes two or three round trips to the store until the caches have refilled.

The cache is 17% of `worker.cache_limit`, which holds 20M small rows on a worker with 4 GiB. A row takes 8 bytes if its key is an
integer below about 2^49 and its columns are a few small numbers or strings with up to 8,192 values. Queries that read different
columns of that kind share one entry, so a worker may also fetch columns that only an earlier query read. Any other row takes 16
bytes or more for each set of columns.

The simulator's `lookup_simulator.update_rate` adds one unit to the last integer or decimal column (up to 18 digits) other than
the key, so an outdated row has a smaller value. Rows are drawn with the skew of the generated sales' customers. Every shard gets
one request from each owner that misses its cache in a query.
