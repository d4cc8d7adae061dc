# 30, 300 and 1,000 machines, before segments and hedging

## Method

[`bin/retail-cluster`](../docs/bench.md#on-separate-machines) set up the clusters, and that section has the
command of each measure. Each worker has 20M sales, one core and 4 GiB; 16 of the 1,000 shared two-core machines in pairs. The
machines are virtual and share their hosts. Their traffic passes through a tunnel that uses their own cores, and the same work
takes up to twice as long on one as on another.

One coordinator served the dashboards, and the others the analysts and exports. `steady` was measured for 90 to 120 s, after
a warm-up of about 300 s (200 s at 30 workers). A semicolon separates runs. CPU is that of the JVM; the kernel, the tunnel and stolen
time about double it. At 1,000 workers, their metrics are from a sample of 40.

| | 30 workers | 300 workers | 1,000 workers |
| --- | --- | --- | --- |
| Commit | `5d0276c`; in a tree, `3772ff8` for `steady` and `6c538ee` for the fragment | `a54513a`; `0abf76e` | `5d0276c` |
| Coordinators | 1 of 8 cores; in a tree, 2 of 4 | 4 of 8 cores | 4 of 8 cores |
| Lookup shards | 1 of 2 cores; in a tree, 2 | 2 of 4 cores | 2 of 8 cores |
| Worker to worker, median (range) of 8 to 10 pairs, MB/s | | 58 (35 to 140) | 67 (56 to 142) |
| Eight workers into a coordinator, MB/s | 299 | | 386; its disk 234 |
| Starting and loading, after generating | | 106 s | 129 s |

## Measured

| measure | 30 workers | 300 workers | 1,000 workers | target |
| --- | --- | --- | --- | --- |
| `steady`, dashboard p50 / p99, ms | 87 / 224 | 140 / 332; 160 / 16,412 | 314 / 1,754; 238 / 599 | 250 at 300, 500 at 1,000: missed |
| Its analysts' first page, p50 / p99, s; from 300 on, with the kills below | 0.4 / 6.7 | 0.5 / 8.5; 0.8 / 21 | 1.2 / 11 | |
| Its CPU, cores of the busiest / the median worker | 0.55 / 0.32 | 0.43 / 0.26 | 0.36 / 0.25 | |
| CPU of the dashboards' coordinator for each query, ms | 3.6 | 8.4 | 16 | 2x from 100 to 1,000: 1.9x from 300 on |
| Messages of all coordinators for each query, with heartbeats | 45 | 209 | 304 | The same: 1.5x from 300 on |
| Full-table join and aggregation, median, s | 0.53 | 0.72 | 0.69: 77% efficiency | 80%: missed |
| A small fragment, 20 at a time, CPU of a worker, ms | 0.36 | 0.48; 0.40 | 0.45 | 0.3: missed |
| All product columns (1,153 MB) to every worker, after a build of 11 to 14 s | | 28 s: 1.4x the median pair | 29 s: 1.7x; 3.6x the fastest pair | 2x |
| E1, about 50M rows, to `SPOOLED`, s | 2.1: 93% of the link | 5.6 to 6.8 | 8.1 to 8.7: 23% of the link | 70%: missed at 1,000 |
| Release after `SPOOLED` in `steady`, maximum, ms | 380 | 759; 1,332 | 1,552; 3,745 | 1,000: missed |
| Killing 1% in `steady` (1 of 30), dashboard p99 in the worst 10 s | 1.1 s | 4.3 s; 1.3 s | 2.1 s | 2 s: missed in two of four |
| Killing every worker after `SPOOLED` | | | All 54M rows fetched and verified | Met |

No dashboard query of these runs was refused or failed, with or without kills. Each worker whose metrics were read had received
one copy of each image. The E1 and broadcast runs from 300 on came after the kills.

At 1,000 workers, with ten dead, DuckDB on each shard confirmed D1, D3, D4, all groups of D2 and A2, an E1 and the full-table
query. The generator's oracle confirmed 305 sampled dashboard answers, 160 of them from the run with the kills. Three workers had
166 to 192 connections and 47 to 57 threads each.

| cluster | first bottleneck |
| --- | --- |
| 30 workers | None is saturated: workers are 40 to 60% idle. An export is bound by the coordinator's link |
| 300 and 1,000 workers | The CPU of the slowest machine. At 1,000, the median machine was 44% idle and the slowest 1%, while a backlog drained |

## Limits

- A new cluster needs about two minutes of load for JIT compilation. Under `steady`, dashboards then take up to 12 s, and at
  1,000 workers the analysts' backlog lasted six minutes. The first run at that size includes its end.
- A machine or a link that stalls delays every query. That happened three times in about 35 minutes of load on the two large
  clusters, for 17 to 20 s. One stall is in the second run at 300. Another, on a worker's link to the lookup store, failed 119
  queries of a run of dashboards alone with `LOOKUP_FAILED`.
- With two replicas, losing a random 1% of 1,000 workers loses some file 17% of the time (calculated). The kills above spared
  a replica of each file.
