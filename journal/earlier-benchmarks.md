# Benchmarks from `72eaf68` to `5e1c24bd`

The manual had these figures until later runs replaced them. They include the only comparisons with ClickHouse and Trino.

## Method

The host is an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GB of memory. One coordinator and three workers share
16 cores. The `host` preset has 200M sales, 12M products, and 20M profiles behind a 5 ms round trip.

- A cell is the median of three runs, with their range, unless stated. Each run starts a new cluster, and the compared engines
  alternate.
- No results or partial aggregates are cached (`worker.aggregate_cache=off`). Column caches, join indexes and the lookup cache are
  on, and no table has a clustering key, unless stated.
- Each section names its commit. All but `5e1c24bd` and `64e145e1` precede a fix of the nodes' JIT warm-up (`08c4a76`) and a limit
  on attempts at congested workers (`5ecfb0c`). The "first release" is `4a2007b`.

## The `steady` mix

Each commit's own client runs `bench steady --warm-up 42s --duration 25s --analyst-ramp-up 30s` on plain tables, without views.
The data and the queries have seed 11. **`5e1c24bd` has only two runs**, and its cells show both: the benchmark's time limit ended
the third.

| measure | `5e1c24bd` | `64e145e1` | target |
| --- | --- | --- | --- |
| Dashboard p50, ms | 21.5, 22.9 | 19.9 (19.1–35.5) | 20: missed |
| Dashboard p99, ms | 61, 62 | 64 (53–134) | 20: missed |
| D1 p99, ms | 51, 57 | 81 (54–143) | |
| D2 p99, ms | 46, 49 | 64 (49–138) | |
| D3 p99, ms | 74, 62 | 44 (37–114) | |
| D4 p99, ms | 77, 70 | 66 (58–129) | |
| Analyst first page p99, s | 0.18, 0.19 | 0.18 (0.17–infinite) | 3 |
| Refused queries | 0, 0 | 0 (0–287) | |
| Cores of the servers | 6.7, 6.9 | 7.0 (6.7–12.8) | |
| First query, s | 2.13, 2.33 | 2.36 (2.29–3.85) | 2: missed |

Every upper bound of `64e145e1` is from its first run, in which the hypervisor withheld 58 CPU seconds, against at most 3.2 in the
other runs. Beside its other two runs, **D3 and D4 are slower on `5e1c24bd`**: D3's p50 is 23 to 25 ms against 17, and D4's is 27
to 28 against 23. No query failed. Every page's row count was checked. The oracle had 6 s for each run's sample of 80 to 86
answers, and the 9 that it checked in each run were right.

The cold start was last measured on `116d0fc`, with `bench steady --warm-up 0s --duration 81s` as soon as the cluster was ready.
The analysts start over the first minute. No query was refused or failed, and the 26 checked answers were right. A dashboard
figure is that of the worst consecutive 10 s window in its period.

| measure | `116d0fc` | first release | target |
| --- | --- | --- | --- |
| Dashboard p99, first 10 s, s | 4.3 (3.9–5.0) | 4.4 (3.8–9.5) | 1: missed |
| Dashboard p99, seconds 10 to 60, ms | 86 (76–91) | 71 (61–159) | 1,000 |
| Analyst first page p50, whole run, ms | 53 (50–57) | 73 (72–94) | |
| Analyst first page p99, whole run, s | 14 (12–17) | 11 (9.6–21) | 3 when warm |
| Fast export first page p99, whole run, s | 6.0 (5.5–10) | 17 (17–33) | 5: missed |
| Slow export first page p99, whole run, s | 12 (11–12) | 20 (18–43) | 5: missed |

The 20 exports, about half of them sorted, start in the cold first 10 s. The hypervisor withheld 7 to 95 CPU seconds in the runs
of `116d0fc` (with their exports and events) and 3 to 13 in the first release's, so differences within the ranges mean little.

