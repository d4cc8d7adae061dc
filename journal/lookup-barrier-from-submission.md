# Starting a query's barrier at its submission

## Problem

With [invalidation by key](lookup-invalidation.md), a join emits nothing before its barrier, which began when the query reached the worker. In `steady` on `host`, D3's median
rose from 17 to 23–25 ms and D4's from 23 to 27–28. A trace of a lone D3 showed 0.4 ms of work and 6.4 ms of waiting on each worker: the simulator's 5 ms and 14 thread wake-ups.

The promise needs one round trip to the store after the query began. It can only be overlapped with more of the query.

## Options

| option | result |
| --- | --- |
| Emit rows at once, and validate at the end, as the former version check did | Not built. At 1,000 skewed changes a second, nearly every D3 has a key that changed since the last barrier, and would run twice |
| The root polls the store every millisecond | Not built. Every worker would apply 1,000 sets of changes a second, also on one core |
| **The attempt carries the query's age (kept)** | A batch query that has queued, a retry and a later stage need no barrier of their own |
| That, and the coordinator tells the root to start a barrier before planning | No gain. A lone D3 still took 10.6 ms against D1's 4.9 |
| Estimate the offsets of the clocks from the fastest message | Not built. A paused virtual machine would make the estimate too early, and rows stale |
| **The message and the query carry the submission time of the coordinator's clock (kept)** | See below |

The wrong guess was that an age suffices. A worker computes the submission as its arrival minus the age, which is late by the time of the dispatch. The prefetched barrier was always
earlier than that estimate, so it never counted. The root now remembers when each notice arrived, and a request names the submission that it needs. Only times of one clock are compared.
Such a response does not advance the follower's confirmed time, and cannot change its parent. The polls do both.

The coordinator knows from the last plan of the same application that a statement has a lookup. An ad hoc statement gets no prefetch.

## Measurements

`benchmarks/live-lookups.py`, `host`, live profiles, 32 cores, 50 s from a restart, so the medians include the misses of empty caches. All 63 to 79 checked answers of each run were right.

| build | D1 p50, ms | D3 minus D1 | D4 minus D1 |
| --- | --- | --- | --- |
| Before, the third run | 26.3 | 15.2 | 22.2 |
| After, three runs | 24.5, 44.0, 28.0 | 6.0, 7.8, 7.6 | 17.7, 21.5, 17.8 |

The first two runs before were overloaded for 30 s and 50 s, with medians of 0.9 and 6 s: one had no saved images, and the hypervisor withheld 244 CPU seconds from the other.
The builds also differ in admission and in the coordinator's stages.

D4 hardly gained. It looks up 100 keys on its reducer, which has cached only those of its own scans, so it nearly always waited for an owner and for that owner's barrier.
[Copying caches](lookup-cache-copies.md) removes those misses.
