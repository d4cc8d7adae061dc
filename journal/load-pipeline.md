# Sorting ranges one at a time, and overlapping batches

## Problem

A load with ranges and clustering missed 1M rows for each CPU second. With 8M rows for each one-core worker, a profile showed 20% in spilling and
merging sorted runs: the sort's first two prefix words, the range and a piece of a string, nearly always tied. On 30 one-core machines the workers
were also idle for 30 to 40% of a load, because batches, their phases and the views ran one after another.

## Changes

Shares are of one worker's profile, for 32M sales and 12M products on two workers. Totals on that busy host varied by 40% between identical runs,
so the changes have no single timings.

| change | share before | after |
| --- | --- | --- |
| `GroupSort`: ranges wait as encoded frames and are sorted one by one | Sort, spill and merge 35% | 31%, of a smaller total; no merge |
| `BoundPacker`: one word for the group, the store and the time | 5.3% | 2.4% |
| Boundary statistics of integers without the row comparator | 2.1% | 1.1% |
| The encoder translates dictionary codes | 3.4% | 2.4% |
| Three batches at once, of which two shuffle | | See the elapsed times |
| Up to eight units of a view at once | | No gain here; four workers are busy with one |

Together, on a quiet 32-core AMD EPYC: four workers of one thread and 3.8 GB on five cores, two replicas, 64M sales of four days. Old and new ran
alternately three times. The row count and two sums were equal in all runs.

| load | CPU s before | after | elapsed s before | after |
| --- | --- | --- | --- | --- |
| The layout, 12M products; two loads a run | 91 to 110 | 68 to 83 | 29 to 34 | 17 to 19 |
| With the four views, 80,000 products | 109 to 116 | 86 to 106 | 33 to 35 | 21 to 25 |
| Creating those views | 41 to 45 | 41 to 46 | 11 to 13 | 10 to 12 |

That is 0.78M to 0.93M rows for each CPU second, so the target is still missed. The rest is flat: Parquet 14% (Snappy 8%), the exchange 11%, the
waiting frames 10%, the sort 21%, the encoder 14%, the network and replication 10%.

## Wrong guess

Keeping Parquet's dictionaries was expected to be the next step. The one string column costs about 6% in all, and the exchange already restores its
dictionary, so only the encoder was changed.

## Found by reading the plan for 300 workers

Neither was measured at that size.

- Each reader's fragment had every range bound as literals: 1.2M of them for 300 readers and 1,024 files. That limit cut a day of 2,300 files
  into units, each of which decoded the whole day. The bounds now travel compressed, and a unit has up to 4,096 files.
- The second hop of a large shuffle hashed the range index. With three ranges for each writer, the busiest would get about ten. It now divides the
  index by the column count, which deals the ranges evenly.

## Not done

Views start after the last batch, because they read a table version. `ALTER TABLE` keeps one batch at a time, which bounds its disk space.

## Small appends

One worker with 28M sales in the layout, on a busy host. `INSERT` of 1,000 rows took 50 to 130 ms (twelve statements). `table append` of as many took 0.76 to 0.84 s
(five), and `table list` 0.73 to 0.75 s, so nearly all of it is the start of the command's JVM: 3,900 classes, although a class archive has most.

| option | verdict |
| --- | --- |
| An ahead-of-time cache of JDK 25 | 0.62 to 0.69 s, after 5 s of training. picocli's classes are too old for it, and it relinked most lambdas. Not adopted |
| A client that is not a JVM | A second implementation of the RPC and its authentication. Not built: programs that append often use SQL or `COPY` |
