# The size of the catalog

## Problem

Release e4b84e15 kept every entry, including the text of each view, in one JSON string: the Raft snapshot. Its reader accepted 20 million
characters, and its writer any number. Independent testing of limits (model-run) also tried a higher limit: from 50 MB, every 16th
`CREATE VIEW` took 4 to 10 s, and at 168 MB the workers ran out of heap. The target is 50,000 tables and 10,000 views of 30 KB.

## Decisions

**Bulk lives in blobs.** A view or a list of grants above 256 characters is stored like a manifest, and the log has its content hash
(`StoredEntry`). This depends on no field of the entry. Workers never decode such a blob.

**Coordinators keep all entries decoded.** Loading views on demand would bound the heap by a cache, but `DROP TABLE`, a rename and
`information_schema` visit every view, a query would have to pin blobs, and the planner would wait for the disk. It was not built. The
price is a limit: `CatalogUsage` estimates the heap, and `CatalogLimits` refuses growth beyond 1 GB, half of the smallest heap. The limit
is fixed, because a coordinator with a large heap must not commit what another cannot load. Each character in the log counts 16 bytes,
so the same limit bounds the voters' heaps and messages. The lists of a table's files are not counted.

**The check precedes the log.** A check in the state machine would be exact, but a command that it refuses has already been stored and
sent, and the earlier release would apply it. So the committing coordinator checks, and commits that add over 256 KB conflict with each
other through a fenced key. Smaller concurrent ones can exceed a limit by their own size.

**The store takes its own snapshots.** A flush rewrites the entries since the snapshot, so the best interval grows with the square root
of the catalog's size. MicroRaft's interval is fixed when a replica starts. Its snapshots are now a reference to the immutable state,
which is encoded only for a lagging follower, and `LogStore` stores one after 32 to 1,024 entries. The stored format is unchanged. An
append-only log would remove the rewriting, but needs a second format during upgrades, and cannot tell a torn tail from a truncated file.

**Packets above 1 MB travel as payloads,** one of each kind at a time for a connection. A header is limited to 64 MB, and the protocol
repeats a request after 25 ms.

**Drains commit 500 tables at a time,** and blobs are replicated in calls of 256. Both used one call with a timeout of 30 s.

## Measurements

One coordinator and three workers on four cores of a shared machine with a load of 60 to 95, default heaps, one run. The tables have ten
columns and no rows. Each figure for `INSERT` is from 600 statements.

| catalog | `INSERT` median | 99th percentile | `CREATE TABLE` and `DROP TABLE` |
| --- | --- | --- | --- |
| One table | 54 ms | 104 ms | 40 ms |
| 50,000 tables and 10,000 views of 30 KB | 53 and 58 ms | 121 and 142 ms | 55 and 65 ms |

The coordinator's live heap was then 669 MB and a worker's 83 MB, and `catalog` had 2.2 MB. All nodes restarted in 30 s, and a voter with
an empty disk was healthy with all 60,012 blobs after 39 s. `DROP TABLE` still visits every view.

Clusters that e4b84e15 had left with 25 MB and 80 MB of views, or with a transaction of 23 MB in doubt, started in 18 to 27 s. After
`cluster finalize`, their catalog files shrank from between 13 and 46 MB to 3 KB or less.

With 6,000 tables of one row, `add-worker` took 65 s and `drain` 41 s. The slowest concurrent `INSERT` took 0.9 s during the first, and 7.3 s
during the second, which also replaces a voter.

## Wrong guesses

- The first estimate charged a table only for its entry and its columns. The heap showed 3 KB more, with which narrow tables alone would
  have filled it below the limit.
- In that run, a third of a core went to `SyncScheduler`, which visited all tables four times a second. It now waits 20 times as long as a visit takes.
- The length of a string was not the only limit of the reader. It also refused a key above 50,000 characters, and many keys with equal hash codes.
