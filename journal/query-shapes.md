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

## Still slow

- **Top-N of wide rows.** Over half of the profile is reading and decompressing Parquet: the ten columns did not fit the
  3 GB column cache of each worker, and every column is decoded for every row. The fix is to pass the sort's threshold to
  the scan, and to decode the other columns only in splits that have a row above it.
- **A few rows joined with a wide dimension, the first time.** The join builds the shared image of all 12M products. The
  planner does not know whether an image exists, and a private one would be slower from the second query on.
- **Q22.** It groups 4.5M orders by customer for an anti join. The time is in the hash table's cache misses.

## Wrong answers found on the way

- `stddev` of doubles used `n * sum(x^2) - sum(x)^2`, which cancels when the mean is large. `POWER_SUMS` keeps both sums as
  pairs of doubles. Welford's update would fix only the variance; the pairs also give a sum that does not depend on the
  order of the rows, which a `WITH` query with two references needs (Q15 on `DOUBLE` columns).
- An aggregate raised the error for the second row of a scalar subquery, also for a `CASE` branch that no row took. The
  subquery now counts its rows, and an expression raises the error where the value is read.
