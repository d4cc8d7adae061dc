# Isolation on a worker

## Problem

`worker.memory_limit` was checked for each query alone: 12 exports of long strings used over five times the limit. Sorts with
idle clients kept their buffers and their reservations, so 90 of them stopped every dashboard. A regular expression held a
thread for a whole batch. Priorities depended on constants in rows and milliseconds, by which every dashboard at 60 TB is long.

All figures are single runs with two workers of two threads, on a shared machine at load averages of 12 to 40.

## Memory

An operator allocates synchronously and must not block its thread, so a query can wait only between two steps of a pipeline.
A step is therefore bounded in bytes, and the thresholds leave room between pausing and failing.

| design, under 90 sorts of 81,000 wide rows that start at once in 256 MB | result |
| --- | --- |
| Pause at 80%; every 250 ms the oldest paused query may grow to the ceiling | Livelock: 2 first pages in 24 s. Each of 83 admitted queries passed the threshold by one step, which used up the room, so the oldest always failed at the ceiling |
| Also abort the youngest paused queries, and expect of a new query what its application's others have needed | 54 first pages. The idle merges then filled the coordinator's pool with the frames in their windows |
| Also spill received frames without granting credit, and rewind the batches of a merge | 57, and 76 once a rejection made memory count as scarce. A merge's batch of over 1 MB stayed in use, because the sink had taken only its first slice |
| Also give a blocked sink the pending slices (chosen) | 85, no failed dashboard, and a peak of 210 MB. An idle sort holds 0 bytes |

Waiting on the coordinator costs nothing, whereas a paused query holds memory, so a query that has done little work restarts.
One that has run for long is aborted only after it has waited for a quarter of that time, and one whose sort or aggregation
emits rows fails only at the ceiling, because a new attempt may not repeat the order of its ties. A global order of queries
(wound-wait) would avoid that case but needs messages between workers; it was not built.

| load | dashboard p99 before, ms | in each 5 s beside the load, ms | peak of 256 MB |
| --- | --- | --- | --- |
| 90 merged sorts | 38 | 140, 69, 56, 33, 38 | 210 |
| 40 range-partitioned sorts of 1.4M rows | 20 | 126, 20, 18, 15, 29 | 171 |
| 40 aggregations to 2.2M groups | 13 | 26, 20, 16, 12, 15 | 201 |
| 60 unread exports | 34 | 51, 33, 20, 22, 19 | 198 |
| 12 exports of 15 KB strings | 27 | 59, 29, 24, 28, 28 | 119 |
| 40 spilling aggregations of 20M rows | 18 | 60, 23, 26, 23, 47 | 201 |

The first seconds of a burst miss the target of twice the undisturbed p99. The cause was not determined.

## CPU

Levels are powers of four of a query's CPU time, and a level's weight follows from its order among the levels that have work.
That needs no constant of a data size. A scale that is learned from the median query was rejected: a backlog of heavy queries
raises it, and dashboards then queue behind them in one level.

The earlier budget gave interactive work its priority for 30% of the CPU. At 60 TB the dashboards alone need more than that.
What distinguishes overload from a high rate is that the queue never drains, so `BacklogMeter` measures that instead. The
`saturation` mix was not run again after this change.

Kernels do not check the clock. The pipeline measures an operator that handles strings, and sizes its next batch, from 4 rows up.
One `regexp_replace` over a table raised the dashboards' p99 by 1.5 and 1.9 times in two runs. A single row can still take long.

## Virtual threads

A virtual thread that loads a class pins its carrier. If all carriers wait for a monitor whose next owner is an unmounted virtual
thread, nothing runs again. Loading the known classes early would leave every other lock that a static initializer takes, and
256 carriers only made the deadlock unlikely. Nodes now run blocking work on a cached pool of platform threads, and
`ArchitectureTest` forbids virtual threads in them.
