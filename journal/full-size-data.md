# Generating and checking parts of 60 TB

**Problem.** `bench share` gave one worker a 4,800th of the rows, and reported that the workload needs 1.2 to 1.8 times the CPU of 300 workers.
That was about three times too low: it ran a fifth of the analysts' rate, and one worker's plans have no shuffle. Thinning the rows also hides what
aggregation gains: grouping by date, product and channel keeps 63% of such a share's rows, and 2.3% of the real ones. Tests need all rows of some
dates or keys, and an oracle for them.

| option for a slice | result |
| --- | --- |
| Draw only the slice's keys, with new row numbers | Costs only its own rows, but they are not those of the whole dataset, so a slice and a cluster cannot be compared. Not built |
| Compute each row's key, and filter | One `StrictMath.exp` for each of 2,400M rows a day. Not built |
| **A bitmap over the high bits of the row's random value, then the exact key** | Chosen. A slice is a true subset, and the oracle uses the same filter for a query's store, region, category, cost or segment |

CPU seconds of the oracle for one date of 2,400M sales; one run each, on four cores of a busy machine:

| bitmap | D1 | D2 | D3 | D4 | A1 | A2 | A3 | E2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 512 KB | 126 | 59 | 21 | 88 | 441 | 206 | 38 | 74 |
| 8 to 512 KB, by the number of keys | 120 | 69 | 15 | 16 | | | 46 | 90 |

The guess was 1.3 ns for each excluded row; it is about 5. The smaller bitmap gained only for single stores, and E2, which uses none, shows a noise
of 20%. D4's gain came from a top-N instead of sorting 30M boxed rows.

Two faults appeared only at this size: E2's sort key had 40 bits for a row index that needs 41, and A3 over 30 days would return 180M rows.

## The figures of `bench share`

`bench share` gives each worker 365M sales, which is 60 TB divided by 4,800 cores, and runs all dashboards and analysts of `bench steady`
on them. The *core ratio* is the number of cores that such a worker uses.

One worker with 4 GB and two threads, with its files in the kernel's cache and no clustering key, for 120 s after at least 200 s of load:

| setting | core ratio | target | dashboard p99, ms | analysts' first page p99, s |
| --- | --- | --- | --- | --- |
| `worker.aggregate_cache=off` | 1.28; 1.51 | 1: missed | 108; 100 | 1.0; 1.4 |
| Default | 1.23; 1.78 | 0.5: missed | 97; 132 | 1.2; 2.7 |

The aggregate cache had 14% hits and no effect beyond the noise. Scans take about 30% of the CPU, and lookups nearly as much. All 886
checked answers were right.

Eight one-core workers with 4 GiB read their own disks, of about 170 MB/s, with one replica and without cached aggregates. They ran a
fraction of the rates (`--client-scale`) for 80 s:

| clustering key | fraction | dashboard p50 / p99, ms | disk reads of a worker, MB/s | its CPU, cores |
| --- | --- | --- | --- | --- |
| None | 0.1 | 250 / 1,175 | 47 | 0.30 |
| None | 0.15 | 407 / 1,468 | 95 | 0.55 |
| None | 0.2 | Overloaded | 127 | 0.59 |
| `sale_date,store_id` | 0.1 | 147 / 463 | 24 | 0.24 |
| `sale_date,store_id` | 0.15 | 284 / 1,073 | 53 | 0.49 |
| `sale_date,store_id` | 0.2 | 449 / 2,298 | 75 | 0.55 |

Each of them imported 1.7M sales a second, or 1.3M with the key; the target is 3M.

## The miniature

`benchmarks/miniature.sh` runs all of `steady` on 96 days with 1/1,200 of the sales, products and customers, on six local workers
with 16 cores of a busy host. One run of `5e1c24bd` had the declared layout, but D2's view in `range(category, product_id)`. Its
dashboards had a p50 of 12 ms and a p99 of 43 ms, and the analysts' first pages a p99 of 58 ms. No query was refused or failed,
and all 145 checked answers were right. It shows correctness and regressions, not the core ratio: its dimensions fit the CPU's
caches, and its exports have their full size.

## The capacity model of plain tables

This section is modelled, not measured. It multiplies each query's cost for a row, measured on one worker at `64e145e1` with
partitions of the real density, by the rows and rates of `steady` on the preset `full`: 1.75 trillion sales, 80 dashboards a
second, and 570 analysts who submit every 60 s. Each of the 300 workers has 16 cores, 30 GB of cache and disks of 1.5 GB/s.

| query | D1 | D2 | D3 | D4 | A1 | A2 | A3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rows scanned, billions | 9.6 | 9.6 | 17 | 2.4 | 216 | 72 | 19 |
| CPU, s | 54 | 51 | 52 | 9 | 1,490 | 6,620 | 128 |

Plain tables so need 25,500 cores instead of 4,800, and each worker would read 12 GB/s. The results, mostly A3's, would reach the
coordinators at 5.9 GB/s. A worker stores about 380 GB with three replicas.

## The cost of the oracle

`generate --preset full` with [`--last-days` or `--slice`](../docs/bench.md#generating-data) writes a part of the 60 TB with its
real rows, and `bench` checks the answers on it. The oracle reads no file: it evaluates the generator's functions for every sale
of a query's dates. For each date that takes about 15 CPU seconds for D3 and D4, 45 to 120 for D1, D2, A3 and an export, 200 for
A2 and 440 for A1 (one run each, on a busy 32-core machine). So save the report of a large run, and give `bench check-report` a
large machine.

## The miniature with and without the layout

`benchmarks/miniature.sh DIRECTORY plain|layout 41 --dashboard-rate 10 --client-scale 0.125` on `5c72835d`, one run each. All nodes and the clients shared four cores of a busy host,
so the rates are an eighth, and the latencies compare only with each other. The plain cluster was still working off its start when the measurement began.

| design | dashboard p50 / p99, ms | analysts' first page p50 / p99, ms | workers' cores | refusals in the warm-up | answers checked; wrong |
| --- | --- | --- | --- | --- | --- |
| Plain | 166 / 1,530 | 527 / 33,693 | 2.6 | 181 | 58; 0 |
| `layout.sql`, which took 92 s and added 109 MB of views to 3.1 GB | 65 / 163 | 67 / 242 | 1.5 | 0 | 65; 0 |
