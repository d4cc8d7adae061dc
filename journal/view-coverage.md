# Coverage of materialized views

Problem: a view must count each fact row exactly once through appends, deletes, compactions, layout changes, drains and lost files. Several
write paths exist and more will follow, so the design had to be right for one that knows nothing of views. At full size a table has 1.75M
files in 730 partitions, and neither a query nor a commit may visit them all.

## What a view records

Only the last option was built.

| option | verdict |
| --- | --- |
| A watermark of commits | A compaction that merges a covered and an uncovered file makes it wrong, so every rewrite would have to know of views |
| A tag in each manifest entry | Covering a file rewrites its part of the fact manifest, so the background conflicts with appends. A rewrite that copies the tag wrongly counts rows twice |
| A hash of the file ids of each partition | Right by construction and tiny. But one late file invalidates its partition unless the commit adjusts the hash, a tail file belongs to no partition, and a table without partitions is one cell |
| Units: the ids of some fact files, and of the view's files that aggregate them | Chosen. Files are immutable and ids are random, so a unit is true for ever; it counts if both manifests have all of its ids. 8 bytes for each file and view |

Ids are stored in sets of at most 4,096, one blob each, or inline up to 64. A coordinator keeps, for each part of a manifest, which set each
file belongs to, and derives that from the previous version: it visits the changed parts, the changed sets and the uncovered files.

A scan of the valid states or of the uncovered rows names a *scope*, a derived version of the table. The alternative, a field in the scan
step, would have had to be carried through every place that copies a scan, and one omission would count rows twice. An unknown version fails
instead.

## Where maintenance runs

It extends the update inside `CatalogChange.commitUpdate`, so loads, SQL writes, compaction and `ALTER TABLE` needed no code of their own.
It loads the proposed tables, and runs ordinary plans over them. It releases the table's lock first, so small appends pass it; after the
resulting conflict it reuses its files, and aggregates only what is new and above the bound.

The design asked rewrites to combine only files of equal coverage. That would have coupled the layout's merges to the units of every view.
Instead a rewrite unites the units of its inputs, after covering any uncovered input, and the background merges the united states or splits
a unit that has grown over several large partitions. A distributed tail is not transferred: late rows of 30 dates would have chained 30
partitions into one unit.

A first version let an append commit without depending on its views' entries. Reading the code again showed a race: the background could
merge a tail file's states into the only unit of an unpartitioned view between a compaction's check and its commit. No answer would have been
wrong, but the whole view would have been rebuilt. Every commit now depends on the entries of its views.

## Dimensions

A view records each dimension's version and a fingerprint of the columns that it reads: the row count and two sums of row hashes. The hashes
of the broadcast images were the other candidate, but they depend on the row order and exist only for columns that queries have used.
Queries compare only the version, so a change that skips the fingerprint invalidates the view until the background has computed it.

## Views without the partition column

| option | verdict |
| --- | --- |
| One unit for each fact partition | Deletes stay cheap, but a view by product would store each product 730 times |
| One unit, with deltas merged at a tenth | Chosen, because queries are the main job. A delete aggregates the whole table |

[Differences](view-differences.md) have since replaced most of those aggregations.

## Cost of the metadata

`CoverageBenchmark 730 2400 300` (1.75M fact files, 219,000 view files, one view), medians of 41 on a busy host:

| step | ms |
| --- | --- |
| Resolving the coverage without a previous version, as after a restart | 608 |
| Resolving it after an append | 3.3 |
| The same with the scopes for the first query | 8.0 |
| The scopes for each later query | 0.03 |
| A commit that changes one unit; it stores 46 KB | 17 |
| Selecting merges | 6.1, so a version that needs none is remembered |

## Sizes of units

Units of 16 files' rows left a view with few groups one tiny file for each bucket and day once a day had 10M rows: 297 files of 800 rows in a
scaled test. Neighbors are now merged up to four times that while their buckets are small. On the miniature that took the view by customer from 144
files (12 units of 12 buckets) to 48 or 72, and makes a delete aggregate up to 24 days of it instead of 8. That cost is part of the 440,000 to
540,000 rows for each CPU second below. Before the change, two workers on four cores reached 610,000 to 640,000; the two setups
were not compared with each other.

## Writing the states

States are stored as they arrive, and then shuffled into the view's layout, like the rows of `CREATE TABLE AS`. Where a view keeps 77% of its
rows that costs 1.3 microseconds for each fact row, and the profile is flat: 26% in the two writers, 21% aggregating, 16% sorting. Writing the
layout directly would save perhaps a fifth there, and nothing measurable where a view shrinks its rows fortyfold. It was not built.

## Wrong guesses about lost files

- `PartPlacement` was taken to list live holders. It also lists absent workers, so only damaged files were noticed, and a query failed if the
  view's workers were absent and the fact table's were not. A slow test, and not a failing one, showed it.
- A running query was to fall back after its usual retries. Those wait 16 s for a file to return, and the second plan could meet another damaged
  file. It now ends at the first failure after which its view has other usable states: 75 ms in the test.
- Leaving out every unit without a live copy would send all queries to the fact table after an outage of all workers, or a coordinator's
  restart. A unit now stays if all of its fact files are unavailable too, and workers have 10 s to join a new coordinator.

## Units and the cost of changes at `a0f03ee6`

A unit is one partition. Small neighboring partitions share one, up to the rows of 16 fact files, or of two for each worker if
that is more; and up to four times that while each bucket of the view has less than a sixteenth of `file_rows`. So a query reads
few tiny files.

Up to eight units of a view are aggregated at once, if one would not occupy the workers.

One coordinator merges the units of a partition in the background, every fifth of `storage.compaction_interval`. New groups are
merged into a large unit once they are a tenth of it, so until then a group may have several stored rows.

`benchmarks/view-changes.sh` ran three times on a 32-core AMD EPYC virtual machine. A coordinator and six workers shared 16 cores.
The data was the miniature (192M sales of 96 days, 10,000 products) under `benchmarks/layout.sql`, with two replicas. CPU time is
that of all nodes.

| write | elapsed | CPU | rows for each CPU second |
| --- | --- | --- | --- |
| Replacing the last 8 days (16M rows), without views | 2.5 to 3.9 s | 18 to 26 s | 610,000 to 890,000 |
| The same with the four views | 3.1 to 4.0 s | 30 to 36 s | 440,000 to 540,000 |
| Creating the four views | 14 to 20 s | 133 to 179 s | 1.1M to 1.4M |

The views take 108 MB beside the 3.1 GB of `sales`. With 1M products and 41,000 sales a day, they would instead keep 46 to 77% of
the rows, and together take more space than the table: a view pays only if its groups have many rows.

Under `bench steady`, the dashboard p99 of 10 s, in milliseconds:

| period | duration of the write | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| No write: the median of four periods, and the worst | | 47, 71 | 85, 161 | 52, 70 |
| Replacing one day (2M rows) | 2.8 to 4.2 s | 61 | 195 | 112 |
| Deleting one store's rows of a day | 1.8 to 2.3 s | 79 | 99 | 95 |
| Replacing `product` with 1% of its rows changed | 4.6 to 8.2 s | 104 | 112 | 74 |
| Appending 100,000 late rows every 10 s | 0.2 to 0.9 s | 89 | 87 | 67 |

Each write has its worst period. Nine of the twelve are within twice the median without writes, and the others within 2.3 times.
