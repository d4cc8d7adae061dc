# Pushed lookup barriers, and fewer messages for misses

## Problem

On 300 one-core workers, a warm D3 computed for 5 ms on the median worker and waited 11 ms for its barrier. Each worker requested that barrier after it had decoded the start.
The change feed cost each coordinator 3,500 messages and 7 MB a second at any rate of queries, and 10 to 14% of the workers' CPU time. While the caches filled, D3 took seconds, and
the slow workers were the 64 owners of keys, although each served only 500 to 900 keys a second.

**The wrong guess** was that the barrier set the tail. The tables showed the owners' tiny requests and pings first, the feed's background second, and the barrier third.

## Barriers

| option | result |
| --- | --- |
| The start carries the confirmed position and the recent changes | Not built. The start would wait for the store, about 6 ms after planning by computation. Positions of different coordinators cannot be compared, so all would have to mirror one. Relays would forward the changes that the stalest worker lacks |
| A second wave through the dispatch tree | Not built. It passes busy workers, and has the same problem of positions |
| **Each coordinator pushes the barrier to its followers, beside the start (kept)** | One message for each worker instead of two, with exactly its missing changes. Nothing waits for it at the coordinator |

An attempt on over half of the workers is pushed, and a smaller one requests its barrier as before. A worker waits for a push only while those for that coordinator have been arriving, so
earlier releases need no special case. A lost push is noticed at the next poll, after 50 to 300 ms. A timer for each query would have cost the wake-ups that the push saves.

The background had two causes. Every standby parent was asked each second for a new barrier and all changes; it is now asked every 2 s for a position. And each poll demanded a new barrier,
so a coordinator asked the store 75 times a second and split the changes into as many sets. A poll now accepts a barrier that is 400 ms old.

`benchmarks/lookup-barriers.py`: 40 workers in two processes on four cores, one coordinator, 1,000 changes a second, right answers. **One run of each**, on a shared host whose load average was
about 55 in the first two and 90 in the last, so only the counts compare. The kernel had no `netem`, so the links had no delay.

| for each worker | `922f5f97` | push and position polls | also polls of 400 ms |
| --- | --- | --- | --- |
| Idle: bytes and packets a second, of all traffic | 52,300 and 40 | 15,000 and 30 | 10,100 and 28 |
| Idle: wake-ups of lookup threads a second | 11.6 | 7.3 | 7.5 |
| One join: wake-ups of all threads, and of lookup threads | 7.4 and 2.5 | 4.6 and 1.2 | 4.4 and 1.1 |
| One join: packets, with acknowledgements | 6.5 | 5.7 | 5.5 |
| One join: CPU time, µs | 321 | 220 | 331 |
| The join's median, ms | 16.7 | 16.0 | 27.4 |

The workers that follow the store and relay it remain. They serve when no coordinator can reach the store, and keep the caches through the restart of a sole coordinator.

## Misses

These changes were not measured apart, and not on many machines.

- A partial request left after 2 ms, and a one-core worker allowed one in flight, so a task often waited for two round trips. It now leaves when the task waits, or after 20 ms (200 for batch work), and four may be in flight.
- An owner got a request for each batch, of 64 keys or fewer at 64 owners. Those now accumulate in the same way. Above eight workers, sparse and interactive misses of a worker that copies go to the store.
- Every worker pinged a late owner ten times a second. The interval now doubles up to 2 s, and rows count as an answer.
- Dropping the owners altogether was rejected: every cold worker would read its own copy of each common key.

With `worker.lookup_cache_limit=5MB`, the owners had 21% of the keys that they were asked for, and each key cost two workers a miss. Up to eight workers, such owners are now bypassed. In a larger cluster the hits
depend on all workers' use of an owner, so a bypass could sustain itself. `steady` with 25M sales, 10M customers, 20 dashboards a second and a tenth of the clients, all on four shared cores; one run each, answers not checked:

| cache | load average | rows that miss | cores of owner, feed, timer and network threads | D1 p50/p99, ms | D2 | analysts' first page |
| --- | --- | --- | --- | --- | --- | --- |
| 5 MB, before these changes | 49 | 54% | 0.85 | 87/304 | 88/329 | 89/5,134 |
| 5 MB | 79 | 48% | 0.39 | 93/314 | 89/459 | 90/805 |
| 200 MB | 95 | 2% | 0.2 | 71/274 | 69/266 | 65/578 |

The store served 17.2M keys against 17.8M. **The target of 1.25 times a warm cache for D1 and D2 is not shown:** the ratios are 1.1 and 1.7, the host's load dominates them, and neither `host` nor 90% misses were measured.
Responses are still decoded on the network threads, outside the scheduler.

## Redis

A worker had 32 requests of 256 keys in flight, and a barrier waited for the two round trips of the one before it. Barriers now overlap. A fixed higher limit would put a dashboard's keys behind seconds of
other keys on a saturated server, so `PipelineDepth` raises it only to the round trip divided by the server's time for a request.

A join of 50,000 keys with 90% misses, three workers, a proxy with a round trip of 200 ms, checked sums. The median of nine queries, one cluster each:

| build | with misses, ms | all cached, which is the barrier |
| --- | --- | --- |
| `922f5f97` | 1,087 | 678 |
| Now | 576 | 430 |

The first two queries of a worker take longer, because it has yet to measure the round trip.
