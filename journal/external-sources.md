# Loads from S3, Iceberg and Delta Lake, and exports

## Problem

Zaffre read only Parquet files on its own machines, which one node served to the workers. A warehouse's tables are in object storage, mostly in a
table format, and change daily. The targets were 80% of a local load's rate, nearly twice the rate with twice the workers, a one-day synchronization
whose cost is independent of the table's days, and an upload and join of 50,000 ids within a second.

## Decisions

Only the chosen options were built, so the others have reasons and no numbers.

| question | choice | rejected |
| --- | --- | --- |
| When S3 is read | In a load | In queries: every scan would pay the store's latency, and lack the segments' indexes |
| What a task gets | An `ExternalFile`: the object's version, its format, its partition values and its deletes. Any worker can describe and read it | Serving it from one node, like local Parquet: that node limits the rate, and its loss ends the load |
| Where fetched bytes go | A sparse temporary file, filled by up to 8 concurrent requests of 8 MB, so the decoder of local files reads it | Query memory: a row group may have any size |
| An object that changes | Every request names the listed ETag | Hashing the content, which needs a second download. The cost: an upload with another ETag counts as a new file |
| Table formats | Iceberg's and Delta's libraries list a snapshot; Zaffre reads the rows and applies the deletes | Their readers: Delta's default engine adds 68 MB with Hadoop |
| What a synchronization loads | The difference between the snapshot's files and those in the load history, keyed by file and deletes | Incremental scans. Iceberg's append scan skips deletes and overwrites, its changelog scan refuses delete files, and both need snapshots that may have expired |
| What it removes | Whole stored files, found by lineage and partition bounds; their other sources are loaded again | A source id in each row, which every table would store |
| When an export appears | Workers leave multipart uploads unfinished. The coordinator completes those of one attempt, and then writes the manifest | Workers that complete their own: a paused worker could add a duplicate file after the manifest |
| COPY's text and binary formats | One task for each file, with the codecs of `COPY FROM STDIN` | A stream through a session, which HTTP and Flight SQL lack |

## Measurements

Commit c83cd2b3, `benchmarks/object-loads.py`, SeaweedFS on loopback, three cores of a 32-core machine with a load of 60 to 145. Every result was
checked by its count and a sum, or the join by its count. Times of `table` commands include about 0.8 s for the command's JVM.

### Loads

Retail sales in files of 15 MB, one replica. Each worker had one core; the coordinator, the server and the command shared the third.

| source | cluster | 1 worker, s | 2 workers, s | ratio of the medians |
| --- | --- | --- | --- | --- |
| Local, 36.5M rows | Third load of three new clusters, alternating | 21.3, 26.9, 24.0 | 16.0, 13.7, 14.6 | 1.64 |
| S3, the same | Their fourth load | 19.6, 20.0, 21.8 | 13.6, 11.4, 12.8 | 1.57 |
| Local, the same | One cluster, after four loads | 20.3, 21.1, 21.1 | 13.7, 14.5, 13.1 | 1.54 |
| S3, the same | The same | 18.6, 19.1, 18.7 | 12.0, 12.2, 10.9 | 1.56 |
| S3, 110M rows | One cluster, after one load | 58.7, 57.5, 46.4 | 30.3, 33.6, 28.8 | 1.90 |

S3 was faster than the local source in every pair. For local files, the coordinator spends 5 to 7 CPU seconds on hashing and serving them, against 1 to 2.

The workers' CPU limits a load, and it divides evenly: 17.3 s on one worker and 9.4 s on each of two, for the smaller source. The rest of the elapsed time, 1.4 to 2.8 s,
does not shrink: it has the command's start, the listing, the footers and the commit. Each worker also compiles the same code, for about 7 CPU seconds in its first S3 load.
So a short load gains a factor of 1.6, and a longer one 1.9. The longer one is noisy: its runs, paired in order, give 1.94, 1.71 and 1.61. More than two workers were not measured.

### Synchronization of one day

Iceberg, 20,000 rows a day, `partition_by=day` and `file_rows=100000`, two workers. Each run overwrote another day.

| source files a day | 30 days, s | 730 days, s |
| --- | --- | --- |
| 1 | 0.95, 0.90, 0.90 | 1.11, 1.13, 1.08 |
| 16 | 0.87, 0.92, 1.00 | 1.35, 1.35, 1.38 |

The workers load one day in both, but the coordinator lists and compares all files. The second row gives about 40 µs for each, which would be 24 s for 600,000.
A cost independent of the table needs a comparison by manifest, and a stored state that is updated in parts; neither is built.

A wrong guess: the first benchmark overwrote the same day in each run. With 1,600 rows a day and the default `file_rows`, the first synchronization took 17 s and the
later ones under 2 s. Small partitions share stored files, so a change reloads their neighbors once, and the repeated day then hides that cost.

### Upload of 50,000 ids

Connect, create a temporary table, `COPY`, and join with 2M sales; three new clusters of two workers for each row.

| `node.warm_up` | first upload, s | the next three, s |
| --- | --- | --- |
| 10 s | 1.09, 0.96, 1.00 | 0.44 to 0.66 |
| 0, the default for nodes that share these few cores | 3.15, 3.23, 3.45 | 0.63 to 1.03 |

## Failures

- An export with a missing part loaded without an error. The first fix checked the manifest in the S3 listing, so a local copy still loaded. Both listings now
  select their data files in one function. That also showed that an export in a hidden directory made an S3 load fail.
- Local Parquet keeps its own reader, `HostedSource`. Its messages are part of cluster version 10, which a rolling upgrade must serve, and the stored load
  histories have its content hashes. It can go when that version is no longer supported.
- A CSV append turned `00501` into 501, and the title above a single column became its header. Both are refused now.
- Nine `SIGKILL`s of the coordinator, at random times of appends, synchronizations and exports, interrupted five commands. Each table was unchanged or complete, and both
  partial exports were refused. `InterruptedTransferTest` repeats that at chosen requests.
