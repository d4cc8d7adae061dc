# Query shapes outside the retail workload

## Problem

The planner and the operators were tuned on the dashboard and export queries. To find what that missed, TPC-H at scale
factor 3 and 16 other queries on the `host` data ran against DuckDB 1.5.1 on the same Parquet files.

## Method

One coordinator and two workers with 3 threads and 6 GB of caches each, one replica; DuckDB with 6 threads. The figures
are CPU milliseconds: all node threads except the JIT compiler's, and DuckDB's process. The machine was shared (load
average 26 to 52), the versions were not timed alternately, and one build varied by up to 70% between two passes, so only
large factors mean anything. Zaffre's figure is the best of 3 runs, so its column cache and shared images are **warm**.
DuckDB decodes Parquet in each run; its figure is the better of 2 for TPC-H, and one run for the others. A first run of
Zaffre in a new JVM often took 10 times its warm figure or more. The results equal DuckDB's (`USING` orders its columns differently).

## TPC-H

The "after" column is the first of two passes. Those runs followed two runs of each query and the "before" runs did not,
so the differences of the queries that are not in bold are JIT compilation and noise.

| query | DuckDB | before | after | after / DuckDB |
| --- | --- | --- | --- | --- |
| Q1 | 1,529 | 799 | 890 | 0.58 |
| **Q2** | 256 | 416 | 114 | 0.45 |
| Q3 | 819 | 196 | 120 | 0.15 |
| Q4 | 770 | 114 | 113 | 0.15 |
| Q5 | 844 | 134 | 155 | 0.18 |
| Q6 | 436 | 74 | 53 | 0.12 |
| Q7 | 1,173 | 116 | 86 | 0.07 |
| Q8 | 1,017 | 71 | 52 | 0.05 |
| **Q9** | 2,171 | 2,046 | 619 | 0.29 |
| Q10 | 1,013 | 198 | 140 | 0.14 |
| Q11 | 220 | 92 | 77 | 0.35 |
| Q12 | 540 | 97 | 83 | 0.15 |
| Q13 | 1,680 | 883 | 897 | 0.53 |
| Q14 | 660 | 60 | 62 | 0.09 |
| Q15 | 519 | 339 | 339 | 0.65 |
| Q16 | 424 | 370 | 492 | 1.16 |
| **Q17** | 699 | 2,116 | 71 | 0.10 |
| Q18 | 1,245 | 982 | 1,126 | 0.90 |
| Q19 | 1,005 | 128 | 98 | 0.10 |
| **Q20** | 811 | 588 | 153 | 0.19 |
| Q21 | 3,650 | 972 | 432 | 0.12 |
| Q22 | 298 | 424 | 691 | 2.32 |

## Retail data

| shape | DuckDB | before | after |
| --- | --- | --- | --- |
| Group by a string and two other keys | 13,842 | 7,081 | 8,273 |
| `count(DISTINCT)` by store | 6,138 | 4,251 | 4,481 |
| Two `count(DISTINCT)` and a sum | 9,704 | 8,453 | 7,627 |
| Products for which a sale `EXISTS` | 5,575 | 598 | 604 |
| Sales `IN` a subquery of sales | 8,445 | 2,170 | 1,907 |
| One sale with every column of its product | 18,702 | 32 (first run 50,059) | not run |
| Product by its unique `sku` | 71 | 23 | 13 |
| `DECIMAL(38)` sums and averages | 8,564 | 1,122 | 1,004 |
| Self join of sales with a residual | 2,850 | 1,059 | 1,126 |
| Group by 12M product names | 5,104 | 3,020 | 3,230 |
| `LIKE` on descriptions, `max` of a string | 4,560 | 3,666 | 2,016 |
| Self join of products on a string | 1,126 | 786 | 931 |
| `SELECT *` of the top 100 of all sales | 5,770 | 14,621 | 21,692 (2 runs) |
| **Correlated average of sales** | 22,737 | 23,864 | 8,510 |
| **`NOT EXISTS` an earlier sale of the customer** | 6,537 | stopped without a result | 6,488 |
| Time functions, `stddev`, `CASE` | 6,884 | not run | 2,449 |

## Changes, each with its own gain

Each change alters the plans of different queries.

