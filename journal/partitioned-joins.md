# Joins of two large inputs

## Problem

Every join was a broadcast. For `self_join`, with 1.15M rows on each side, `EXPLAIN ANALYZE` showed 122 ms in one worker's build
and 35 ms in the transfer, of 237 ms, while the other cores were idle. DuckDB took about 100 ms. More workers only add to that.
The method is that of the third round in [query-shapes.md](query-shapes.md).

## Options

| option | `self_join`, ms |
| --- | --- |
| Broadcast | 235 |
| One pass over the keys instead of four, and recycled memory instead of new files | 239 |
| Hash-partition both sides | 102; 70 to 91 in later runs |

Page faults led the profile, but a section is kept for 2 s for late children, so the next query still got new pages. The commit
"Try recycled memory for the sections of subqueries" has that attempt. The single pass stayed; its own gain was not measured.

## Design

A fragment stays a chain: both sides enter one hash exchange, with a flag that tells them apart. `PartitionedJoinOperator` stages
them, builds an image of its build rows, and replays the probe rows through the operators of the broadcast join. Staging and
images move to files when memory is short. A right or full join replays the staged rows instead of evaluating its input twice.
An aggregation by the join key needs no further exchange.

| query | broadcast | partitioned |
| --- | --- | --- |
| `bought_together` | 217 | 98 |
| `full_join` | 146 | 98 |
| `cohorts` | 724 | 534 |

A left join of 60M with 12.6M rows took 1.6 s on three workers with a `worker.memory_limit` of 200 MB, and DuckDB 0.9 s with 4 GB.

## Joins of any size

A partition above the memory limit, or a broadcast above its limit, failed the query. Now:

- A partition whose image exceeds an eighth of the memory is split 16 ways on disk, again if need be. A part that keeps 15/16 of
  the rows is not split again: it has one key, and its image is a file.
- `JoinDistribution` compares the two costs anywhere in a plan. A streamed result needs a build side 50 times as large, because it loses
  its first rows' latency and the split order by which it resumes. With `LIKE` or `HAVING`, it counts on one worker only: TPC-H Q18's
  build side is estimated at 1.5M rows and has 179, and exchanging 18M probe rows for it would be a loss.
- A query whose image proves too large is planned again with every large join partitioned. No row has been emitted by then.

Two mistakes showed with sides of ten times the memory. The dictionaries of all parts stayed allocated, so split parts now emit flat
strings. And each split divided the frames by 16, down to two rows for each write: buffering took that test from 25 s to 5.8 s.

## Limits

- All rows of one key meet in one task, also the NULL keys of an outer or anti join.
- It was not measured on more than three workers.
