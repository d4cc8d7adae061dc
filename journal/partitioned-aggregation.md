# Aggregations with millions of groups

## Problem

Counts of distinct values and groups by a SKU took 1.1 to 1.8 times the CPU of in-memory DuckDB. A packed table of 48 MB cost 78 ns a row in the partial
aggregation and 100 in the final one, against 4 in the cache. Of the samples, 38% waited for slots, and 31% cleared and moved them while the table grew.

## Options

The figures are CPU time after over before, from two clusters that answered each query in turn on the same three cores of a busy 2.1 GHz Xeon: the median of five
queries with new literals, whose answers equaled DuckDB's. Repeating a measurement moved a ratio by up to 0.2, so each cell lists every one.

| change | customers by region | pairs of store and product | two counts of one group | kept |
| --- | --- | --- | --- | --- |
| Above 4 MB, rows are queued in 64 hash partitions, and merged one partition at a time | 0.62, 0.67 | 0.68, 0.65 | 0.86, 0.85 | yes |
| The same, and a new page of a queue is loaded before it is written | 0.82 | 0.73 | 0.90 | no |
| The same as the first, with a row's words side by side instead of in columns | 0.92 (a new JVM) | 0.76 | Not run | yes: half of the open cache lines; no gain shown |

A partition is merged when all queues hold four rows for each group, so the queues take at most about twice the memory of the tables. Reading merges a partition,
emits it and frees it, so the last and largest merge never leaves the cache. A queue of 65,536 rows is merged at once, which bounds a time slice and a busy key's queue.

With 12M groups in one task, a partition exceeds the cache again, and the gain was gone (0.97).

## Wrong guesses

- The estimate was 25 ns a row. It is 60 to 70 on that machine: the scatter, the probe and the scan for occupied slots are bound by instructions, at 2 to 15 ns each.
- `min` and `max` without a branch were expected to help. With 4,000 groups they took 1.9 times as long, and with a million they gained nothing. Reverted.
- A stricter policy for the partial aggregation: below a hit rate of 30%, a table grows only to a sixteenth of the rows seen. In one JVM that switched between the policies, nine
  queries took 0.77 to 1.12 times the CPU, with a geometric mean of 0.98. What the smaller table saves, the exchange costs. Not kept.

## Short strings as integers

A string key took three cache misses: the index, the group and its bytes. `TextPacking` stores a string that has a common prefix of up to 16 bytes and up to 8 further
ASCII characters in the packed key. A batch that does not fit replaces the format, as an integer outside its range does. These are CPU ms from separate runs, each with its ratio
to the DuckDB of that hour.

| query | before | after |
| --- | --- | --- |
| Sums by 300,000 SKUs | 574 (1.07), 536 (1.00) | 398 (0.84), 415 (0.87) |
| 2.85M distinct receipts, with the partitions | 1,369 (1.69), 1,054 (1.30) | 996 (1.35), 855 (1.16), 1,038 (1.40) |
| Counts by two characters of a UUID | 355 (1.05), 315 (0.93) | 274 (0.89) |

## What remains

DuckDB hashes each row once in shared memory. Three workers hash it before and after an exchange, which for the receipts cost 307 ms, 196 for the exchange and 254, against
DuckDB's 740 in all. The exchange removes 2 of 2.85M rows, because receipts are clustered; only a declared `distribute_by` tells the planner that. The profile is flat: probing 13%,
packing the strings 11%, the scatter 6%, finding occupied slots 6%. Halving all four would reach about DuckDB's time.
