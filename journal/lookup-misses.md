# Lookups that miss

## Problem

With 90% of misses, analysts waited over 20 s. A worker managed 7M misses a second on two cores or six, because claiming and installing keys took one lock. A2's first scan looked up every fact row whatever
the hit rate. A key from Redis cost the worker 3 to 6 µs, and the server 1.6 times what `HGET` does.

## The limit

A bare client spends 70 to 120 ns on a key of the simulator. A join must also probe its cache and build its output, about 45 ns, so 150 ns is near the limit. One Redis serves 0.35 to 0.41M keys a second to a bare pipeline, whose client takes 0.35 µs.
A batch of 50,000 keys needs one round trip of 5 ms, and a bare client takes 10.7 ms with two cores for the store. One task probes and sends such a batch, so 7 ms would leave it 40 ns a key, which the probe alone takes.

## Each change

The worker, the store and the coordinator shared four cores of a loaded machine, with a cache of 5 MB. Ranges omit a JVM's first scans.

| change | measure | before | after |
| --- | --- | --- | --- |
| A batch that misses three quarters of its rows in a full cache neither claims nor installs its keys, except one in eight | Worker's ns for a miss | 323 to 364 | 189 to 205 |
| | M misses a second | 4.5 to 4.9 | 8.8 to 9.4, with all cores busy |
| | ms that the join adds to 50,000 keys | 15.7 | 15.0 |
| Heartbeats report each table's miss rate, and the cost model prices it | A2's store keys; worker ms | 4.5M; 3,748 to 4,944 | 2.8M; 2,628 |
| | The same for totals by city | 5.5M; 3,570 | 2.8M; 2,112 |
| The script packs its reply and uses `HGET` for one field; arguments are encoded at once | M keys a second from Redis | 0.26 to 0.30 | 0.39 to 0.42 |
| | The server's µs for a key | 3.3 to 3.8 | 2.4 to 2.5 |
| | The worker's µs, while profiled | 2.7 to 3.1 | 1.5 to 1.8 |

In a later series, Redis served 0.33 and 0.35M keys a second to the worker, and 0.35 to 0.41M to the bare pipeline. With three fields, the script still cost the server 1.2 to 2.1 times what `HMGET` does.

## The analysts' tail remains

`steady` ran once for each row, for 45 s, on the last 92 days of `host` with 50,000 products. Three workers with caches of 5 MB, the coordinator, the simulator and the clients shared four cores, which
were saturated. Answers were not checked. The second build also has other changes of its time. The run on 16 idle cores, and one with 200M customers, are still missing.

| build | share of the rates | A2 completed | analysts' p99 to the first page | dashboards' p50 and p99, ms |
| --- | --- | --- | --- | --- |
| `3268ded8` | 0.15 | 0 of 17 | 45 s | 250, 595 |
| `bff9f085` | 0.15 | 14 of 16, with 12 retries whose cause was not recorded | 35 s | 163, 632 |
| `bff9f085` | 0.1 | 7 of 12, and 3 still running | 16 s | 270, 592 |

A1 and A3 had a p99 of at most 1.3 s. An A2 still needs 2.6 s of the workers' CPU and 0.5 s of the store's.

## Options and wrong guesses

| option | verdict |
| --- | --- |
| Divide the writer's lock by page | Not built. Pages split while they fill, and a filling cache is bounded by its size. So a cold cache and rows of several words keep their locks |
| Bypass without deduplication | Sorted input would request each key once for each row. A table of the batch's own misses costs about 8 ns a key |
| Never admit a bypassing batch | A full cache would never adopt a new working set. With one in eight, that takes up to eight times the misses |
| Price a miss at 400 ns, with uniform keys | A2 kept its first scan. The estimate had 6M groups for the real 2.8M, and a miss through an owner costs twice that |
| Plain pipelines for small rows | Not built: they lack the reply's limit, the expiry times and the server's identity |
| Write replies straight into vectors | Not built. Converting the rows is 11% of the remaining profile; most of the rest is spent on each request's keys and futures |

## Simulation

Outside the Redis client, `lookup` now takes its time, threads and jitter from `LookupThreads`. `LookupSimulationTest` runs two coordinators and 3 or 10 workers on one clock, with pauses, restarts, gaps and a slow store.
It found no stale row in 198 seeds. Two more ended early at an assertion that copies had begun, which now covers all seeds together. Of its 24 seeds, all fail if an overtaken response is cached or a backlog is skipped, and 9 if a copy ignores recent changes.