| change | effect |
| --- | --- |
| Semi-join reduction of a private build side | Q17: 2,116 to 71. Q2: 186 to 55, both fully warm. Correlated average: 23,864 to 8,510 |
| The same for an aggregated probe side | Q20: 569 to 153 |
| A scan does not absorb a join whose build filter reads flat strings | Q9: 2,210 to 445, both fully warm. The `LIKE` ran for each of 18M fact rows, not each of 600,000 parts |
| `EXISTS` with one inequality compares with `min` and `max` | The image of the `NOT EXISTS` query has a row for each customer, not for each customer and date (estimated at 194M). Measured only together with the reduction |

The source of a reduction is always one filtered scan, found through the equalities of inner and semi joins. It is cheap
to evaluate twice and repeatable, and for a dimension it is a shared image, which the scan absorbs. Using the whole probe
side would filter more, but evaluates its joins twice; that was not tried.

## What failed

Comparing with `min` and `max` whenever keys repeat made Q21 slower, from 421 to 2,780. It replaced a shared image of
`lineitem`, with 4 rows for each key, by an aggregation of the table in each query. A table that can be shared is now
aggregated only from 16 rows for each key.

## Second round: scale factor 10 and `benchmarks/queries/shapes.sql`

Three workers with 3 threads each shared 8 cores; DuckDB had the same 8. The figures are elapsed milliseconds, the median of
3 warm runs. The machine was shared (load average 15 to 130), the versions were not timed alternately, and one build
varied by 1.5 times or more between passes. Other changes landed between some "before" and "after" runs.

| change | query | DuckDB | before | after |
| --- | --- | --- | --- | --- |
| Reduction by the other side's dimension joins, with a join order that looks one dimension ahead (measured together) | Q21 | 2,215 | 3,737 | 646 |
| An anti join marks the rows of the shared image | Q22 | 234 | 278 | 92 |
| Top-N threshold in the scan, on rows only | `top_wide_rows` | 900 | 504 | 69 |
| The same, with splits ordered and skipped by statistics | `top_wide_rows` | 900 | 504 | 49 to 61 |
| | `latest_rows` | 725 | 126 | 38 |
| Substring search in SIMD registers | `text_search` | 555 | 249 | 184 |
| | Q13 | 949 | 500 | 440 |
| A string filter of a dimension runs as a scan (includes the SIMD search) | `unique_filter` | 200 | 371 | 127 |
| A few rows fetch their wide matches by a scan | `one_wide_row`, first run | 984 | 19,972 | 1,330 |
| A partial aggregation flushes when its key ascends | Q18 | 894 | 930 | 763 |
| It stops growing when the hit rate does not rise | `distinct_by_store` | 553 | 858 | 721 |
| One exchange for many groups with a `DISTINCT` aggregate | Q16 | 219 | 164 | 250, in a slower period |

The gains of the last three are within the noise, or absent. A final run of `compare.py tpch` with one timed run,
on the shared machine, gave DuckDB's answer for all 22 queries in both
Zaffre and Trino. Zaffre's geometric mean was 3.0 times the faster peer's speed, and it beat Trino in every query.

Two attempts failed:

- Looking ahead through any input, not only tables, put Q2's aggregate first because of a key without statistics: 44 to 666.
- Distributing a large final aggregation among 64 hash partitions in memory, to merge each in the CPU's cache (the commit
  "Try hash partitions in memory for large final aggregations"): `distinct_by_store` 858 to 863, `two_distincts` 908 to
  1,091, `string_key` 646 to 845. Copying the rows cost what the cache misses had.

## Third round: reports

`benchmarks/queries/reports.sql` and 22 throwaway queries use the idioms of reports. The data had seed 7, 60M sales and 12M
products, and the date ranges were doubled. Three workers of 2 threads shared 6 cores of a busy machine, and DuckDB had the
same 6. A figure is the best of 3 to 8 warm runs of one instance, in milliseconds. Every answer equalled DuckDB's.

Each change was timed once before and once after, on a query that the other changes of its commit hardly affect.

