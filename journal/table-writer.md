# One table writer

## Problem

Three paths wrote segment files: the coordinator's import, the workers' import, and the rewriter of deletes and compaction. All ran on
their own threads with unlimited memory, and none could move a row to another worker. SQL writes, layouts and materialized views would each
have added another.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| How a unit names its input | A single-task fragment on a required worker, with `ExternalScan` or `FileScan` | Table scans with split routing. They spread one file's splits over its holders, so a delete would lose the file's order and lineage, and they cannot read uncommitted files |
| Who replicates | The coordinator, after each unit, with the existing copy requests | Writers that push. They would need the rules for racks, full disks and broken links a second time. The copy request also makes the writer read its file back and verify it |
| File ids | Random | Content hashes. Two attempts or commands would share a file that one of them may abandon, and hashing is another pass. The cost: replacing a table by equal files no longer reuses its caches |
| Sources on one node | That node verifies and serves byte ranges; workers decode | Sending block checksums with each plan: 640 KB for each slice of a 10 GB file |
| Range bounds | A random sample of the key columns of all rows, 128 keys for each file | The sort's sample of a few splits, which misses most partitions of a source that is ordered by date |
| Shuffle | By range index modulo the tasks | A hash of the index, which leaves workers empty when there are few ranges; contiguous ranges for each task, which put a whole date on one worker |
| A layout for a query's rows | Store them, then distribute the files | Running the query twice for a sample. It may be expensive or give other rows |
| Distinct counts | A HyperLogLog sketch in the writer, 6% of its samples in a profile | Sampling the source, which a query does not allow |

The rejected options were reasoned about, not built.

## Measurements

30M retail sales (903 MB, 57 files); a coordinator and two workers of 3 GB on four cores of a machine with a load of 20 to 30; two replicas.
The builds alternated. Each cell has elapsed seconds and the CPU seconds of all nodes.

| `table add` | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `64e145e1`, in a cluster that had run three loads | 6.9, 13.1 | 8.1, 15.0 | 6.6, 12.0 |
| The writer | 5.7, 17.4 | 5.8, 17.2 | 4.6, 13.2 |
| The writer, with month partitions, ranges and clustering | 14.5, 42.4 | 11.8, 34.8 | 10.8, 32.2 |

A plain load ends sooner, because conversion and copying overlap, and takes 10% to 33% more CPU. 1,000 files of 100 rows took 6.8 s in both builds (one run).
The layout reaches 0.7M to 0.9M rows for each CPU second, and misses the target of 1M. Its profile is flat: page decompression 9%, comparisons with range bounds and in merges 8%,
frame packing 9%, and sorts that spill at this memory size. The coordinator hashes each source twice, for 2 s.

Before two changes, the plain load took 19.9 and the layout 47.5 CPU seconds in one warm run each. They were measured only together: string bounds now come from the
chunk's dictionary (8% of the plain profile), and the copies of the range columns are dropped before the shuffle (three of 15 columns).

`bench single` with 40 runs of D1 to D4, A1 and A2 moved the same 111.7 MB between nodes on the files of both builds, with the same column cache hit rate. The medians of D1 to D4
were 23.0, 18.4, 17.1 and 13.4 ms before, and 20.7, 15.4, 17.6 and 15.3 ms after, in one run each.

## What failed

- With a split buffer of an eighth of the memory limit, and an encoder that ran beside the previous split's write, a 40 MB worker could not import a table of
  strings. The buffer is now a sixteenth, and the encoder waits.
- As plain batch work, a 101-row `table replace` waited for as long as blocked queries held 80% of a worker's memory. Small units now fall back to a reserve.
- Progress was first a one-way message, which closes the connection of a client without a handler. It is a request now.

## Units, batches and compaction at `a0f03ee6`

A write is cut into *units*. A unit is one plan, whose writers store files under random ids and return their descriptors. The
coordinator has them replicated, keeps those of the one attempt that succeeds, and commits all units together. No unit is hedged.

| write | one unit |
| --- | --- |
| A load without `partition_by` and `distribute_by` | About one stored file. Its first worker reads byte ranges from the node that has the source, sorts and writes |
| A load with either; a change of layout; the distribution of a tail | A shuffle by range of up to 16 files for each worker, and at most 4,096, which are sorted and written |
| A delete | One file, on a worker that holds it. A first plan reads only the predicate's columns, and ends at a match |
| A compaction | The small files of one worker |
| `CREATE TABLE AS`, `INSERT`, the new rows of `UPDATE` and `COPY` | The whole query, whose last tasks write. A layout is then made from those files, which needs twice the disk space |

