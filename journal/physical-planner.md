# Bucket-local exchanges and one cost function

Problem: above four workers, the top customers of a month shuffled every customer's partial sums before the lookup, 117 GB at full size
by the model. A table in hash buckets of the customer made no difference, because no plan knew about buckets.

All figures are CPU milliseconds of six workers with four threads each, on four cores of a busy host, without JIT compiler threads and with
the aggregate cache off: medians of 5 to 21 runs with new parameters. The host's load moves them by 20% or more.

## How a bucket meets its tail

| option | verdict |
| --- | --- |
| The final aggregation runs in the scan task that owns the bucket | Not built. It is the cheapest without a tail, but a task would read both splits and streams, one bucket could use only one core, and a bucket on two workers would need another plan. |
| The planner emits one scan for the buckets and one for the rest | Not built. What is the rest depends on the workers that are alive in an attempt. |
| Keep the exchange, and let each attempt place its reducers and omit the streams that can carry no row | Chosen. The plan is that of a shuffle, so backups, the coverage check and the plan cache need no new case, and an attempt can fall back to the shuffle. It costs a local exchange of each group. |

A backup copies the set of consumers that each producer reaches. Without a tail each worker's exchange is a hop of its own, so replacing a
worker repeats only its reducers.

## A2 on 6 of 300 buckets

15.6M rows of 30 days, 520,000 customers; the keys are the generator's and the sums are synthetic.

| change | CPU | groups exchanged |
| --- | --- | --- |
| Four tasks share each bucket, 128-bit sums | 693 | 2.1M |
| A bucket is divided only from 32 rows for each group and task | 516 | |
| 4 and 16 buckets for each worker, each task starting in its own | 573 and 485 | 0.67M with 16 |
| One bucket for each worker, 64-bit sums | 297 | |
| 4 buckets for each worker, 64-bit sums | 362 | |

Wrong guess: that smaller buckets, whose groups fit the L2 cache, would be much faster. With 24 threads on four cores they were not, so the
default bucket count stays. The first day of a bucket has each key once, so a partial aggregation that judges by its first rows stops grouping;
the plan now tells it how many groups to expect. That estimate failed for a view that grows by a day at a time, whose key looked unique; it is now
bounded by the fact column's.

The workers send 0.36 MB, the result's 33,000 rows. 19 ns for a row is about three times our estimate of the limit, 2 ns to decode three columns
and 4 ns for one prefetched cache miss. A fifth of the samples are in probing the table, and a tenth in growing it.

## Lookup or aggregation first

30M sales, 2M customers, warm lookup caches, three alternating rounds:

| query | look up first | aggregate first |
| --- | --- | --- |
| A2, 1.2M rows | 179, 144, 123; 0.9 MB sent | 266, 221, 219; 3.7 MB |
| Totals by segment, 15M rows | 561, 561, 543; 0.04 MB | 1,751, 1,703, 1,641; 28 MB |

The earlier rule chose the right column for both: it feared that each worker requests every key, which the lookup cache's owners and
invalidation now prevent. `CostModel` replaces its four thresholds. Its coefficients are rounded from these runs and from `aggregation.md`.
Of the 53 queries of `benchmarks/queries` other than the exports, it changes only A2's plan on this dataset.

Still thresholds: 50,000 groups for one merging task, 10,000 rows for the coordinator, and those of partitioned and reversed joins. They bound
one task's time rather than the total CPU, which the model does not express. They now count the workers of the pruned scan.

The order of a file's rows is not a property of the plan, because no step could use it yet: a task reads many files.

## A1 and D2

| query and table | rows | CPU | sent |
| --- | --- | --- | --- |
| A1, 6 of 300 product buckets, 30 days, 12M products; 128-bit sums | 28.8M | 342 | 3.2 MB |
| The same with vector instructions for the 128-bit addends | | 366, within the noise; their packing had been 16% of the samples | |
| The same with 64-bit sums | | 229 | |
| D2, one category of 300,000 products for 4 days, `range(category, product_id)` | 1.2M | 143 | 5.2 MB |
| The same in `hash(product_id)`, ordered by category | | 77 to 88 | 0.016 MB |

A category's days are on different workers under `range`, and no day has a product twice, so every row is shuffled.

With 10,000 products, 4,323 brands had no dictionary in the image, and were grouped as strings. Short strings now get one of up to 16,384
values. Giving it to all strings left long text uncompressed.

## `LIKE` on a dimension

One scan of the dimension with a broadcast of its matching keys already existed. It costs a probe for each fact row and loses the join index:
744 for A1 above, against 342 without the filter. In a bucket of the join key, a worker matches only its own share of the dimension, so it now
remembers each row's result in two bits instead. That measured 714, no gain here: the names did not fit these workers' image cache, so over a third of the samples
verified blocks, against a fifth for reading the bits. With 1M products whose names were resident, and 10.9M rows of 30,000 of them, three alternating
rounds took 115, 110 and 108 with the remembered results, 146, 152 and 158 with the broadcast on a table without buckets, and 66, 80 and 71 without the filter.
A broadcast bitmap over image rows would cost the same for each row, plus a stage; it is not built.

## The slices

`benchmarks/slices.py` then measured real slices of the full dataset on one worker. Two queries were at or above their budgets.

