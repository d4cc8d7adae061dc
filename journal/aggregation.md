# Hash aggregation

## Problem

One operator must serve 40 groups by a dictionary column, 20,000 groups by two, and millions of groups by a nullable
BIGINT, and must finish in any amount of memory. The targets were 3 ns a row for 20,000 groups and 15 ns for 3M.

## How it was measured

`dev.zaffre.execution.OperatorBenchmark`, five repetitions, `count(*)` and a decimal sum. The machine was a 32-core
virtual machine shared with other builds and benchmarks, at load averages from 3 to 35. The same code varied by a
factor of two between runs, so differences below about 20% mean nothing.

The roofline on that machine, under load, for random 8-byte loads:

| working set | independent loads | dependent loads |
| --- | --- | --- |
| 2 MB | 2 ns | 18 ns |
| 4 MB | 3 to 8 ns | 122 ns |
| 128 MB | 13 to 15 ns | 237 ns |

The shared L3 cache is worth about 2 MB. One cache line for each row already costs the whole 15 ns target, and a miss
that overlaps no other costs fifteen times as much.

## Design

- A group is one row that holds its keys and all its states: 32 bytes for a nullable BIGINT, a count and a decimal sum.
  A sum of longs is a long and an int that counts overflows. Rows are in pages and never move.
- The index holds a 32-bit tag and a 32-bit group id. The tag's high bits choose the slot, so rehashing and writing one
  hash partition are sequential scans that read no key. A table with rows in its slots would miss once instead of twice
  for each row; it was not built, because growth would move every state and most rows of the workload's large
  aggregation create a group, which is a sequential write here.
- Keys are stored and verified a column at a time, so there is one code path for any number and type of keys.
- Dictionary codes and small integers index an array of group addresses. It is only a cache in front of the hash index,
  so a dictionary that changes or turns flat needs no conversion of state.
- A partial aggregation looks at its recent hit rate when its index must grow beyond 24K groups. It grows at 30% or
  more, or when the estimated number of keys is below the rows seen so far; below 10% it passes rows through for a
  while; otherwise it flushes. These thresholds are reasoned, not tuned.
- A final aggregation spills its groups as partial results to 32 partitions, and merges each with a new seed.

## What was tried

| change | shape | median ns a row, before | after | kept |
| --- | --- | --- | --- | --- |
| `Unsafe` instead of `MemorySegment` accessors | 3M groups | 95 | 106 | no |
| A loop that only loads each row, before verification | 3M groups | 95 to 117 | 82 | yes |
| Batches of 256 to 1,024 rows instead of 4,096, for the TLB | 3M groups | 82 | 82 to 87 | no |
| Probing within one cache line first, and prefetching string bytes | 3M groups | 82 | 93, at a higher load | yes, unproven |
| One load in each prefetch loop instead of two | 3M groups | 95 | 85 | yes |
| Unrolling the count loop by hand | 40 groups, the loop alone, best case | 0.37 | 0.45 | no |
| Kernels for a single group | no keys | 3.3 to 5.5 | 0.5 | yes |
| Hashing only the first row of each key that the array misses | 10,000 rows, best case | 17 | 9.5 | yes |

The first guess for the distance to the targets was the cost of bounds checks. It was wrong: the time is in cache misses
and in cores shared with other threads.

## Results

Load average 32 to 35.

| shape | minimum ns a row | median |
| --- | --- | --- |
| No keys | 0.3 | 0.5 |
| 40 groups, dictionary | 3.8 | 5.7 |
| 20,000 groups, two dictionaries | 9.6 | 12 |
| 60,000 groups, flat strings | 82 | 121 |
| 3M groups of 25M rows, final | 65 | 77 |
| The same, partial (4.9M rows out) | 60 | 87 |
| Distinct keys, partial | 8.9 | 12 |
| 20M groups, five tasks in 512 MB | 245 | 607 |
| 4M groups in 16 MB | 206 | 269 |

Both targets are missed. The best run of 20,000 groups, at load 9, had a median of 6.9 ns. Flat string keys miss three
times for each row (index, row, bytes); storing short strings in the row is the next thing to try.

## Second round: millions of groups

