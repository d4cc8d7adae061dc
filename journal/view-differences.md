# Maintaining views by their difference

Problem: a unit that lost one row was aggregated again in every view, and a changed dimension row aggregated the whole fact table once
for each joined view. At full size, that was an estimated 2,400 CPU seconds for one corrected sale, and over 300,000 for one product.

## Removed fact rows

A rewrite keeps some of the rows of its input, and updated rows go to the tail. So the only difference of a unit is a set of removed
rows. The update records which file each new one came from, also through several statements of a transaction. A write path that records
nothing still gives right states: the old file is subtracted whole, and the new one is uncovered.

| option | verdict |
| --- | --- |
| Store signed states, and merge them in queries | Not built. An emptied group would show in `DISTINCT`, and an erased key would be stored twice |
| Aggregate the old and the new files in each view | It is what happens above 8,192 removed rows, if the files are a small part of the unit |
| First narrow the rows by a hash of one of the view's columns, in each view (`5964c914`) | Lost. 100 corrections in the 37 files of a day took 43 CPU s, and aggregating that day again only 21 |
| List the removed values of the table's most selective column, once for all views | Chosen: 16 and 25 CPU s in two runs. One plan counts the rows by `value % 65521`, and a second the values with a changed count |
| Pass the statement's predicate to the views | Not built. `MERGE` has none, and the views would depend on a second evaluation |

The changed groups, up to 10,000, come to the coordinator. Their keys select state files by bounds and buckets, and only the rows of
those groups are merged, while the others pass through. The merge fails if a count becomes negative or a sum has no values left, and
the unit is then aggregated again. With `min`, `max` or a floating-point sum, the same keys filter the unit's fact files instead.

## Changed dimension rows

The files that only one version of the dimension has give the changed keys. The difference is the view's query for those keys on the
new version, minus that on the old one. The ordinary view matching replaces the fact rows by a finer view, which needed
`sum(amount - quantity * unit_cost)` to distribute. That holds only if no term is NULL in a part of a group, so it requires that the
bounds of the stored NULL counts are 0. One NULL amount makes its unit read the fact files.

The units of two views need not have the same files. A finer unit is used if it lies within the patched one, and the other fact files
are scanned for the keys. Uniting the overlapping units instead could chain a whole table into one.

### The layout

D1 and D2 each have a choice: (a) a view by product that the query joins, or (b) a joined view with a finer one. One run each, with 30M
sales of 2 days and 3M products; CPU seconds, and scanned rows in brackets:

| D1, D2 | D1 | D2 | D2 after 1% have moved | 3,000 product changes, second run |
| --- | --- | --- | --- | --- |
| a, a | 0.034 to 0.040 (1.4M) | 0.027 to 0.031 | 0.035 | No view work |
| b, b | 0.008 to 0.015 (80) | 0.025 to 0.031 | 0.026 | 14.7 (72M) |
| **b, a** | 0.010 to 0.018 (80) | 0.030 to 0.035 | 0.036 | 13.3 (37M) |

Renaming products, which touches no view, took 13 to 15 CPU s and 15M to 21M rows in the same runs, so the table and its images hide
the views' CPU time. The choice rests on what grows with the table. Under (a), D1 reads a region's states of each day, an estimated 7M
at full size, in place of 40. Under (b), 1,200 moved products are in every file of D2's view, so each change would rewrite its 8,700M
states. The chosen layout has one more large view, and creating the views took 50 CPU s in place of 27 for 80M sales, and 71 in place of 54
for 60M.

`bench live` ran once for each, on four cores of an overloaded machine, with 8M sales, 200,000 products, 10 dashboards a second and two
writers. No checked answer was wrong. Compilations shared the cores with the second run, and the differences of the dashboards are within
the noise:

| D1, D2 | dashboard p99, ms | slowest product change, s | correction, s | erasure, s |
| --- | --- | --- | --- | --- |
| **b, a** | 218 | 4.8 | 3.5 | 4.8 |
| a, a | 680 | 1.9 | 5.2 | 8.1 |
| b, b | 573 | 4.5 | 3.3 | 6.8 |
| The earlier layout, with differences | 388 | 7.8 | 6.1 | 5.7 |

## Results

`benchmarks/change-costs.py`, two workers on four cores of a shared machine, 200,000 products, one run each. CPU seconds of all nodes,
for `2fc04b6d` with its layout, and then for this design with the new one. The same `ALTER TABLE` took 61 to 84 CPU s in different runs,
which is the noise.

| change | 2 days of 4M | 2 days of 40M | 40 days of 1.5M |
| --- | --- | --- | --- |
| Correct one sale | 5.1 to 6.9; 2.3 to 3.1 | 9.2 to 10.5; 2.4 to 2.9 | 10.6 to 11.2; 1.5 to 2.9 |
| Correct 100 sales of a date | 8.6; 8.8 | 21; 25 | 11.5; 4.6 |
| Erase a customer's 3 sales | 5.6 to 6.5; 3.1 to 4.8 | 17 to 18; 4.8 to 4.9 | 30 to 35; 4.8 to 6.2 |
| Insert an unsold product | 3.6; 1.5 | 11.8; 1.4 | 25; 1.4 |
| Change 200 products | 2.6 to 3.1; 1.8 to 2.0 | 8.9 to 9.6; 2.1 to 2.8 | 21; 3.1 to 6.1 |
| Rename them, for comparison | 1.9; 1.7 | 1.4; 3.2 | 2.2; 1.5 |

The cost follows the changed files, at 0.4 to 0.7 CPU s each with their rewrite. So 100 corrections gain nothing while a day has fewer
than 100 files. Nothing was run at full size. There, by these rates, a product change scans the 44,000M states of the finer view twice, at
12 to 20 ns each: 1,000 to 1,800 CPU s. Erasing 87 sales of a day would take 100 to 150 CPU s in place of 5,000. A correction also has to
find its sale among the 2,400 files of its date.

Left to do: one scan of the finer view for both versions of the dimension, and a rewrite of a state file that keeps its order, in place of
storing, shuffling and sorting its rows.

## The tail

Each round of the background wrote a file for each bucket of each view, and each merge did so again. The states of a unit whose fact
files are all in the tail now have no partitions or buckets. Queries shuffle them, as they do the uncovered rows, and the limit of the fact
table's tail bounds them. With 300 buckets and 27,800 appended rows a second, the workers got 7 or 8 new files a second in place of 220 to
350, and four unpaced writers reached 214,000 rows a second in place of 110,000 (one run each, on a shared machine).
