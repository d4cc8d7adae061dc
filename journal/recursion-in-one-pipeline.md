# A recursive query is a loop inside one task

## Problem

Analysts walk hierarchies and build date series with `WITH RECURSIVE`. Plans are chains of steps between exchanges, and had no loop.

## Options

| option | result |
| --- | --- |
| Unroll to a fixed depth | Not built. The plan grows with the square of the depth, and a series of dates needs hundreds of levels |
| One distributed query for each level | Not built. Each level would pay for a dispatch and an image, and retries would need the earlier levels |
| Two steps of one chain that share a queue | Chosen. Plans stay chains, so dispatch, retries and `EXPLAIN ANALYZE` are unchanged |

The pipeline already asks an operator for rows only when all later ones are drained, which is the test for the fixed point. It requires that no step in the loop holds rows back, which
excludes aggregations, sorts, exchanges and lookups. PostgreSQL forbids the first two there as well, though it allows `DISTINCT` and window functions. The recursive rows are always the probe side.

`UNION ALL` runs in every task of the anchor. `UNION` gathers the anchor into one task, whose hash table of groups is also its queue.

## Measurements

One run each on a busy host, with two workers on three cores, just after their start. The results were checked.

| query | time |
| --- | --- |
| 1,000,000 levels of one row | 3.6 s with `UNION ALL`, 2.6 s with `UNION` |
| 2,000,000 anchor rows that yield 11,000,000 | 1.9 s |
| `UNION` over a binary tree of 2,000,000 edges | 1.4 s |

A recursion that multiplies its rows without end fails with `MEMORY_LIMIT_EXCEEDED`, and one that does not multiply them ends with its timeout.
