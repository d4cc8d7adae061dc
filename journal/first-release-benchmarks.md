# Benchmarks of the first release

These figures predate segments, and are from one host. [Scaling](../docs/scaling.md) has those of clusters of separate machines, and
[Guarantees](../docs/guarantees.md) has latencies during faults.

## Method

The host is an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GB of memory. One coordinator and three workers
share 16 cores; the simulator and the clients have others. The `host` preset has 200M sales, 12M products, and 20M profiles
behind a 5 ms round trip. The column cache (with its join-index columns, `worker.join_index`) and the lookup cache are on. No
results or partial aggregates are cached.

- A list of three figures is from commit `d7a2bd8` and `benchmarks/one-host.sh WORK_DIRECTORY SEED` with seeds 5, 6 and 7, each
  on a new cluster. The baseline, commit `095a44b`, ran alternately with the same seeds; its answers were not checked.
- `compare` runs Zaffre, Trino 483 and DuckDB 1.5 one after the other, on the same cores and files. Its figures are from one run
  of commit `c6cf879`, unless a section names another. The peers decode Parquet for each query, and read profiles from a local
  table. [The scripts' README](../benchmarks/README.md) has the commands, Trino's configuration, and what was not tried for
  Trino, such as its spooling protocol and resource groups.

## The `steady` mix

Each run had a cold cluster, 60 s of warm-up and 30 s measured. No query was refused or failed, in the warm-up either, and none
of 256 checked answers was wrong. The baseline refused queries in two of its warm-ups.

| measure | three runs | baseline | speedup of the median | target |
| --- | --- | --- | --- | --- |
| Dashboard p50, ms | 18.4, 17.1, 16.3 | 40, 28, 29 | 1.7 | 20 |
| Dashboard p99, ms | 50, 39, 65 | 2,255, 100, 114 | 2.3 | 100 |
| Analyst first page p99, s | 0.52, 1.31, 0.53 | 27, 3.1, 0.54 | 5.8 | 3 |
| Cores that the servers used | 8.1, 7.1, 7.0 | 15.6, 15.7, 15.9 | 2.2 | |
| Fast export first page p99, s | 2.1, 2.3, 1.9 | No page | | |
| Slow export first page p99, s | 23, 16, 15 | 16, 81, 87 | 5.0 | |
| First D1 after a cold start, s | 1.71, 1.85, 1.78 | 6.7, 3.9, 4.0 | 2.3 | 2 |

The 20 exports start together and queue behind one another, and a sorted one has no first page until its turn. The baseline's
first-page times leave out queries that never got a page. Early in the warm-up, dashboards wait for seconds until the product
columns are broadcast ([journal](cold-start.md)).

## Capacity

Capacity is the highest dashboard rate with a p99 under 1 s while the other classes of `steady` run unchanged. Its target is 400
queries/s. At that rate, one run of `b337720` on a shared host had a p50 of 19 ms and a p99 of 63 ms, and the analysts' first page
a p99 of 0.8 s. Its cold warm-up refused 309 queries with `BUSY`; the measured 30 s refused none.

Higher rates were not measured on that commit. The plot is one run of `compare load` on the older `201ab3e`, where short queries
had a larger share of the CPU: it served 1,300 queries/s, but its analysts missed their 3 s from 600.

![Dashboard p50 and p99 against the dashboard rate](latency-against-load.png)

## The `saturation` mix

`compare saturation` runs 600 closed-loop clients, and counts their completions in 120 s after 60 s of warm-up. Trino ran beside
commit `3ba446a`. Neither engine failed a query, Zaffre refused none, and none of its 438 checked answers was wrong.

| completions | `3ba446a`, seed 1 | `d7a2bd8`, seed 2 | Trino 483 | lower ratio | target |
| --- | --- | --- | --- | --- | --- |
| Dashboard | 84,404 | 83,651 | 226 | 370 | 20 |
| Analyst | 1,072 | 1,067 | 44 | 24 | 20 |
| Fast export | 79 | 88 | 1 | 79 | 20 |
| Slow export | 0 | 0 | 1 | 0 | 20: missed |

Dashboards had a p50 of 0.57 s and a p99 of 0.8 s. The first page's p99 was 18 and 19 s for analysts, and 39 to 56 s for exports.
The clients' own pace limits analysts to about 1,080 completions and slow exports to about 2, with any engine
([journal](scheduling.md)).

## Each query alone

`compare single --runs 9 --engines zaffre zaffre-uncached trino` runs the same nine instances of each query on each engine.
These are the median / worst milliseconds from submission to the last row, warm. Every engine's first answer to each query
equals DuckDB's. Zaffre sends Arrow.

| | D1 | D2 | D3 | D4 | A1 | A2 | A3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Zaffre | 9.0 / 16 | 5.4 / 7.4 | 11 / 16 | 10 / 11 | 44 / 60 | 106 / 119 | 17 / 21 |
| Zaffre, column cache off | 19 / 35 | 21 / 26 | 28 / 31 | 24 / 29 | 241 / 271 | 106 / 157 | 110 / 135 |
| Trino 483 | 404 / 592 | 767 / 889 | 296 / 324 | 317 / 380 | 1,741 / 2,260 | 945 / 989 | 626 / 658 |
| DuckDB 1.5 | 170 / 223 | 137 / 167 | 336 / 385 | 507 / 564 | 399 / 707 | 221 / 263 | 248 / 335 |
| Speedup over Trino; target 5 | 45 | 142 | 27 | 32 | 40 | 8.9 | 37 |
| The same, column cache off; target 2 | 21 | 37 | 11 | 13 | 7.2 | 8.9 | 5.7 |
| Speedup over DuckDB; target 2 | 19 | 25 | 31 | 51 | 9.1 | 2.1 | 15 |

A2's margin over its target is smaller than DuckDB's variation: its 185 ms in another run would give 1.7.

`one-host.sh` times other instances, through JSON pages. These are the medians of its three runs, in ms:

| | D1 | D2 | D3 | D4 | A1 | A2 | A3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Zaffre | 6.3 | 6.9 | 12.4 | 11.7 | 67 | 113 | 42 |
| Baseline | 10.8 | 11.0 | 13.8 | 12.3 | 195 | 187 | 76 |
| Speedup | 1.7 | 1.6 | 1.1 | 1.1 | 2.9 | 1.7 | 1.8 |

One row by key has a p50 of 1.5, 1.3 and 1.3 ms, against a target of 2, and `SELECT 1` of 0.8 to 1.0 ms. These queries follow
one another closely; a pause of 25 ms before each adds about 1 ms.

## Exports of 50M rows

Rates run from submission to the last row at one client. Each figure covers three exports, or one for JSON and CSV. Hashing
would slow the client, so these exports' values are not checked; those of a sample in `steady` are.

| measure | three runs | target |
| --- | --- | --- |
| E1, idle client: first page, ms | 13, 12, 18 | 100 |
| E1, idle client: `SPOOLED`, s | 0.71, 0.64, 0.93 | 3 |
| E1, four parallel fetches: `SPOOLED`, s | 0.87, 0.82, 1.04 | Within 10% of idle: missed |
| E1, Arrow, four parallel fetches, M rows/s | 35.5, 37.4, 31.0 | 30 |
| E1, Arrow, one fetch at a time, M rows/s | 14.4, 16.9, 14.0 | |
| E1, one Flight SQL stream, M rows/s | 11.3, 11.7, 11.4 | 15: missed |
| E1, JSON, M rows/s | 3.3, 3.4, 3.2 | 3 |
| E1, CSV, M rows/s | 3.6, 3.9, 3.5 | |
| E2, Arrow, four parallel fetches, M rows/s | 18.2, 19.1, 15.2 | 12 |

`compare exports --engines zaffre` reads the same three instances from Python. The row counts equal DuckDB's.

| median / worst M rows/s | Zaffre, four parallel fetches | Zaffre, one at a time | DuckDB in process |
| --- | --- | --- | --- |
| E1 | 30.3 / 28.2 | 14.4 / 14.0 | 17.7 / 16.8 |
| E2 | 14.1 / 12.5 | 10.3 / 10.0 | 7.7 / 6.6 |

E1 is thus 1.7 times as fast as DuckDB, against a target of about 2. Trino exported only one day, 271,000 rows, in
`compare single`: E1 took 1,195 ms against Zaffre's 57, and E2 1,296 against 98.

## Ten times the work

The target is at most ten times the time.

| growth | first run, ms | ratio in three runs |
| --- | --- | --- |
| A join and aggregation of 20M, then 200M sales | 18 to 131 | 7.3, 7.0, 7.2 |
| The slowest of 10, then 100 concurrent queries | 29 to 168 | 5.8, 5.4, 7.5 |
| E1 of about 5M, then 50M rows | 152 to 1,371 | 9.0, 8.4, 9.0 |
| E2 of about 5M, then 50M rows | 333 to 2,699 | 8.1, 7.8, 7.7 |

Over a whole run of `one-host.sh`, the peak RSS was 9.2 to 11.1 GiB for a worker and 3.7 to 4.7 GiB for the coordinator.

## Other queries

`compare shapes --engines zaffre` runs the 20 queries of [shapes.sql](../benchmarks/queries/shapes.sql), and `compare reports`
the 16 of [reports.sql](../benchmarks/queries/reports.sql). These are the median milliseconds of three warm instances. The
geometric means of the speedups over DuckDB are 5.5 and 3.6. The first answers equal DuckDB's, for the shapes also through JSON
and the shell. A new shell process adds about 0.7 s to each query.

| shape | DuckDB | Zaffre, Arrow | Zaffre, first instance | speedup |
| --- | --- | --- | --- | --- |
| `self_join` | 158 | 147 | 357 | 1.1 |
| `string_key` | 243 | 211 | 264 | 1.2 |
| `distinct_by_store` | 302 | 221 | 294 | 1.4 |
| `two_distincts` | 223 | 134 | 195 | 1.7 |
| `new_customers` | 286 | 119 | 528 | 2.4 |
| `correlated_mean` | 213 | 79 | 122 | 2.7 |
| `time_functions` | 366 | 116 | 247 | 3.2 |
| `unique_filter` | 119 | 32 | 102 | 3.7 |
| `in_subquery` | 222 | 59 | 357 | 3.8 |
| `profile_groups` | 353 | 83 | 155 | 4.2 |
| `three_keys` | 374 | 83 | 112 | 4.5 |
| `text_search` | 232 | 51 | 321 | 4.6 |
| `decimal_38` | 653 | 121 | 266 | 5.4 |
| `full_join` | 390 | 51 | 158 | 7.6 |
| `exists_sale` | 616 | 74 | 239 | 8.3 |
| `many_wide_rows` | 513 | 38 | 1,795 | 14 |
| `one_wide_row` | 476 | 17 | 71 | 29 |
| `rollup` | 759 | 26 | 65 | 29 |
| `latest_rows` | 536 | 13 | 23 | 43 |
| `top_wide_rows` | 677 | 13 | 62 | 52 |

| report | DuckDB | Zaffre, Arrow | Zaffre, first instance | speedup |
| --- | --- | --- | --- | --- |
| `purchase_frequency` | 423 | 291 | 290 | 1.5 |
| `cohorts` | 755 | 461 | 984 | 1.6 |
| `unsold_products` | 287 | 166 | 355 | 1.7 |
| `table_overview` | 312 | 150 | 214 | 2.1 |
| `best_in_category` | 447 | 206 | 517 | 2.2 |
| `average_basket` | 566 | 258 | 313 | 2.2 |
| `lost_customers` | 409 | 172 | 199 | 2.4 |
| `bought_together` | 562 | 179 | 397 | 3.1 |
| `price_bands` | 280 | 83 | 182 | 3.4 |
| `monthly_summary` | 830 | 203 | 373 | 4.1 |
| `name_search` | 445 | 85 | 588 | 5.3 |
| `year_over_year` | 777 | 130 | 258 | 6.0 |
| `cast_to_date` | 51 | 7.3 | 21 | 7.0 |
| `calendar_month` | 73 | 10 | 97 | 7.3 |
| `share_of_total` | 634 | 63 | 83 | 10 |
| `all_stores` | 321 | 25 | 54 | 13 |

## TPC-H at scale factor 10

`compare tpch --engines zaffre` gives the median milliseconds of three warm executions. This is not an audited TPC result. All 22
answers equal DuckDB's; Q11 has the generator's parameter for scale factor 1, and returns no row. Trino's times are from a
separate run, in which DuckDB was about 7% faster.

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Q9 | Q10 | Q11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zaffre | 229 | 27 | 32 | 88 | 40 | 23 | 26 | 20 | 190 | 38 | 30 |
| DuckDB | 321 | 100 | 251 | 168 | 284 | 122 | 245 | 333 | 750 | 300 | 56 |
| Trino | 800 | 594 | 1,280 | 854 | 1,639 | 309 | 1,137 | 1,504 | 1,987 | 1,758 | 402 |

| | Q12 | Q13 | Q14 | Q15 | Q16 | Q17 | Q18 | Q19 | Q20 | Q21 | Q22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zaffre | 25 | 187 | 18 | 103 | 76 | 33 | 389 | 31 | 55 | 422 | 97 |
| DuckDB | 174 | 465 | 197 | 156 | 119 | 225 | 481 | 264 | 238 | 1,075 | 127 |
| Trino | 673 | 1,173 | 685 | 1,063 | 836 | 851 | 1,640 | 651 | 834 | 2,898 | 482 |

The geometric mean of the speedups over DuckDB is 3.9. The worst are 1.2 (Q18) and 1.3 (Q22) over DuckDB, and 3.5 (Q1) over
Trino. Zaffre's first executions, which fill its caches on a new cluster, took 26 ms to 2.2 s.

## Not measured

- More than one run of a `compare` part, except Zaffre's `saturation`.
- The peers on `steady`; Trino on the other queries and on exports of 50M rows.
- The other queries on the `small` preset on an idle host.
