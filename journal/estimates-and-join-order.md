# Estimates, join order and the choice of images

## Problem

On TPC-DS at scale factor 10, 86 of 221 estimates were over ten times too low. A join's fan-out used only the build side's distinct
count, so one year of a 200-year calendar was taken as 0.5% of the sales, and is 19%. The largest table always probed, one table at a
time. Any table of up to 32M rows became an image on every worker at its first use: Q37 indexed 14M rows for 74 probes, and one
self-join made the next three commits of its table wait 100 s each.

## Estimates

A column has a *domain*, which only conditions on that column reduce, and a distinct count, which all conditions reduce. Joins divide
by the larger domain within the overlap of both ranges, so their estimate does not depend on the order. Groups use the distinct counts.

| option | one year of the calendar | March of every year | a category, if 10% of the products have sales |
| --- | --- | --- | --- |
| The build side's distinct count (before) | 40 times too low | Right | Right |
| The larger filtered distinct count (the textbook) | Right | 12 times too high | 10 times too high |
| The overlap of the ranges, with independent filters | 40 times too low | Right | Right |
| The same, but a condition that selects fewer rows than the overlap has selects rows in it (chosen) | Right | Right | Right |

These cells are calculated; only the first and the last option were built. The chosen one overestimates a year without sales, which is the
cheaper error. Further rules:

- A composite key has as many combinations as its referenced table has rows. That is the smaller table, unless the larger has more distinct values.
- A filter that has selected the keys of both sides counts once. That covers self-joins and the bounds join of `ClusteredScans`.
- The columns of one scan have no more combinations than it has rows.
- An unknown column has no estimate. It makes a group count the row count, and a join key takes the other side's domain.

`benchmarks/peers/estimates.py` counts the fragments that read an exchange. TPC-DS at scale factor 1:

| | estimates | over 10 times too low | over 100 times | over 10 times too high | mean error factor |
| --- | --- | --- | --- | --- | --- |
| Before | 345 | 64 | 14 | 23 | 4.0 |
| After | 376 | 15 | 2 | 50 | 2.7 |
| After, with runtime filters | 384 | 17 | 2 | 57 | 3.2 |

What remains too low is correlated columns (Q47, Q57), and calendar filters through subqueries (Q58, Q83). Too high are `HAVING`
conditions, columns that depend on the key of a calendar, and the rows that a runtime filter removes, which estimates ignore.

## Join order

| option | outcome |
| --- | --- |
| The greedy chain (before) | A build side never meets its own dimensions first. It remains for lookups, cross products, over 30 inputs, and `cost_based_join_order` off |
| Local search with the estimator on whole trees | Not built: about n^4 estimates |
| Dynamic programming over subsets, with one selectivity for each pair of inputs (chosen) | At most 3^12 pairs of subsets. Of more inputs, the least selective ones with one neighbor are joined last |

Semi, anti and left joins are inputs that can only be a build side. Two guesses were wrong:

- A reused image costs a query nothing, so the search made `max(sale_date)` probe an index of the whole fact table. Only a smaller table,
  or an existing image of a unique key, now counts as free.
- With one probe cost for all images, Q32 built `item` into a private image and took 2.7 times the CPU. A scan probes a small shared image
  with its packed keys, so that costs a quarter.

Equalities that follow from others are not yet edges of the graph.

## Images

| option | outcome |
| --- | --- |
| Shared from the first use (before) | See the problem |
| Shared after the saved time has reached the cost of the build | Not built: a dashboard would stay slow for dozens of runs |
| Shared from the second use of a table | Not built: nearly every ad hoc query is a second use of the fact table |
| Shared from the second statement with the same tables, or once an image of its key exists (chosen) | The second run waits for the build. A build in the background remains to be tried |

A large table that no larger one probes gets no shared image in a self-join, or if its keys repeat. That costs the repeated runs of
TPC-H Q21 and TPC-DS Q95 their index: at scale factor 1, Q21 takes 0.8 s of CPU instead of 0.06 s, and twice DuckDB's.
A commit of a large table prepares only the columns that were used twice.

## Measurements

Single runs at scale factor 1, on four cores of a busy machine. Equal plans differed by up to three times in CPU time, so only the
totals and the large changes mean anything. Scale factor 10 was not measured.

| | before | after |
| --- | --- | --- |
| TPC-DS, first runs, CPU seconds | 95 | 74 |
| Its Q37, Q17 and Q72 | 1.2, 3.1, 3.1 | 0.14, 0.46, 0.49 |
| TPC-DS, repeated runs, CPU seconds | 17.9 | 18.6 |
| TPC-H, first runs, CPU seconds, with runtime filters | 40 | 39 |
| A self-join of 6M rows, seconds, with runtime filters | 7.0, then 1.8 | 4.5, then 1.2 |
| The three one-row inserts after it, seconds | 6.1, 4.1, 4.4 | 0.08, 0.11, 0.11 |

With statistics scaled to factor 10,000 and 300 workers, 12 of the 121 plans had an image estimated at over 3 GB, and now none has.
Four still had one while that limit counted on runtime filters.
