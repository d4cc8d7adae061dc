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

## The thresholds at `a0f03ee6`

`worker.memory_limit` bounds all queries together. The same policy applies to a resource group's `memory_limit`. A query's *fair
share* is 65% of the limit, divided equally among users, then classes, applications and queries.

| reaction, at this use of the limit | above its share | within it | interactive, within it |
| --- | --- | --- | --- |
| Flow-control windows shrink, and queries with slow clients spill after 1 s instead of 10 s | 50% | 50% | 50% |
| Sorts, aggregations and joins spill | 65% | 70% | 85% |
| A new query waits on its coordinator. After 10 s of that, further ones are `BUSY` | 70% | 75% | 97% |
| A query that grows is paused. The youngest paused queries start again later, and the oldest goes on | 78% | 82% | 98% |
| An allocation fails, and its query starts again later | 90% | 90% | 100% |

That failure is final, as `MEMORY_LIMIT_EXCEEDED`, only if the query is alone or needs about 80% of the limit by itself. A sort or
an aggregation whose client is idle moves all its rows and buffers to disk. An idle unordered export keeps the buffers of its scan
until its coordinator suspends it.

The image of a subquery counts as its query's memory while a task reads it. Between stages, it is only a file on its builder.

The evaluators of all queries' expressions, with their compiled patterns, may use a third of a node's Java heap. Beyond that, a
query starts again later, or is `MEMORY_LIMIT_EXCEEDED` if it alone needs over seven eighths of it. The arrays of joins and
lookups take up to another quarter of the heap. As that fills, new joins work in smaller batches.

`execution.spill_limit` bounds a node's spill files (`zaffre_spill_bytes`), and its last tenth is for users who hold less than an
equal share. Spill files also leave 1 GB of the disk free, or a tenth of a small disk. A query that reaches either bound takes the
space of queries that were submitted later, unless their user holds less; those start again. Failing that, it starts again later
itself, or is `MEMORY_LIMIT_EXCEEDED` if it alone needs over 90% of the limit. A worker whose disk would be full without the other
queries' files reports `DISK_FULL`, and replicas do its work. A worker does the work of such a coordinator.

A query whose [deferred result](../docs/results.md#delivery-modes) exceeds the spool and is partly delivered is never restarted to
make room. It has the interactive thresholds, may use all of both limits, and then takes the memory or spill space of any query
that can start again. It is restarted only if queries of its own kind fill a limit. Until the restarted queries have ended, the
use may exceed a limit by what they hold. Any other query whose client has been idle for 2 s is suspended once the workers have
rejected a query of the same coordinator for 1 s, and continues at its next fetch.
