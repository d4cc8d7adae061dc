# Window functions and ordered aggregates

## Problem

Of 72 retail queries written as a new user would, 44 were refused, and 15 of the 99 TPC-DS queries need window functions.

## Design

- **Parsing.** Calcite's own `OVER` needs types for frames and rewrites aggregates. Instead, a window call becomes an opaque scalar
  function, so Calcite only resolves and groups its operands. `QUALIFY` and `DISTINCT ON` travel in `WHERE` or `HAVING`.
  A wrong guess: Calcite does not always put a projection above that filter.
- **Execution.** A hash exchange and the existing sort, then one operator with random access to whole partitions. A partition
  continues in mapped files when memory is short. All cursors move forward, so the page cache suffices; paged spill files would have
  needed a non-blocking state machine in every function.
- **Frames.** One two-stack queue serves every aggregate. Subtraction has no use for `min`, and is wrong for a DOUBLE after an infinity.
- **Ordered aggregates** are windows followed by an aggregation, so they spill without state of their own.
- **`random()`** is a plan step. Expressions stay deterministic, so no cache, memo or rewrite needs a rule for it. Where a subtree is
  evaluated twice, it becomes a hash of a seed, the row and its number among equal rows.

## Measurements

20M sales, one worker and DuckDB 1.5.1 on the same four cores of a shared host, alternately. Seconds; the range of three runs,
or of six where the query was timed on two clusters. A cluster's first runs are included, and are the slowest.

| query | sort only | with its rewrite | DuckDB |
| --- | --- | --- | --- |
| Top 3 sales of each store (`RankFilter`) | | 0.15 to 0.43 | 1.2 to 2.6 |
| `DISTINCT ON` 1.9M customers | 1.6 to 3.9 | | 1.6 to 1.9 |
| Running sum for each store | 1.2 to 3.9 | | 5.7 to 8.0 |
| `lag` for each customer | 1.5 to 2.9 | | 1.1 to 1.4 |
| Moving maximum for each product | 1.4 to 3.2 | | 1.7 to 2.0 |
| `rank` without partitions | 2.0 to 3.4 | | 0.65 to 0.88 |
| Share of the channel's total (`PartitionTotals`) | 1.4 to 2.0 | 0.21 to 0.34 | 0.33 to 0.46 |
| `max_by` for each store (`RankFilter`) | 0.92 to 2.0 | 0.23 to 0.26 | 0.12 to 0.19 |
| Median of all amounts (counts of each value) | | 0.29 to 0.37 | 1.0 to 1.2 |
| Median for each store (counts of each value) | 2.2 to 4.3 | 1.8 to 7.0 | 0.35 to 0.44 |

The last rewrite lost, because few amounts repeat within a store, so it now needs an estimated four rows for each value.

All 99 TPC-DS queries at scale factor 1 give DuckDB's rows, apart from the order of ties.

## Limits

- One task evaluates a partition, so a window without partition keys uses one core. Range partitions with offsets would fix that.
- A call of the operator can scan a whole partition, which exceeds a time slice for millions of rows.
- `approx_distinct` and `approx_percentile` are exact. Sketches would exchange less.