| query | change | CPU at full size |
| --- | --- | --- |
| A2 | The model took a table of over 100,000 groups to cost as much as a lookup, and chose to look up first. Extrapolated from 10 days, two runs | 40 s and 29 s |
| | A middle cost for tables that fit the L3 cache, so it aggregates first; the table skips sizes below the expected one. 30 days, two runs | 28 s and 23 s |
| D2 | `range(category, product_id)` | 169 ms |
| | `hash(product_id)` in 16 buckets, ordered by date and category | 102 ms, plus about 5 ms for 16 workers |

The runs of A2 differ by as much as the change does, so its two parts were not separated. A view's renamed key had also kept the filtering lookup
behind the merge, which then took 10 ms of a bucket's 88 instead of about 1. On one idle worker, 1, 4 and 12 buckets took 58 to 67, 75 to 78 and
61 to 69 ms of CPU, and 80 to 95, 55 to 60 and 45 to 53 ms of elapsed time: more buckets shorten the query, but save no CPU.

`benchmarks/layout.sql` now has the hash view for D2. It puts that view on 16 workers and their replicas, and on a small cluster D2 reads from every
worker, where the range layout reads from one.

## The rules at `a0f03ee6`

| case | what happens |
| --- | --- |
| The key is renamed, is the other side of an inner join's equality, or passes a `UNION ALL` | The exchange stays local |
| The key is computed or cast, or an append has widened its column | An ordinary shuffle |
| The tail, the other inputs of a union or join, and the base rows that a view does not cover | Each row is sent to the reducer of its bucket. Above `exchange.max_partitions` workers, other inputs are first combined in each grid row |
| A worker is lost, or a backup attempt replaces it | Another holder reads its buckets |
| A bucket's files are on different workers, as during a move | The worker that reads most of them has the reducer, and the others send their rows to it |
| Most rows have no bucket, or more than `exchange.max_partitions` workers read rows of other workers' buckets | An ordinary shuffle. Each attempt decides this, so a cached plan stays valid |
| Fewer than about 1,700 groups for each worker | The groups are gathered by one task, which is cheaper than a task on each worker |

A worker's scan tasks start in different buckets. Tasks that share a bucket each form most of its groups, so a bucket is divided
only from 32 rows for each group and task, or from 3.2M rows for each task. To use every core of a worker for a smaller
aggregation, set `bucket_count` to the cluster's cores. A lost worker's buckets go whole to other holders, so more buckets also
spread that load better.

`CostModel` estimates CPU time from rows, distinct keys and the workers of the pruned scan.

| decision | usual outcome |
| --- | --- |
| Look up each row, or aggregate by the lookup key first | Aggregate first if the rows of a key are on one worker, if the keys are few, or if the query groups by the key and the lookup filters little. Otherwise look up first: a cache hit costs less than exchanging a row |
| Merge local groups on their workers, or gather them | See above |
| Which [view](../docs/views.md) answers a query | The one with the cheapest scan and joins |

The model expects lookups to hit the workers' caches. With a store that allows no [caching](../docs/lookup-tables.md), looking up
first requests a key once for each worker.

A query whose scans touch few workers has its single tasks on those workers, and its reducers too up to 400,000 rows for each. The
dimension columns of up to 100 top groups are fetched by each task that ranks groups, so that its rows go straight to the
coordinator.

Several rewrites need a join key without duplicates: fetching columns after an aggregation or top-N, dropping an unused
`LEFT JOIN`, and some uses of views. A key's image shows whether it has any. Until that is built, the planner assumes a key to be
unique if its estimated distinct values are over 90% of the rows, and the table has at most `planner.shared_image_row_limit` rows.
The image is built before any other part of the query runs. If it has a duplicate, the statement is planned again, which costs a
few milliseconds once for each table version and coordinator. Writes assume nothing.

A filter on a dimension's long strings runs in one of three places:

| case | who tests the strings |
| --- | --- |
| The fact rows are in hash buckets of the join key | Each worker tests the dimension rows that its own buckets match, once |
| A selective filter, and each worker has at most twice as many fact rows as the dimension has rows | One scan of the dimension, whose matching keys are broadcast |
| Otherwise | Each worker tests the rows that it matches, once, and the whole dimension when those reach a quarter |

## The slices on `5c72835d`

One run of five rounds, on four cores of a host whose load average was 50 to 100, with each query's answer checked. CPU seconds at full size:

| D1 | D2 | D3 | D4 | A1 | A1 with `LIKE` | A2 | A3 | core ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.0019 | 0.117 | 3.1 | 0.009 | 49 | 39 | 47 | 35 | 0.099 |

The earlier ratio was 0.057. Most of the difference is the host: beside `a0f03ee6` on the same cores, A2, D3 and D4 were equal, and only [A3](joined-column-summaries.md#before-the-first-query) was slower.

## Why plain tables miss a ratio of 2

A profile of one worker's share of six days (48M rows) found nothing to remove. A2 took 42 ns for each row, of which 48% probed the lookup cache of 20M profiles, mostly waiting for
memory. Even that probe alone is 1,450 s for A2's 72 billion rows, or 4,100 of the 9,600 cores that the ratio allows, and A1 and the dashboards need about 5,000.

A1 with `LIKE` took 0.4 to 2.3 s against 0.3 without it. Most of that is matching 12M names once on each worker. The slices multiply it by the days, so their 4,890 s is an upper bound.