Three workers with two threads each, on `host`, at load averages of 40 to 130. CPU ms of all workers, the median of three
alternating runs. The "after" build also has the new [frames](frame-encoding.md) and `Unsafe` accessors.

| query | before | after |
| --- | --- | --- |
| `distinct_by_store` | 2,757 | 2,329 |
| `string_key` | 2,789 | 2,100 |
| `two_distincts`, mostly through a new plan | 4,161 | 1,895 |

| change | gain by itself | kept |
| --- | --- | --- |
| A cache line of the index has a word of fingerprints, so that a search has no unpredictable branch. Rows are cleared in blocks, and new groups are not verified | `distinct_by_store` 2,959 to 2,414 and `two_distincts` 3,888 to 3,357, one run each. A2's partial aggregation: 54 to 45 ms | yes |
| A top-N whose first key has many ties filters by its second prefix word | About 10% of `string_key`'s profile; with the previous change, 3,147 to 2,471 | yes |
| A lookup join decodes a column only for the rows that need it | A2: 617 to 555, four alternating runs | yes |
| Scratch arrays follow the batches that arrive, and those of group tables belong to the thread | Heap for D2's partial aggregation: 198 to 114 KB, and then to 16 KB | yes |
| A read-only search before a separate pass of inserts, in blocks of 256 to 4,096 rows, so that no store address waits for a load | 43 to 51 ms against 47 to 50 ms | no |
| A branch-free scan of a prefetched lookup bucket | A2: it lost the gain of the late decoding | no |
| Calling a key ascending only if it rose throughout the table's input | Not measured. One split out of order would have let the table grow without end | no |

The profile is now flat: no method has 10%, and the largest are the loads of the index and of the rows. Passing rows through
up to a hit rate of 20% would be faster on one host, but one busy key could then send a fifth of a cluster's rows to one reducer.

Against DuckDB on the same six cores, in two runs of `compare.py`, A2 ran at 2.7 and 2.1 times its speed, `string_key` at 1.1
and 1.0, and `distinct_by_store` at 1.2 and 1.1. `two_distincts` ran at 0.7 before its new plan and 1.1 with it.

## Third round: packed words

Problem: with a scan of 2 to 3 ns a row, aggregation led the profile. A row of 20,000 groups took eight passes and three random
accesses, a sum of wide decimals left the fast path, and a large table missed the cache twice for each row.

Change: `PackedTable`. Integer and dictionary keys are bit fields of one word. Counts, sums and NULL counts are bit fields of
further words, sized by the observed ranges; a negative addend gets a base, and a 128-bit one is packed if it fits. Each total
has a carry bit, and the rare carries go to a map, so sums are exact. A batch that does not fit makes a partial aggregation
emit its table and choose another format, and a final one move its groups to a `GroupTable`. The arrays of pending totals are gone.

`OperatorBenchmark`, median ns a row, one run of each build at the same time on two cores each of a shared machine:

| shape | before | after |
| --- | --- | --- |
| `sums-20k`: two dictionary keys, two sums | 4.6 | 2.2 |
| `sums-40`: a sum of a wide, signed decimal | 5.4 | 3.4 |
| `group-40` | 2.2 | 1.4 |
| `sums-1000`: a small integer key | 1.6 | 1.3 |
| `sums-skewed-small`: 40,000 rows, 17,000 groups | 24.6 | 8.0 |
| `group-skewed`: 15M rows, 4.3M groups | 39.7 | 27.3 |
| `sums-merge`: a final aggregation to 3M groups | 47.1 | 27.1 |
| `group-unique-partial` | 5.4 | 6.5 |
| `sums-40-tiny`: a whole task of 100 rows, in µs | 9.4 | 6.5 |

| step | by itself | kept |
| --- | --- | --- |
| Hashing every integer key | `sums-1000` 2.0 to 4.4, from mispredicted collisions | no: an integer of a small range indexes an array |
| A loop that probes until it finds the key, after a pass that loads each first slot | It took as long as that pass, because a miss on the next cache line overlaps nothing | no |
| Branch-free rounds that probe one slot of every unresolved row | Probing fell from 33% to 26% of `group-skewed`'s profile, and loading the slots leads with 48% | yes |
| A packed table grows from a hit rate of 10% | 25M rows of 3M uniform keys emit 3.0M rows instead of 22.4M | yes |
