# `steady` with live profiles on one host

## Refusals on a cold Redis

An earlier run refused 225 of 11,200 dashboards between its 10th and 30th second. A query gave up its permit only after a single wait of 100 ms, whereas a large join waits briefly for
each batch. Its permit then timed out after 10 s, which counts as congestion for 20 s and cuts the limit from 160 queries to 27. That was found by reading the code, and fits those times.
Waits without a gap now add up.

The gap that each worker counted on Redis probably emptied nothing: the benchmark starts the cluster while Redis loads its snapshot, and the first barrier after a failed one counted
as a gap. It no longer does, and a real gap is logged with its reason. No run has confirmed this.

## Measurements

`benchmarks/live-lookups.py` on `host` with `0b61d7e6`: 32 cores, three workers on 16, 1,000 changes a second, 30 to 50 s. **One run of each.** The 28 to 93 checked answers of each were right.
*Restarted* clusters had their images, and ran their saved statements first, which also fills a part of the caches if the store answers by then. A join of all sales precedes a *warm* run.

| store | caches | dashboards' p99 of each 10 s, ms | p99 of D1, D2, D3, D4 | refused dashboards |
| --- | --- | --- | --- | --- |
| Unchanging simulator | Warm | 36, 73, 48, 44 | 48, 48, 54, 47 | 0 |
| Live simulator | Warm | 41, 42, 39, 39 | 41, 38, 43, 39 | 0 |
| One Redis | Warm | 48, 50, 34, 37, 33 | 39, 40, 43, 41 | 0 |
| Live simulator | Restarted | 70, 63, 43, 28 | 69, 61, 61, 52 | 0 |
| One Redis | Restarted | 898, 866, 326, 215, 197 | 187, 172, 895, 801 | 0 |
| Unchanging simulator | A new cluster, without images | 12,589, twice infinite, 152 | Infinite | 354 of 3,200 |
| Simulator with 4 s of latency | Restarted | 13,423 to 18,639 | 75, 92, 18,977, 13,858 | 0 |
| Killed simulator | Restarted | Infinite | Infinite; the p50 of D1 and D2 is 21 | 498 of 2,400 |
| Live simulator, `worker.lookup_cache_limit=5MB` | Restarted | 2,721, then infinite | Infinite; the p50 is 221 to 904 | 913 of 3,200 |

- Warm live profiles cost nothing that one run can show.
- On a cold Redis, the p50 of D1 and D2 stays at 19 ms, but their p99 is 3.6 to 3.9 times the unchanging one. With 4 s of latency it is 1.6 to 1.9 times that, or 1.1 to 1.5 times that of a restart.
- The simulator served the workers 19.6 to 19.9M keys and Redis 24.2M, for about 18M distinct ones (estimated from the distribution). Redis ran 24.3M `HMGET`, and 1.1M `HLEN` for absent keys.
  It was still saturated after 50 s, and the join of all sales took another 41 s.
- **Without a store, dashboards without lookups were refused too.** Tasks claimed 254M keys that could only fail. They now stop probing ahead once retries are paced, but that run was not repeated,
  and a quarter of the load on `small` had no refusal even before.
- The last row stands for 200M customers with a cache that mostly misses: 90% of the rows missed, and the simulator served 270M keys in the run. The hypervisor withheld 439 CPU seconds of it, so it shows only that
  the mix does not hold without a cache. 200M customers were not measured again.

On a shared host with a load average of about 40 on 32 hardware threads:

| case | method | result |
| --- | --- | --- |
| A cached lookup among 20M rows | `LookupBenchmark hits`, two string columns, the last eight passes of one run; values not checked | 27 to 33 ns of CPU a row, against a target of 20 |
| 50,000 keys with 90% misses, 5 ms of latency | `LookupBenchmark burst`, 200 queries; values not checked | p50 15 ms |
| The same through three owners, 200 ms of latency | SQL, the last 20 of 40 queries, counts checked with DuckDB | 242 to 281 ms, so one round trip. The workers requested 1.90M keys for 1.81M |
