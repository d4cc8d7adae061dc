# Writing and changing layouts by partition

## Problem

A shuffle took consecutive source files, so the ranges of a partition overlapped whenever it spanned two units or two appends. Each
partition and bucket had its own file: 730 days in 8 buckets are 5,840 files, however few the rows. Only `table replace` changed a layout.
A bucket's workers followed from the workers that were connected during each write.

## Decisions

The rejected options were estimated, not built.

| question | choice | rejected |
| --- | --- | --- |
| Files that mix partitions | Batches take whole files in the order of their bounds; outputs that overlap later inputs are written again | Units that filter the whole input by partition: each reads every mixed file, and no input can be deleted before the last |
| A partition above one unit | Up to three units read the same batch and keep a share of its ranges | A second pass: decoding is 16% of a load, and a pass costs all of it |
| Extra disk of `ALTER TABLE` | One commit for each batch, and a layout id in each file | One commit at the end, which needs a second copy of the table |
| When the properties change | With the first batch, so a refused partitioning changes nothing | Before it: later appends would fail on the same partitioning |
| Small partitions | Consecutive ones share a file of one bucket | Files of several buckets, which no bucket-local plan could use |
| Duplicate dimension keys | A join that takes any one match, on the image that queries share | A grouped subquery, whose image each unit would build again |
| A bucket's worker is absent | Store elsewhere, and move the file back later | Failing the write, or changing the map for a restart |

A row's range depends on the index of its input group, which breaks ties. The units of a batch must agree on it, so the groups are fixed
before the first unit, and a retry changes only their workers. Each batch also compares its output's row count with its input's.

## Load speed

32M sales, partitioned by day, ranged by store and time, and sorted by `product.subcategory`; two workers on four cores of a busy machine.
CPU seconds of all nodes. Identical runs differed by up to 20%, so the shares of one worker's profile say more than the totals.

| step | CPU seconds | share of the profile |
| --- | --- | --- |
| First version, 3 GB nodes | 57, 47 | Spilling and merging 19%, loading sort keys 7.6%, assigning ranges 8.2% |
| Ranks of a small dictionary as the sort key | | Loading sort keys 4.6% |
| Two prefix words in the range partitioner | | Assigning ranges 4.8% |
| Batches of about one file for each task, with both of the above | 38, 37 | Spilling and merging 11% |
| No row comparison for a key of one word; 6 GB nodes | 38, 35 | No spilling; assigning ranges 3.8% |

That is 0.83M to 0.92M rows for each CPU second, short of 1M. The rest is flat: encoding 21%, Parquet decoding 17% (half of it Snappy),
sorting 22%, and the shuffle 13%. Strings lose their dictionary when they are read, and are hashed again by the shuffle and the encoder;
keeping it is the next step. From stored files, as in `ALTER TABLE`, the same layout reaches 1.3M.

## The stall of a drain

`benchmarks/metadata.py` with 1.75M files and 300 workers on four cores. The first guess was the pass over all files. But the slow queries
were spread over the whole copy phase, in which 299 workers read from the drained one's few neighbors at once. A flight recording also showed
queries waiting up to 216 ms for the replica index: each new copy marked its part's placement as stale, although its readers were the same.

Now the receivers copy in groups as large as the number of sources, a surplus copy invalidates nothing, and listing a worker's files releases
the lock between files. The three were measured only together.

| slowest query, ms | before, two runs | after, one run |
| --- | --- | --- |
| Drain | 916, 1,758 | 123 |
| Addition | 215, 231 | 152 |

The first of the earlier runs shared its cores with tests. The drain took 41 and 44 s before, and 36 s after.