Each [event](../docs/bench.md#events) then ran **once**, on a warm cluster of `116d0fc`, 10 s into a new `steady`. No query was
refused or failed, and 25 checked answers were right. The target is 80 ms, twice that commit's undisturbed p99 of 40 ms (34–60) in
seconds 60 to 80.

| event | duration, s | worst dashboard p99 of 10 s, ms | analyst first page p99, s |
| --- | --- | --- | --- |
| Replacing `product`, 1% of the rows changed | 30 | 48 | 0.16 |
| Three appends of 100,000 rows, 10 s apart | 1.02, 0.28, 0.31; target 1 | 90: missed | 0.15 |
| A rolling restart of the three workers | 33 | 117: missed | 4.3 |

## Exports of 50M rows

Each run of `steady` is followed by two exports of each kind, from a new client process without warm-up. A rate covers both, from
submission to the last row. Hashing would slow the client, so the values are not checked. The cells of `5e1c24bd` show its two
runs.

| measure | `5e1c24bd` | `64e145e1` | target |
| --- | --- | --- | --- |
| E1, Arrow, one page at a time, M rows/s | 27.6, 24.5 | 11.1 (9.3–11.9) | 30: missed |
| E1, Arrow, four parallel fetches, M rows/s | 34.7, 34.8 | 31.4 (26.1–32.5) | 60: missed |
| E1, one Flight SQL stream, M rows/s | 10.1, 10.2 | 9.4 (8.7–9.6) | 25: missed |
| E1 `SPOOLED` beside four parallel fetches, the slower export, s | 0.72, 0.75 | 0.75 (0.67–0.86) | 3 |
| E2, Arrow, four parallel fetches, M rows/s | 16.3, 17.2 | 16.1 (15.7–16.1) | |
| E2 `SPOOLED` beside four parallel fetches, the slower export, s | 2.96, 2.75 | 2.59 (2.57–2.86) | |

## Tuned DuckDB and ClickHouse

Both peers are embedded, **pre-joined**, sorted, and given SQL that is rewritten for their layout. DuckDB 1.5.1 has in-memory
tables for each month in two sort orders. ClickHouse 26.7 has one wide MergeTree table, and the better of 4 and 16 threads for
each query. Zaffre (`eb89a53`) joins at query time and answers over HTTP, with one replica, local profiles and 24 s of warm-up.
"Clustered" adds `--cluster-by sales:sale_date,store_id`. Clients share the 16 cores. All 816 answers of the single queries and
scans equal those of DuckDB on Parquet. The scripts of this comparison are not in this repository.

Each query alone, as the median milliseconds of nine instances. Only A1 meets the target of twice the faster peer's speed.

| query | Zaffre | Zaffre, clustered | DuckDB | ClickHouse | speedup over DuckDB | over ClickHouse |
| --- | --- | --- | --- | --- | --- | --- |
| D1 | 3.0 (2.7–3.2) | 3.0 (2.9–4.0) | 3.9 (3.7–4.2) | 8.3 (7.0–9.3) | 1.3 | 2.8 |
| D2 | 3.4 (3.2–3.5) | 3.0 (2.9–4.5) | 4.7 (4.6–5.0) | 7.2 (6.9–7.7) | 1.4 | 2.1 |
| D3 | 2.8 (2.8–3.0) | 2.2 (1.9–3.6) | 2.4 (2.2–2.8) | 8.7 (7.6–8.9) | 0.9 | 3.1 |
| D4 | 2.9 (2.5–3.1) | 2.3 (2.1–3.6) | 2.6 (2.5–2.7) | 5.6 (5.2–5.8) | 0.9 | 2.0 |
| A1 | 28 (27–31) | 32 (29–36) | 74 (71–78) | 125 (119–133) | 2.7 | 4.5 |
| A2 | 47 (45–47) | 43 (41–46) | 67 (60–77) | 91 (73–93) | 1.4 | 1.9 |
| A3 | 19 (18–20) | 18 (16–18) | 19 (18–19) | 46 (43–50) | 1.0 | 2.5 |

Dashboards in a closed loop for 5 s, from 64 clients for Zaffre and 16 for the peers, whose queries have one thread each:

| measure | Zaffre | Zaffre, clustered | DuckDB | ClickHouse | target |
| --- | --- | --- | --- | --- | --- |
| Queries/s | 2,405 (2,354–2,634) | 2,571 (2,414–2,737) | 2,793 (2,619–2,927) | 1,570 (1,536–1,777) | 5,000: missed |
| CPU ms a query | 6.1 (5.5–6.1) | 5.6 (5.3–6.0) | 5.7 (5.5–6.1) | 9.6 (8.5–9.8) | 2: missed |

Scans of all 200M sales from the page cache, in CPU nanoseconds a row, as the median of five instances. Zaffre reads its segments
with `storage.column_cache=off`. S1 and S2 miss the target ratio of 5.

| scan | Zaffre | DuckDB on Parquet | ratio |
| --- | --- | --- | --- |
| S1: group and sum 2 columns | 5.8 (5.3–5.8) | 22 (21–24) | 3.8 |
| S2: group and aggregate 5 columns | 15 (15–16) | 61 (58–62) | 4.2 |
| S3: 0.1% of the rows by `unit_price` | 2.6 (2.6–2.8) | 32 (32–34) | 12 |
| S4: one `customer_id` | 2.4 (2.2–2.4) | 22 (20–22) | 9.2 |

## Trino

Trino 483 read Parquet, and **ran only beside earlier commits**, once. These are the median milliseconds of nine instances, with
Zaffre's profiles behind the round trip.

| engine | D1 | D2 | D3 | D4 | A1 | A2 | A3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Zaffre at `c6cf879` | 9.0 | 5.4 | 11 | 10 | 44 | 106 | 17 |
| Trino | 404 | 767 | 296 | 317 | 1,741 | 945 | 626 |
| Speedup; target 5 | 45 | 142 | 27 | 32 | 40 | 8.9 | 37 |

In 120 s of `saturation`, Zaffre at `3ba446a` completed 84,404 dashboard queries, 1,072 analyst queries, 79 fast exports and no
slow export. Trino completed 226, 44, 1 and 1. The slow exports miss the target ratio of 20.

## Other queries and imports

`one_build.py` runs six instances of each of 77 [queries](../benchmarks/queries) on a new cluster of `4c0ba16`. "Warm" is the
median of the last five. Each query's first instance was checked cold and again warm, and always equaled DuckDB's answer. The
figures are geometric means of ratios; the [journal](query-regressions.md) has each query's times.

| queries | count | time over the first release's, first run | the same, warm | speedup over DuckDB on Parquet (one run), warm |
| --- | --- | --- | --- | --- |
| `retail.sql` | 9 | 1.16 | 1.14 | 11 |
| `shapes.sql` | 20 | 0.86 | 1.05 | 5.3 |
| `reports.sql` | 16 | 0.95 | 1.10 | 4.0 |
| `scans.sql`: unclustered filters, long strings | 10 | 1.14 | 1.18 | 3.9 |
| TPC-H, scale factor 10 (not audited) | 22 | 1.07 | 1.12 | 3.6 |

**The target that no query gets slower is missed.** Warm, 26 queries take at least 15% longer than in the first release, beyond
the ranges. The worst are `long_sparse` (13 to 19 ms), Q17 (28 to 40), `one_sku` (31 to 44), Q2 (24 to 33) and D4 (14 to 19). So
do 15 first runs, above all Q7 (249 to 1,111 ms), `price_range` (41 to 150) and `one_sku` (42 to 130). DuckDB is faster at
`one_sku` (44 ms against 34), `Q18` (395 ms against 388).

| import | Zaffre | first release |
| --- | --- | --- |
| `cluster start` with `host`, two replicas, s | 26 (25–26) | 22 (22–40) |
| The same with TPC-H, s | 21.8 (21.7–22.5) | 13.8 (13.8–13.9) |
| Bytes of a replica over those of Parquet, `host`; target 1.5 | 0.61 | 0.97 |
| The same, TPC-H | 0.85 | 1.00 |

The sizes are those before any query, so they exclude join indexes and images.

## Not measured

- The default aggregate cache; `steady` with a clustering key or a lookup cache that mostly misses; the import's CPU time;
  replacing every row of `product`; the peers on `steady`.
- On these commits: Trino, `saturation`, capacity, tenfold growth, one row by key, JSON and CSV exports, peak memory, and the
  comparison with the baseline `095a44b`. The [journal](first-release-benchmarks.md) has their earlier figures.

## `775477a1` against `e4b84e15`

`775477a1` ran alternately with the release `e4b84e15`, three times each on new data and with the default settings: `bench steady` for 20 s
after 45 s from a cold start, and then `bench single`. None of 520 checked answers was wrong. The virtual cores waited 22 and 35 s for their host in
the first two runs of `e4b84e15`, and at most 8 s in the others.

| measure | `775477a1` | `e4b84e15` |
| --- | --- | --- |
| Dashboard p50, ms | 13.9, 12.9, 12.9 | 13.2, 13.1, 12.3 |
| Dashboard p99, ms | 34.2, 31.5, 30.0 | 49.0, 28.4, 26.5 |
| Analyst first page p99, s | 0.41, 0.28, 0.28 | 0.38, 0.22, 0.31 |
| Slow exports' first page p99, s | 6.1, 6.8, 5.7 | 14, 12, 11 |
| A2 alone, ms | 202, 195, 177 | 109, 119, 107 |
| `cluster start` with the import, s | 27, 27, 24 | 27, 31, 25 |

The median dashboard p99 is 11% higher, within the spread of the runs. **A2 takes 1.8 times as long.** A group sees
[one version of its lookup row](one-lookup-row-per-group.md#cost), for which A2 scans its sales twice.
