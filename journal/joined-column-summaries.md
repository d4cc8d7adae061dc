# Skipping blocks by a joined column

**Problem.** A3 selects one of 400 subcategories, and read every block of its dates: 19 bytes a row on the data below. In files ordered by subcategory, its rows
are in two of 256 blocks. But the subcategory is not in the file, and `product` changes, so the order proves nothing.

| option | bytes a row when nothing has changed | the first query after a 1% refresh |
| --- | --- | --- |
| The stored joined column, as before | 1.1 for that column | Reads the join index, 3 bytes, and rewrites the column |
| The column in the file, and the changed products | About 0.2 | 300 products enter the subcategory, from 70% of the blocks, whose keys must be read: 3 bytes |
| Minimum and maximum of each block | About 0.2 | One changed product widens the bounds of its block, and each block has 19 |
| A delta encoding of the sorted keys in the file | 1.5, or 0.2 with a summary | 1.5, and a probe for each distinct key. It also changes the stored format |
| **The distinct values of each block, and its distinct image rows** | **0.2** | **0.95 for the image rows** |

The first four rows are computed, and were not built. Each refresh figure excludes the blocks that do have matching rows, about 1.1 bytes in every design.

Image rows are dense, so their sorted differences take 16 bits for the 46% of a block's keys that are distinct. Raw keys are a thousand times sparser. A row
keeps its number across versions, so the summary of any later version is a gather through the pinned column. A block with an unmatched or deleted key is
unknown under a version with other keys, because that key may have returned under a new number.

No hint reaches the worker. It notices long runs when it computes a joined column, which also covers tables that are ordered by a correlated column. A scan
looks for summaries only if the worker has some of that column, so other tables pay nothing.

Two things would have brought the pass back. Repeated queries add up to the demand at which a joined column is computed for a whole split, so a split that a summary
has made sparse adds none. And the queue of derived files drops writes when the disk lags, so summaries are dropped last.

## Measured

A3 over four days of three stores at full density: 42.3M sales in 40 files, 12M products, two workers. Before each query, the workers' files were evicted from the
page cache, and the column cache was off. Bytes are `read_bytes` of the workers' processes. Each query has another subcategory, and 88,000 to 136,000 rows. The row
counts equal those of `85eea516`, which had the same ranges without the order.

| state | bytes a row | CPU of the workers, s |
| --- | --- | --- |
| `85eea516`, before and after a refresh | 18.2 to 19.1 | 1.0 to 1.8 |
| The first query ever of these splits | 4.4 | 4.4 |
| Later queries | 0.14 to 0.21 | 0.17 to 0.38 |
| The first query after 1% of the products have moved | 2.05 | 0.9 |
| Seven later queries | 1.05 to 1.60 | 0.35 to 0.46 |
| The first query after they have moved back | 1.15 | 0.7 |

After a restart, that first query took 14 s instead of 4.4 s. Most of its profile was the verification of image blocks, which a worker does for sections
beyond its share of the cache.

The first refresh that I tried gave 0.17 for most subcategories and over 4 for two. Its two hashes were correlated, so it moved all products into a few subcategories.

## Before the first query

On 30 machines, the first A3 of each split still read its keys, and took seconds of each one-core worker.

| option | verdict |
| --- | --- |
| The writer stores both summaries in the file | They depend on a numbering of the dimension that the file outlives, and existing files have none |
| The writer puts them into `derived/` | The other replicas, repaired copies and existing files get none |
| The coordinator runs a scan after each change | A scan reads one replica of each file, and the coordinator would track what each worker has |
| **Each worker asks which of its files have a `cluster_join`, and summarizes them while an execution thread is idle** | Chosen. A request costs the coordinator its up to 256 files |

The idle test is in the process, before each block. `SCHED_IDLE` was rejected on paper: when another process takes the core, such a thread delays every safepoint.
It stores neither the join index nor the joined column, which a sparse split does not need.

One worker with one core and `node.memory=4GB`, 113M sales of three stores and four days, 12M products. The page cache was emptied before each query, and
the images were loaded. One run each; both builds gave the same row counts and first pages. The query is A3 over 85M rows that no query had read.

| build | first page, s | bytes read for each row | `derived/`, bytes for each row |
| --- | --- | --- | --- |
| `a0f03ee6` | 11.8 | 5.6 | 4.7 |
| With background summaries | 1.3 | 0.19 | 0.97 |

Later queries took 0.6 to 1.0 s before and 0.8 to 1.0 s after, when the compiler was still busy: their rows are probed instead of read from a join index.
Summarizing took 6.3 s of the worker's CPU, or 56 ns for each row and replica.

## The rules and the bytes read before background summaries

In a table that is [ordered by a dimension's column](../docs/layouts.md#properties), a filter on that column leaves few blocks.
The order is only a hint: a block is skipped only if none of its values, under the dimension version that the query reads, passes
the filter. That works for comparisons with literals, `IN` and `IS [NOT] NULL`, on integers, decimals of up to 18 digits, dates,
timestamps and strings with few values.

When a worker stores a joined column whose equal values are adjacent, it also stores two *summaries* of the split in `derived/`:
the distinct values of that column in each block, and the distinct rows of the dimension in each block. After a change of the
dimension, the first query of a split computes the former from the latter. It reads none of the table's keys.

Measured on 42M sales in files of 1M rows, ordered by the 400 subcategories of 12M products, with empty caches. The query selects
one subcategory.

| state of the split | bytes read from disk for each of its rows |
| --- | --- |
| Never queried on this worker, so that its keys are read once | 4.4 |
| Summarized | 0.2 |
| 1% of the products have changed their subcategory: the first query; later ones | 2.05; 1.05 to 1.6 |

- Each row whose product has changed costs the read of one more block. To restore the order,
  [repeat the table's `ALTER TABLE SET`](../docs/layouts.md#changing-a-layout).
- If a change adds or deletes keys of the dimension, the blocks with an unmatched or deleted key are read by every query. If those
  are over a quarter of a split, it is summarized again from its keys.

The coordinator was suspected too, because a full-size A3 sorts, samples and divides 18,400 files. With that many files of 1,000 rows on two workers, and a filter that
keeps most products, the first page took 0.10 to 0.19 s in 20 warm runs, of which planning was 3 to 5 ms. Those answers were not checked.

**The cost.** `benchmarks/slices.py --slices store --max-days 1` ran on `a0f03ee6` and `5c72835d` at the same time and on the same cores, once, with checked answers. A warm A3 over
one day took 3.2 s before (3.1 to 3.9 in five rounds) and 4.3 s after (3.7 to 5.5), multiplied to the full size. D3, D4 and A2 were equal within their ranges. The likely cause is that the
remaining blocks are now probed. A join index would save that, for 3 bytes of disk for each row and a pass over every key, and most of a large table is never warm.
