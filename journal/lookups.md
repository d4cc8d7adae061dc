# Lookup joins

## Problem

The store adds 5 ms to each request and takes 1,000 keys in one. A small query has to wait one round trip in all, an
export must not ask for a key twice, and no query may see a row that changed before it began.

## Design, and what was rejected

Only the choices under "Measurements" were timed. The others were decided by reasoning.

- **One table deduplicates, coalesces and caches.** A miss leaves a pending entry that names the group of keys in
  flight. Separate structures would cost a random access each. Any entry may be evicted, because a waiting batch holds
  the group itself, so correctness does not depend on the size of the cache.
- **One cache for each set of columns** (narrow rows now [share one](packed-lookup-cache.md)), with the row packed into the slot: 16 bytes for a key and one short string.
  A cache of the union of all requested columns would warm up once, but one `SELECT *` would widen it for good.
- **32 locks for the worker, each with its own budget.** A batch is sorted by partition and takes each lock once. Tables
  of different caches compete inside a partition, so no lock is ever taken inside another partition's.
- **Freshness is a property of the cache.** Every row was read after the cache was created, which is enough for an
  older query. A younger one probes at once, and emits when its version check agrees with every response. If it does
  not, the query moves to a new cache, once. Trusting the check alone is wrong: a slow response that was read before an
  update can arrive after a check that was made after it (`laterQueryRejectsAResponseThatWasReadBeforeAnUpdate`).
- **A slow request is duplicated, not abandoned.** Timeouts that double would throw away every answer of a store that
  takes 5 s. A request keeps its permit during retries, and the timeout of a queued request counts from the shard's last
  answer, so a dead store fails a queue of any length after one timeout.

## Measurements

`LookupBenchmark`, 20M profiles, simulator in another process, loopback. **The machine was shared with several builds
and benchmarks throughout** (load average 10 to 78, and the later runs were confined to 14 busy cores). Independent
random reads of 512 MB took 20 to 29 ns each, and a dependent read 340 to 440 ns. These figures show where the time
goes; they need to be repeated on an idle machine.

| measurement | target | best run (load 16) | worst run (load 60 to 78) |
| --- | --- | --- | --- |
| 50,000 keys, 90% misses, 5 ms, one task: p50 / p99 | 7.5 / 12 ms | 26 / 62 ms | 64 / 139 ms |
| All misses, two string columns: keys/s per core of process CPU | 5M | 1.6M | not run |
| Simulator: keys/s per core of process CPU | several million | 2.5M | not run |
| 50M rows, Zipf(1), all cached: process CPU per row | 25 ns | 57 ns (load 27) | 58 to 167 ns |

**Every target is missed in these runs.** The wait added by 5 ms of latency could not be separated from the noise: the
differences of four pairs of medians were 0.7, 4.7, 2.7 and 15.8 ms. That it is one round trip is tested instead: all
45,000 keys are sent before the first response (`sendsEveryKeyOnceBeforeTheFirstResponse`).

The same 50,000 keys without overlap, at load 60 to 78:

| strategy | round trips | p50 |
| --- | --- | --- |
| All requests at once | 1 | 57 to 64 ms, bound by CPU |
| One batch at a time (`lookup.task_window=1B`) | 13 | 163 ms |
| One request at a time (`lookup.max_in_flight_requests=1`) | 45 or more | 415 ms |
| One key at a time (calculated) | 45,000 | 225 s |

With all misses, the task's thread spends 41% on searching tables (once to claim a key, once to store its row), 14% on
the page faults of growing tables, 6% on rehashing, and 8% on encoding and sending requests.

| change | CPU per cached row (last two runs) | compared with, at the same time |
| --- | --- | --- |
| Prefetch one address for each key instead of two | 57, 53 ns | 69, 50 ns |
| That, and searches start at a group of four slots | 54, 44 ns | 69, 50 ns |
| 16 partitions instead of 64 | 57, 45 ns | 69, 50 ns |
| Kept: buckets, searched in rounds; 32 partitions; timers off the event loops | 58, 57 ns | 73, 65 ns |

The last row also took all misses from 806 and 694 ns to 594 and 642 ns a key. The first guess, one prefetch pass and
then plain linear probing, left a fifth of the time in probes that ran past the prefetched lines one miss at a time.
The profile also showed that rounding a capacity up put a grown table over its budget, which shrank it again: 10% of
the task's time with a full cache.

## Repeated on cores that nothing else used

The other cores of the machine were still busy (load average 20 to 30). One string column; one run of each unless stated.

| measurement | target | measured |
| --- | --- | --- |
| 50,000 keys, one task, 5 ms: p50 / p99 | 7.5 / 12 ms | 20.2 to 21.4 / 51 to 59 ms (three runs) |
| The same with no latency | | 16.9 / 39 ms |
| 50,000 keys over four tasks, 5 ms and no latency | | 12.4 / 36 ms and 11.1 / 30 ms |
| Wait that the 5 ms add, one task | 1.1 round trips | 0.9 |
| All misses, keys/s per core of process CPU | 5M | 1.0M on the first pass, then 1.8M to 2.8M |

The round trip is paid once. The batch is bound by CPU, about 350 ns for each missed key, spread over the cache's table,
the codec and the transport, with no single frame above 6% of the profile.

A later profile of all misses (500 to 670 ns a key at a load average of 36, one string column) was as flat: 20% locating
slots, 9% rebuilding growing tables and 8% handling responses. No single change would reach 200 ns, and none was made.

## Failures after an outage (V14)

`bench faults` ran on 2 workers and 4 shared cores, while Redis was paused four times for 20 s; one run of each build.

| build | queries that failed | of those, after Redis had resumed | the latest |
| --- | --- | --- | --- |
| Before | 250 | 99 | 3.6 s |
| A timeout near the deadline leaves the connection open | 227 | 84 | 2.8 s |
| And 32 requests in flight instead of 256 | 140 | 5 | 0.34 s |
| And the timeout restarts at the store's first response | 136 | 2 | 0.22 s |

The cause was a backlog. A worker had 65,000 commands in flight, and as many duplicates, and handled about 100,000 a second, so
requests reached their fixed deadline while Redis answered others. Each timeout then closed the shared connection.

Two guesses were wrong. Lettuce loses no command that is sent while its connection closes (0 of 4,800 requests). And a test at a tenth
of the time scale, without the engine, made the first change look sufficient: 73 late failures became none. Reading found one
more way to fail late, which is fixed too: a lookup far ahead of a slow client's rows kept its error until the client got there.

## Not tried

- Not caching keys that a bulk query misses once, which would remove both table searches from the all-miss path.
- Huge pages for tables below 2 MB, and string codes narrower than 32 bits, so that two strings fit a 16-byte slot.

## Known limits

A task's window is sized by the average row size seen so far. The first window for a new set of columns assumes short
strings, so very wide rows can exceed it; `lookup.buffer_limit` then fails the query with `MEMORY_LIMIT_EXCEEDED`.
A task under backpressure holds no permits, but keeps its window in memory instead of spilling it.
