# Joins as cached columns of the scan

All figures are from `host` on a machine whose load average was 30 to 80 on 32 virtual cores, with steal time, so only the
ratios mean much. `docs/benchmarks.md` has figures from idle cores.

## Problem

The first whole run of `steady` saturated the workers. A profile of A1 showed where: 30% in the gather of `brand` from the
image, 28% in the index probe, 17% in the sums. The probe loops were already batched; a cache miss costs about 15 ns here
even when misses overlap, and each row paid three. Tuning could not remove them.

Wrong guess first: that the foreign-memory accessors were slow before compilation. With `Unsafe` behind `NativeMemory`, 45
queries on a fresh cluster took 10.4 and 10.6 s, against 11.1 to 12.1 s. That is not worth a deprecated API.

## Options

| option | removes | decision |
| --- | --- | --- |
| A Bloom filter for each recurring dimension filter | Most probes of D2 and A3; nothing of A1 | Built earlier, and still used by joins that a scan does not absorb |
| Cache each fact row's image row | The probe, not the gathers | Part of the next one |
| Also cache narrow dimension columns for each row group | All random access | Chosen |
| Decide in the planner | | Rejected: only the worker knows whether its share fits the cache |

A worker rewrites `Scan -> BroadcastJoin...` when the image is shared and its integer key is unique. The build filter
becomes a conjunct of the scan, so `category = x` is a SIMD comparison on one byte a row. Flat strings are not cached (28
bytes a row, and fresh memory costs 4 to 5 ns a byte on this machine); they are gathered by the cached image row, for
surviving rows only. Cache keys hold the loaded section objects, so a replaced or reloaded image never meets old chunks.

## Gain of this change alone

Time in workers' tasks for one warm query (`worker_cpu_ms`, median):

| query | before | after |
| --- | --- | --- |
| D1 | 45 | 21 |
| D2 | 83 | 16 |
| A1 | 3,414 | 958 |
| A3 | 701 | 78 |

Cost: the first query over a row group probes all its rows, not only those that pass its filters, and each joined column
takes 1 to 4 bytes a row of the column cache. `worker.join_index=off` switches it off. The cold cost was not measured alone.

## Filtering by a lookup before the merge

A2 merged 2.8M groups at the reducers, looked each up, and kept a twelfth. `LookupBeforeMerge` looks the partial groups up
first. `worker_cpu_ms` went from 3,050 to 3,300 (two runs) to 2,360 to 2,820 (two runs). It was removed, because it
[truncated totals](one-lookup-row-per-group.md) while profiles changed.

Tried and dropped: keeping the partial table cache-sized when its hit rate stops rising, as it does for skewed keys. The
rows that it no longer merged cost as much in the exchange and the lookup: 2,590 to 3,520. Also measured, with a spelling of A2 that
keeps the lookup in the scan tasks: 1,350 ms of worker CPU against 1,750 to 1,980 on three workers. Not adopted: every worker
then caches every customer, which is the plan that does not scale, and the planner does not know the cluster's size.

A2 is still the most expensive
query of the mix. Its profile is led by cache misses in the lookup cache and in the partial aggregation.
