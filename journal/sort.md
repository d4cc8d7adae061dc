# Sort, top-N and merge

## Problem

Exports sort up to 50M rows of about 80 bytes, in steps of a few milliseconds, in as little as 512 MB for five tasks.
The target was 80 ns a row. The machine, its noise and its roofline are described in `aggregation.md`: a random cache
line costs about 15 ns when misses overlap.

## Design

- Rows are buffered in row-major form with their strings inline. Reading an 80-byte row in sorted order touches two or
  three cache lines; eight columns and a string would touch nine. A columnar buffer was not built.
- Each key is a sequence of 64-bit digits. For a range of rows, the digits are compressed by their observed range or by
  the bits that vary, and packed into one word; a decimal and an id usually fit. An MSD radix sort orders the words, and
  large sets of ties are packed again from the next digit. A common string prefix compresses to no bits, and a range
  whose words are already in order is not distributed.
- The recursion is a stack of steps of at most 32K entries, so the sort can pause anywhere.
- Top-N is the same operator. At twice the limit it selects the first N rows, sorting only the buckets that hold row N,
  and that row becomes a threshold that one pass over a prefix word applies to later batches.
- The 32 bytes that sorting needs for each row are accounted as rows arrive. Otherwise several tasks with narrow rows
  would each see room for their own sort, and exceed the limit together.
- Runs are merged by a loser tree over two prefix words, with a row comparison for ties. If the readers of all runs do
  not fit in memory, some runs are merged first.
- An operator has one spill file, which is unlinked when it is opened, so that a killed process leaves nothing. The
  price is that the space of merged runs is not reused before the operator ends.
- Output strings are copied, so that the rows can be spilled and freed while a slow consumer still holds a batch.

## What was tried

| change | median ns a row, before | after | kept |
| --- | --- | --- | --- |
| `Unsafe` instead of `MemorySegment` accessors (two comparisons) | 262, 230 | 227, 203 | no: within the noise |
| Prefetching every line of a row, one loop for each, instead of both ends in one loop | 241 | 218 | yes |
| 8 radix bits instead of 11 for large ranges (three runs) | 187 to 230 | 189 to 244 | no |
| 6 radix bits | 187 to 230 | 210 to 260 | no |
| Copying 64 rows at a time instead of 256 | 207 | 306 | no |
| Copying 1,024 rows at a time | 207 | 176 | yes |
| Range partitioning by a table of buckets instead of a branch-free binary search | 15 | 2.2 | yes |

## Results

`dev.zaffre.execution.OperatorBenchmark`, load average 32 to 35, without the time to generate the input.

| shape | minimum ns a row | median |
| --- | --- | --- |
| 3.3M rows of eight columns | 116 | 195 |
| The same in 15 tasks at once | 143 | 317 |
| Presorted, seven columns | 76 | 94 |
| By a string and a decimal | 144 | 172 |
| 50M rows, five tasks in 512 MB | 682 | 783 |
| 3.3M rows in 16 MB | 773 | 862 |
| Top 10 of 25M | 1.4 | 1.7 |
| Top 100,000 of 10M | 19 | 22 |

The target is missed. In a profile of the in-memory sort, reading the rows in order took about 45%, the radix passes
20%, extracting the keys 15% and appending 15%. Narrower fields, and keys packed in one pass over the rows instead of one
for each digit, are the next things to try.

The first repetition of a process takes 320 to 1,000 ns a row. The first touch of fresh memory cost 4 to 5 ns a byte on
this virtual machine, even with huge pages, so it matters that the pool retains freed blocks.

## Page faults

A spilling export spent about a quarter of its CPU in the kernel. The pool retained at most half of its limit, and evicted its
largest blocks first, which are the pages of rows. It now retains up to its limit and evicts the oldest block, outside its lock.
Worker CPU for 19.8M rows, the last three runs on each of two clusters: 13.0, 12.5, 11.8 and 10.6, 11.3, 10.9 s before; 12.5, 11.5,
11.3 and 10.1, 10.6, 10.7 s after. The gain is near the noise of the shared machine.
