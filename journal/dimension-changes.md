# Dimension changes and restarts

Problem: an image belonged to one table version and one process. After `table replace product`, every dashboard waited for a build
and a whole broadcast, about 40 s on 100 one-core machines, and every join index was lost. A restart cost the same.

## Numbering

| option | verdict |
| --- | --- |
| One id for all versions, kept in the catalog | An aborted change and its successor would give one number to two keys, unless numbers were assigned through the log |
| The id is the index's content hash, and an index lists the ids that it continues | Chosen: forks are safe without agreement, and a builder needs only its own cache |

The builder takes as its base the section that its queries used last, because a newer one may never be published. Deleted keys leave
the hash table, so a probe needs no check of the live bitmap.

## Sending only the changes

Only the last option was built.

| option | verdict |
| --- | --- |
| Equal chunks, or a byte-level delta | Changes to 1% of the rows touch every chunk, one longer string shifts all offsets, and one new key can resize the hash table |
| An overlay that readers consult | No rewrite and no second copy, but every gather pays for it, and overlays need compaction |
| A patch of changed rows, from which each worker writes the whole section | Chosen: readers are unchanged, and the content hash verifies the result, so any failure falls back to a download |

Compressed strings are copied as they are, and the changed ones are compressed with the old symbols. The cache is keyed by content,
so versions share an unchanged section and its filter selections.

The builder still scans and encodes the whole new version. On cold JVMs, a change of 1% cost two workers 20 CPU-seconds, and building
and sending the same five columns from nothing 22. So patches save the network and not the CPU, and **an append to a large dimension
takes as long as replacing it.**

## Priority

The scans are batch work. Encoding and patching run outside the scheduler. A niced thread could hold up a safepoint of the whole JVM
while it is starved, so `Throttle` pauses them instead, at a quarter of the cores, and not at all on an idle worker.

## Results

Two workers, each pinned to one core of a shared machine (load 12 to 52), and a coordinator on two; 4M products and 8M sales. A script
sent D1, D2 and D4 at 40 queries/s, beside `bench steady --client-scale 0.04 --dashboard-rate 8`. The change of 1% altered three
columns and replaced a quarter of those rows' keys. Each event is observed until 10 s after its end, and the undisturbed period for
only 15 s. Worst dashboard p99 of any 10 s, in ms:

| event | 4a2007b | with this design |
| --- | --- | --- |
| None | 53, 88, 36 | 79, 38, 35 |
| Replacement, 1% changed | 4,096, 7,163, 2,559 | 118, 109, 88 |
| Replacement, all changed | 6,333, 5,860, 3,273 | 69, 50, 105 |
| A query of a new column | 82, 175, 94 | 55, 63, 91 |

The first replacement sent 2.25 MB instead of 262.6 MB, and took 36 to 41 s instead of 3 to 7 s. It missed the target of twice the
undisturbed p99 in two runs of three, and the second in one. The build of a new column keeps its high priority, because on a new
cluster all dashboards wait for one; a query now waits only for the builds of its own sections.

`bench steady --replace-product 15s,45s --restart-workers 85s`, once, on 1.2M products with two unpinned workers and two coordinators:
69 and 58 ms for the replacements and 135 ms for the rolling restart, against 44 to 64 ms otherwise. No query failed, and the 582
checked answers were right.

## Restarts

Mapping named files would save a copy, but [brings back](broadcast.md#mapped-files-or-anonymous-memory) wrong answers and signals when
another process changes one. So the saved file is a second copy, which is verified while it is read into an unlinked file.

## Full disks

A store to a sparse mapping on a full disk raises a signal, so `posix_fallocate` now allocates each file first. The builder returns
a disk error as its result row, because a failed task would be retried on the same worker.

Files are also mapped through the C library. Closing a shared `Arena` is a handshake with every thread. With 120 workers in one process
and no virtual threads, `ManyWorkersTest` took 71 s, and 22 s with `munmap`.

## The rules at `a0f03ee6`

| step | what happens |
| --- | --- |
| Selection | Each coordinator prepares the keys and columns that its queries used in the last 3 days and the last 3 versions. |
| Build | The workers scan those columns of the whole new version as batch work with the memory thresholds of interactive queries, and a builder compares them with the previous image. |
| Numbering | With a unique key that is never NULL, each key keeps its row number, so the stored join indexes of fact tables stay valid. A new numbering starts when over a quarter of the numbers belong to deleted keys. |
| Transfer | An unchanged section is shared by both versions. If at most a quarter of a column's rows differ, only those travel, as do the added and deleted keys; each worker applies them and verifies the result. Otherwise, or if a worker lacks the previous version, the whole section travels. |
| Priority | While a worker runs joins, encoding, patching and receiving use at most a quarter of its cores. |
| Failure | The version is published all the same, and the first query builds what is missing. A build also fails once the workers have had no memory for it for 5 s, plus 1 s for each 100,000 rows. |

A worker saves its sections in `images/saved` of its directory. Before it joins, it loads those that it was using and fetches
those that the coordinators' queries are reading, for up to 10 s. A restarted coordinator finds the images on the workers. The
saved files are verified when they are loaded, and deleting them only costs a transfer or a build.

An image takes twice its size: one unlinked file that queries read, which no other process can change, and the saved copy. An
outdated version is deleted after `broadcast.retention`, once a query on that worker has read the new one, and an unused image
after 7 days or when `broadcast.disk_limit` is exceeded. A quarter of the free disk space limits them too; above it, outdated
versions stay for only 2 s.

The manual summarized the runs as follows.

Two one-core workers on a shared machine, 4M products (a 262 MB image) and 8M sales, under 48 dashboard queries/s and 4% of the
other clients of `bench steady`. Ranges are over three runs; the [journal](dimension-changes.md) has each.

| event | duration | bytes to a worker | dashboard p99 in the worst 10 s |
| --- | --- | --- | --- |
| None | | | 35 to 79 ms |
| Replacing `product`, 1% of rows changed | 36 to 41 s | 2.25 MB | 88 to 118 ms |
| Replacing `product`, every row changed | 22 to 41 s | 213 MB | 50 to 105 ms |
| A query of a new 68 MB column | 4 to 7 s | 68 MB | 55 to 91 ms |
