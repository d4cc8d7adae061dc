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

## Limits

- Only a join below an aggregation or a top-N is partitioned. A streamed result would lose its first rows' latency, and the split
  order by which it resumes after a failure.
- A build side with `LIKE`, `HAVING` or another filter without statistics is broadcast. TPC-H Q18's is estimated at 1.5M rows
  and has 179, and exchanging 18M probe rows for it would be a loss.
- All rows of one key meet in one task, also the NULL keys of an outer or anti join.
- It was not measured on more than three workers.
