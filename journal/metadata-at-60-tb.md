# Metadata at 60 TB

Problem: the target table has 1.75M files. A coordinator kept about 1.8 KB of objects for each, and ran out of heap. Each report
searched every table for every held file. Any change of a table or a holder made a new cluster view, after which each worker fetched its
files again and decoded all of their indexes for the next filter: 6 to 10 s with 17,500 files.

## Options

| decision | chosen | rejected, and why |
| --- | --- | --- |
| Resident form of a part | Arrays for ids, sizes, splits and workers; names and each column's bounds as separately deflated sections | Loading parts on demand: placement needs every id at start, and all parts take only about 300 MB |
| Storing a drain | One blob of moves for all parts; a part is rewritten after a quarter of its files have moved | Rewriting the touched parts: a worker has files in every part |
| Answering a report | One index of all files, which keeps each worker's missing and unassigned copies | A hash of the worker's set: any commit would force a full comparison |
| Telling workers their splits | Each scan names its parts' placements by id, with ranges; workers cache placements by id | A list of groups for each table version: 1,700 entries to 300 workers after each append |
| Liveness | An absent worker stays in the placement, and each attempt carries the workers' states | Removing it: its loss and its return would each change every part |
| Finding a file in a version | A sorted index for each part, searched from the last hit | A persistent map of all files: each rewritten part touches up to 1,024 of its shards |

The rejected options were estimated, not built.

## Measurements

`benchmarks/metadata.py`, with every node on the same four cores. The files are valid segments of eight rows with three replicas, and
the workers are real, but all except one share a JVM. The stall is the slowest query for one store and day during an event.

| | before: 48,000 files, 30 workers, 200 tables | after: the same | after: 1.75M files, 300 workers, 5,000 tables, two runs |
| --- | --- | --- | --- |
| Live heap, MB | 139 | 59 | 631, 634 |
| Idle cores | 0.20 | 0.09 | 0.11, 0.11 |
| Restart to the first answer, s | 8.6 | 5.3 | 17.3, and 13.4 after the last fix below |
| Stall from a table add, ms | 1,953 | 41 | 88, 98 |
| Stall from appends, ms | 23,450 | 31 | 86, 108 |
| Stall from a worker's loss, ms | 1,629 | 15 | 81, 32 |
| Stall from its return, ms | 70,581 | 62 | 35, 76 |
| Stall from a drain, ms | 82,615 | 156 | 720, 499 |
| Stall from an addition, ms | 73,365 | 97 | 240, 395 |
| One append, with the command's JVM start, s | 2.3 | 1.0 | 1.0, 1.0 |

The first two columns are one run each. The shared JVM exaggerates the first, because 30 workers decode their indexes on four cores and
share one index cache. In a drain at full size, 299 workers copy files on those four cores; planning took at most 13 ms in the slow
queries. An append to the large table takes as long as one to a table of one file.

Dashboards D1 to D4, one at a time on three workers with a fifth of the `host` preset's sales: the sum of their medians was 1.07, 0.94
and 1.01 times that of the earlier build, in three alternating runs after a warm-up. The later build has other changes too.

The full size ran once more on `1529a436`, on eight cores of a quiet machine, with every answer checked. The drain's stalls were those of the four cores.

| live heap, MB | idle cores | restart, s | stall from a table add; appends | a loss; a return | a drain; an addition | `INSERT` of 1,000 rows: median; maximum of ten | `table append` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 619 to 653 | 0.16 | 10.1 | 31; 72 ms | 48; 99 ms | 94; 80 ms | 163; 309 ms | 1.0 s |

## What was wrong at first

- Workers built their full first report for each attempt to connect, five times a second while the coordinator was down. They now
  wait for a response to an empty request.
- Each file kept its lacking and extra holders as small lists. Replacing 5M of them made the collector take 15 of a restart's 60 CPU
  seconds. The holders are now the number of an interned set. With smaller workers beside it, the restart went from 30 to 17 s.
- First reports were applied in the iteration order of one open-addressing set while another one shrank, which clusters its keys.
  Applying them in the report's order took the restart from 17.3 to 13.4 s, and from 45 to 37 CPU seconds (one run each).
- Stalls of 3 to 7 s in the first full run were full collections of the workers' shared JVM, not the coordinator.
- Reading indexes lazily broke the rule by which a worker starts tasks on its network thread only if every index is cached. Unread
  indexes now count like evicted ones.

## Still linear

- A commit rewrites the table's root, which lists its parts: one id for about 1,000 files.
- A drain or an addition passes once over the resident arrays to balance its choices.
- An unfiltered scan with a small `LIMIT` still places every part.
- `table add` prints every table, and the compaction timer visits every table.
