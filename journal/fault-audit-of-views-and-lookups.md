# Fault audit of views, layouts and lookup caches

Problem: the command log, result delivery, the table writer, `ALTER TABLE SET`, hash buckets, materialized views, sorted ranges and the lookup
cache had only their authors' tests. An independent tester recorded what clients sent and received while process clusters failed under load.
Up to three clusters shared six cores of a busy machine, so the times are no benchmark.

## `bench faults`

Each run had the `small` dataset, two coordinators, two replicas, all three protocols and 500 profile changes a second. All but seed 103, which
ran `benchmarks/faults/run.py`, had `benchmarks/layout.sql`. No row was wrong, no read or profile was stale, and no change was lost or duplicated.

| seed | commit | faults | queries | table changes | violations of `CHANGE_PROGRESS` |
| --- | --- | --- | --- | --- | --- |
| 101 | `eddec1cc` | 17 | 15,567 | 2,062 | None |
| 102, with trees, hedging and outages | `7cd67651` | 21 | 13,002 | 1,033 | None |
| 103, with partitions and full disks | `dc1ae20e` | 16 | 17,571 | 2,145 | 1 |
| 104 | `2e0301ff` | 13 | 13,775 | 1,151 | 15 |
| 105, with outages | `2e0301ff` | 26 | 12,745 | 635 | 9 |
| 104 alone, for 3 of its 5 minutes | `2e0301ff` | 11 | 10,986 | 1,802 | None |

In seed 103, a worker was cut off 6 s after a full restart, and a change took 16.2 s from then. Writes still chose that worker as a target
while queries avoided it, and their copies waited 8 s for its connection to time out. Seeds 104 and 105 ran at once, beside a third cluster. The
reported stalls were of 15 to 20 s, and dashboards had a p99 of 5.6 s without any fault. To tell starved CPUs from a regression, seed 104 was
repeated once alone: that p99 was 0.7 s, and the same first 11 faults stalled no change for 15 s. Seed 105 was not repeated.

## Further histories

`bench faults` changes no layout and drains no worker, and its kills keep unsynced writes. So scripts outside this repository gave each node an
ext4 image, and simulated a power loss by shutting the file system down without flushing its journal. They also killed, paused and drained nodes,
and filled or replaced their disks.

| script | load and oracle | runs | result |
| --- | --- | --- | --- |
| Views | Three writers insert, append, replace and delete. A dimension changes, with missing and duplicate keys. Four layouts alternate, and four views are dropped and created. Each read, with views on or off, must equal DuckDB's answer for versions that were current during it | 4, with 41 faults, of which 5 were power losses of all nodes; 7,254 reads | No wrong row; defects 1 and 2 |
| Sorted results | Clients page through five sorts of up to 2M rows while the table is rewritten | 2, with 36 faults; 435M rows | Exact |
| View failures | Damaged view files, a dimension without a copy, full disks, a division by zero | 2 | Defect 3 |
| Starvation | A delete, a refresh, a layout change and a new view beside steady inserts and deletes | 1 | At most 6.9 s, against 2.1 s when idle |

The first run of sorted results showed little, because its queries were spooled in seconds and faults rarely met them. The second lowered
`spool.background_rate` and waited until the worker had a task. Then 16 queries were retried.

## Defects

| defect | cause | fix |
| --- | --- | --- |
| 1. An append beside `ALTER TABLE SET` failed as "aborted while coordinator-0 had no catalog lease" | The view revisers of a conflicting attempt added an entry to a later commit that should only fence the table. That closed the change before the append's next attempt | Only requested maintenance carries over |
| 2. A worker with a new disk kept some files of dropped tables for ever | It recorded its catalog history at its first garbage collection, and took the files that it had stored by then for those of another history | A node that starts empty records the history when it joins |
| 3. A query waited 16 s for a damaged view, and once failed | It retried the view's files as in an outage | It plans again at once |
| 4. With old disks and an absent voter, `BUSY` spoke only of a diverged catalog | A later catalog counts as diverged until half of the voters have it | The message names the absent voters too |
| 5. `benchmarks/faults/run.py` never started | It did not run `cluster init` | It does |

Wrong guess: the message of defect 1 led to the lease code, where nothing was wrong. The hint was that the change had submitted two commits, and
that no read on that coordinator had been refused.

## Open

- If a rack's workers end at 0, 1 and 12 s, the guard against queries that end workers fails 1 of 24 harmless ones. Counting a rack's losses as one would
  help, but the guard knows no racks.
- A write should avoid a suspected worker as the target of a copy.
- A node whose record of its history is damaged retains all files that were unreferenced at that time.
- The checker accepts any retryable error near a fault, so it would miss defect 1 under frequent faults.