Shuffles are grouped into *batches* of whole partitions. The inputs are ordered by their bounds of the partition column, or else
of the first range column. For each batch, one plan counts the rows of its partitions, and another samples the range columns. A
batch has up to three units, of which each reads all its inputs and writes a share of the ranges. A file whose partition continues
in later inputs is written again with those. So sources that are ordered by partition are written about once, and those that mix
all partitions two or three times. The ranges of a partition overlap only if it exceeds a batch. A load runs up to three batches
at once, of which two shuffle, unless their inputs share a partition. So append several partitions in one command.

| event | effect |
| --- | --- |
| A worker is lost or cut off, its disk is full, or its copy of an input is damaged | The unit runs again without it, up to 12 times |
| A node with source files is lost | The load fails, unless other workers have the same files |
| Fewer workers than replicas remain, or all copies of a finished unit are lost | The write fails |
| A `table` command ends, or its query is cancelled | The running units stop |

Writes are [batch work](../docs/workloads.md). SQL writes count against their user; table commands and compaction share the user
`(table commands)`. Units are accounted to `worker.memory_limit`, and their sorts spill. A worker runs one unit of a write for
each 256 MB of that limit, and at most one more than it has threads. The compressed pages of one split of a source, normally under
64 MB, must fit. While queries fill a worker's memory, units of up to 131,072 rows use a reserve of 64 MB beyond the limit.

| state | effect |
| --- | --- |
| The tail has 4 times `file_rows` rows, or an eighth of both `file_rows` and the table | It is distributed in the background |
| The tail has 16 times `file_rows` rows | Every append is distributed at once, until the tail has shrunk |
| Distributed appends have an eighth of the rows of the earlier ranges that they overlap, or of the small files that they adjoin, or they have 16 more than twice as many files | They are merged with those files in the background |

`LayoutSweep` cuts a write's inputs into batches of whole partitions, and `ShuffleBatch` counts, samples and shuffles one batch. A
load commits all batches together. `LayoutRewrite` commits each by itself, for `ALTER TABLE`, the tail and the merging of appended
ranges. A file records the layout for which it was written, and plans rely only on files of the current one.

A [materialized view](../docs/views.md) is a table of aggregate states, plus a list of *units*. A unit names some files of the
view and the fact files whose rows they aggregate. It counts only if the pinned manifests have all of those files and the
dimensions have the recorded versions, and every other fact file is uncovered. So a write that ignores views cannot make an answer
wrong. `ViewUpdater` extends each catalog update with the next versions of the affected views, so they commit together.
`ViewMaintenance` covers small appends, merges units and rebuilds lost ones.

## Speed at `a0f03ee6`

A coordinator and two workers shared four cores of a busy 32-core machine, with two replicas and `node.memory=6GB`. The source was
32M retail sales of 16 days in Parquet, and `product` had 1M rows. The layout is that of
[the example](../docs/layouts.md#changing-a-layout). The CPU time is that of all nodes, after a first load, which takes about 25
more CPU seconds.

| command | runs | elapsed | CPU | rows for each CPU second |
| --- | --- | --- | --- | --- |
| `table add` | 1 | 5.2 s | 15 s | 2.1M |
| The same with the layout | 2 | 11 to 12 s | 35 to 38 s | 0.83M to 0.92M |
| `ALTER TABLE` to the layout | 1 | 8.9 s | 25 s | 1.3M |
| `table append` of 8M rows with the layout and four materialized views | 1 | 4.3 s | 12 s | 0.68M |
| `INSERT` of 1,000 rows there (median; maximum) | 15 | 59 ms; 113 ms | | |

During a load with the layout, the p99 of 25 queries a second for one store rose from 27 to 48 ms, and from 21 to 38 ms in a
second run.

These ran four times each from psycopg 3 on a new cluster of a coordinator and two workers, which shared three cores of a busy
machine with the client. `sales` had 2M rows.

| task | first run | later runs |
| --- | --- | --- |
| Connect, create a temporary table, upload 50,000 ids by `COPY`, and join them with `sales` | 2.2 s | 0.35 to 0.64 s |
| The same with one `INSERT ... VALUES` | 1.3 s | 0.88 to 1.3 s |
| The same with `executemany` | 1.3 s | 1.3 to 2.9 s |
| `pandas.to_sql` of 50,000 rows of one column | 1.4 s | 1.6 to 1.7 s |
| `INSERT` or `UPDATE` in a table of a few rows | 71 to 83 ms | 34 to 109 ms |
