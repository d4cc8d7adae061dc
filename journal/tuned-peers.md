# The comparison with tuned DuckDB

## Problem

The goal is twice the speed of the best tuned peer, and the earlier comparison gave the peer no aggregates although Zaffre has views.

## Method

`benchmarks/peers/tuned.py` loads four configurations and measures them in turn. DuckDB's aggregates have the keys of `layout.sql`, with the dimensions' columns joined in. Finer
tuning, such as totals by region, would be open to both engines and was given to neither. DuckDB's closed loop is 16 forked processes, because Python's threads keep half of the cores idle.
Zaffre's clients are started from a small process instead, because a fork copies the page tables of DuckDB's tables. ClickHouse is absent: conda-forge has no build, and Debian's is 18.16.

## Result

`a0f03ee6` on `host` with seed 7, on 16 otherwise idle EPYC cores that the clients share. A cell is the median of three rounds, with their range. All 1,644 checked answers were right.
Plain tables are clustered by `sale_date, store_id`. An analyst's time in Zaffre includes deleting the query.

| ms | Zaffre, plain | Zaffre, layout | DuckDB, pre-joined | DuckDB, pre-aggregated |
| --- | --- | --- | --- | --- |
| D1 | 5.2 (5.2-5.7) | 3.6 (3.0-3.6) | 4.1 (3.3-4.2) | 1.9 (1.8-2.1) |
| D2 | 5.7 (5.5-6.1) | 5.9 (5.7-6.0) | 4.9 (4.5-8.0) | 5.2 (3.7-6.1) |
| D3 | 4.5 (4.0-4.9) | 4.2 (3.5-4.2) | 2.5 (2.5-2.8) | 2.5 (2.3-2.5) |
| D4 | 4.2 (3.9-4.4) | 3.1 (2.6-3.2) | 2.6 (2.3-3.0) | 2.5 (2.3-2.8) |
| A1 | 35 (32-39) | 34 (30-58) | 81 (62-94) | 54 (41-59) |
| A2 | 48 (46-71) | 51 (47-73) | 67 (65-88) | 59 (52-64) |
| A3 | 25 (22-39) | 24 (19-32) | 17 (15-23) | 15 (14-17) |
| Dashboards/s | 2076 (1831-2170) | 2516 (2258-2636) | 2558 (2527-2564) | 3906 (3306-4107) |
| CPU ms a dashboard, clients included | 7.4 (7.0-8.2) | 5.9 (5.7-6.6) | 6.2 (6.2-6.3) | 4.1 (3.8-4.8) |

Only A1 on plain tables is twice as fast. The worst ratios are the dashboards', at 0.5 to 0.9, and A3's, at 0.6 to 0.7.

- D4 returns 100 rows and takes 3 to 4 ms, so the dashboards are bound by the [fixed cost](fixed-cost.md) of a query, which embedded DuckDB mostly lacks.
- A3 returns tens of thousands of sorted rows. On three Xeon cores, the coordinator had 31% of its samples, mostly on one thread: it merges, hashes and encodes the rows for the spool, and decodes them for Arrow.
  The scan had 34%, and no kernel over 10%. Spooling the workers' frames without a merge would need a partitioning by ranges, and so a further round trip. It was not tried.
- A2 (1.2 to 1.4) had 14% in its aggregations and 7% in its sort; with remote profiles, lookups had 56%.
