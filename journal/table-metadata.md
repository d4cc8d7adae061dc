# Table metadata and replicas at 1,000 workers

**Problem.** In format 1 every node stored each whole manifest, with all block checksums and the statistics of every
split: about 170 MB a node at 1,000 workers (extrapolated from 400 bytes a split), and 170 GB through the writer's link.
The coordinator pruned every split for each query, and rebuilt a plan of all files each second.

## Choice

- Checksums and split statistics stay in the index beside each copy, and workers prune their own splits.
- A manifest has the bounds of each file and the statistics of 8,192 sampled splits, and is deflated. Row estimates come
  from the sample. Each of its splits is at a random offset in its range, because shards are periodic in the date.
- The encoded manifest is cut into byte stripes, each on at least 16 workers. Below 32 workers that is one stripe on
  every worker, as before.

Two other designs were not built. Keeping each entry only with its file's replicas would make a whole table
unrecoverable while two neighbors are down. Keeping whole manifests on a few workers leaves their disks and the writer's
link growing with the cluster.

Stripes need a round before the catalog is stored: otherwise a catalog that reached one worker could name stripes that
exist nowhere, and a writer without its disk would wait for them forever. That round also reserves the generation, so a
writer whose clock went back still exceeds a change that it lost.

## Measurements

`StorageBenchmark`: all workers in one process over sockets, on 16 cores and one disk of a shared machine at a load
average of 40 to 170, one run each. A shard has the 37 files, 370 splits and 10 columns of 20M rows, but few bytes.

| | 100 workers | 1,000 workers |
| --- | --- | --- |
| Manifest | 1.1 MB | 4.8 MB |
| A worker's stripe, catalog and file indexes | 185 KB, 0.5 KB, 172 KB | 78 KB, 3.7 KB, 172 KB |
| Pin and estimate the rows of the last week | 12.5 µs | 10.4 µs |
| That estimate against the true count | -10% | +11% |
| A worker prunes its 370 splits | 1.4 µs | 0.9 µs |
| The coordinator prunes all splits | 60 µs | 472 µs |
| Coordinator without a disk, until it serves (workers connect one by one) | 0.7 s | 3.4 s |
| Its heap, with its connections | 30 MB | 149 MB |
| `table drop` | 0.2 s | 1.0 s |
| Import | 15.7 s | 83.5 s |

Of the 83.5 s, 79 s are the workers' own reading and copying, which here share one machine. The rest grows with the
cluster: 0.3 s for the sample, 0.8 s for the stripes, 1.4 s for the catalog and 2.2 s in the writer.

The first run at 1,000 failed: one read of a replica timed out after 10 s, and with it the import. A copy is now retried.
On 30 real machines an import copied one file at a time, at 0.5 s each; it now copies four, and that gain is unmeasured.

An import copies its source files and does not link them. A hard link would let a user who rewrites a source in place
damage a confirmed table, and every copy of it if the directory is shared.

## Copy sets

The chance that killing 10 of 1,000 workers at random loses both copies of some file is, by calculation,
1 - (1 - peers / 999)^45:

| second copies on | peers | chance | a lost worker's files are on |
| --- | --- | --- | --- |
| The next worker (format 1) | 2 | 9% | 2 workers |
| Two on each side (chosen) | 4 | 17% | 4 workers |
| The next four | 8 | 30% | 8 workers |
| Any worker | about 70 | 96% | about 70 workers |

The last week of a 20M-row shard is in one file, so its load moves to only two neighbors whatever the placement.

## Limits

By the sizes of its objects, a coordinator keeps about 2 KB for each file and 60 bytes for each split. 60 TB in files of
256 MB (240,000 files, 14M to 57M splits) then needs 1.3 to 3.9 GB of heap, above the default of 2 GB; this is modelled. A selective
scan still makes the coordinator prune all splits. The effect of
`storage.repair_rate` on dashboards is unmeasured.

## The structure and its costs at `a0f03ee6`

| blob | content |
| --- | --- |
| Root | The schema, the table's properties, the workers of its buckets, and the ids of the other blobs |
| Part | Up to 1,024 consecutive files with their workers, row counts and bounds. From 256 files on, a part ends with its partition |
| Moves | The files that one drain, addition or rack repair reassigned. A part is rewritten once a quarter of its files have moved, or after 16 such changes |
| Load history | The source files and request ids that the table has loaded |

A coordinator keeps each part as arrays. Names and bounds stay compressed, column by column, until a filter needs them.

A worker reports all of its files once for each connection, and afterwards only the changes. The coordinator keeps each worker's
difference from its assignment, so it answers a report without visiting the other files.

For each scan, the coordinator prunes by the bounds of parts, then of files, then of [sampled splits](../docs/storage.md#pruning).
It starts tasks only on workers with remaining splits, and sends them ranges of splits for each remaining part. A worker fetches
its files of a part when a query first reads that part, and again only after their holders have changed. Which workers are alive
travels with each query, so a worker's loss or return, or a change of another table, invalidates nothing.

| event | cost on the coordinator |
| --- | --- |
| A query | The remaining parts and files |
| An append, a delete or a compaction | The changed parts, and the table's list of parts |
| A worker's loss or return | That worker's files |
| A round of compaction or repair | The tables that have changed, or have work left |
| A drain or an addition | One pass over the resident arrays to choose the files; writes and messages only for those that move |
| A start | Every part, and every worker's first report |