| change | query | before | after |
| --- | --- | --- | --- |
| Aggregate below `Expand` | `rollup` | 451 | 57 |
| | `table_overview` | 330 | 116 |
| One scan for each `DISTINCT` argument | `two_distincts` | 510 | 289 |
| | `average_basket` | 565 | 341 |
| A semi join marks the rows of the shared image | `exists_sale` | 330 | 74 |
| A subquery's bounds skip splits, and `max` of a clustered column is a top-N | the last 7 days before `max(sale_date)` | 151 | 26 |
| Group keys of few values are computed after grouping | `GROUP BY CAST(sale_date AS VARCHAR)` | 517 | 33 |
| Labels and memoized strings get dictionary codes, and a simple `CASE` blends | `price_bands` | 244 | 79 |
| Calendar fields are cached by day or hour | `year_over_year` | 230 | 93 |
| The same, and codes for sparse group keys | `time_functions` | 264 | 167 |
| `LIKE` and `lower` work on runs of adjacent strings | `unique_filter`; `name_search` | 98; 326 | 64; 197 |
| The same, and a right join that only adds groups scans once | Q13 at scale factor 3 | 185 | 108 |
| `IN` compares only the rows that meet an occupied slot | a list of 7 stores | 112 | 91 |
| [Partitioned joins](partitioned-joins.md) | `self_join` | 239 | 102 |

The bounds of a calendar dimension left 12 of 1,095 splits. That gained nothing with a warm cache (31 to 33), and
1,300 to 532 in the first run of a new cluster.

Then the versions before and after these changes ran alternately, three times each. "After" includes other work on the operators
and the column cache. The geometric mean of the speedups over DuckDB rose from 2.0 to 3.8 for `shapes.sql`, and from 2.0 to 3.1
for `reports.sql`. These queries remain below 2, with the median and the worst of the three:

| query | DuckDB | before | after | speedup |
| --- | --- | --- | --- | --- |
| `two_distincts` | 226 | 536 (547) | 226 (255) | 1.0 |
| `string_key` | 447 | 598 (624) | 388 (430) | 1.2 |
| `distinct_by_store` | 306 | 328 (333) | 263 (293) | 1.2 |
| `one_wide_row` | 29 | 419 (475) | 23 (24) | 1.3 |
| `correlated_mean` | 106 | 76 (78) | 78 (81) | 1.4 |
| `self_join` | 100 | 207 (221) | 70 (91) | 1.4 |
| `lost_customers` | 278 | 217 (247) | 190 (195) | 1.5 |
| `purchase_frequency` | 417 | 280 (322) | 280 (291) | 1.5 |
| `cohorts` | 717 | 751 (929) | 479 (496) | 1.5 |
| `unsold_products` | 178 | 89 (90) | 100 (102) | 1.8 |
| `average_basket` | 557 | 503 (517) | 304 (323) | 1.8 |
| `time_functions` | 374 | 232 (255) | 204 (205) | 1.8 |
| `table_overview` | 186 | 322 (328) | 99 (110) | 1.9 |
| `full_join` | 152 | 130 (131) | 78 (83) | 1.9 |

At scale factor 3, so do Q18 (1.2), Q16 (1.3), Q22 (1.5), Q1 and Q11 (1.7), in one run. Masks instead of a variable shift in the
comparison of two columns gained nothing (205 to 209).

## Still slow

- **Millions of groups.** The time is in the hash tables and the exchange.
- **Joins without an integer key.** A band join with 4 rows has DuckDB's speed, and a correlated average by a string 0.7 to 0.9
  times it: each pair compares the strings and divides again.
- **`NOT IN` of a large subquery** (0.7) is never partitioned, because every task must know whether the subquery has a NULL.
- **Small tables in a new cluster.** `compare reports --dataset small` gave a geometric mean of 0.8, with 9 to 49 ms for the
  second to fourth instance of each query. That was not profiled.
- **`count(*)` of a table** runs a task for its splits (23 ms), where DuckDB reads metadata (3 ms).
- **A `WITH` query or subquery that is used twice** is evaluated twice (Q11, Q15).
- **A new cluster.** First runs take seconds, for images, decoding and JIT compilation. On `small`, one timed run after 30 s
  of warm-up, beside a build on the same cores, had half of DuckDB's speed. A new shell process took over 1.3 s there.

## Wrong answers found on the way

- `stddev` of doubles used `n * sum(x^2) - sum(x)^2`, which cancels when the mean is large. `POWER_SUMS` keeps both sums as
  pairs of doubles. Welford's update would fix only the variance; the pairs also give a sum that does not depend on the
  order of the rows, which a `WITH` query with two references needs (Q15 on `DOUBLE` columns).
- An aggregate raised the error for the second row of a scalar subquery, also for a `CASE` branch that no row took. The
  subquery now counts its rows, and an expression raises the error where the value is read.
- An arithmetic or cast error inside a subquery failed the query even if no row took its `CASE` branch. `SubqueryGuard` makes
  such expressions NULL for the other rows. [SQL](../docs/sql.md) lists the cases that it leaves.
