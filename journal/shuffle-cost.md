# The cost of a shuffle

## Problem

On 100 machines, a row of 32 bytes cost 120 ns to partition, 165 ns in its relay and 250 ns to sort; scanning it took 15 ns. The
target was a third of the CPU time of two queries: `sessions`, a `lag` over each customer's sales, and a partitioned self-join by id.

All figures below are from 24M sales on four cores of a shared host, whose load average was 8 to 58. One build's CPU time varied by up
to 80% between runs, so only large differences mean something. Nothing was run on separate machines.

## Roofline

For one row of `sessions`, calculated at 8 GB/s of memory bandwidth for a core, and about 1 ns for each pass over a column in the cache:

| step | least work | ns |
| --- | --- | --- |
| Scan | Four columns | 5 |
| Partition | A hash, a counting sort, four gathers and four packs | 12 |
| Send and receive | Two copies and two checksums of 9.5 bytes; four unpacks | 7 |
| Sort | 33 bytes written and read once; three key passes, two radix passes and four gathers in the cache | 24 |
| Window and expressions | About ten passes | 10 |
| Total | | 58 |

A link of 10 Gbit/s gives each of 16 cores a byte in 12.8 ns. The 9.5 bytes of a row then take 120 ns for each hop, so on such
machines the network is the limit already. That is why frames for other nodes keep their clustering, which costs about 20 ns a row.

## Result

The last release and this build ran side by side, with two workers of two cores each, and took turns. Cells are ns of CPU for each
sale: the median, and the range of four warm runs.

| query | before | after | ratio |
| --- | --- | --- | --- |
| `sessions` | 205; 191 to 234 | 131; 119 to 172 | 0.64 |
| Partitioned self-join | 414; 344 to 631 | 183; 161 to 218 | 0.44 |
| `sessions` in two hops, on four one-core workers; the best of seven runs, in turn | 321 | 170 | 0.53 |

**The target is missed.** `sessions` takes 2.3 times its roofline.

## Each change

Times of single steps are from `EXPLAIN ANALYZE` or from a profile, in ns for each row of that step, and each from one run.

| change | step | before | after |
| --- | --- | --- | --- |
| A relay forwards the frames that a producer has made for each reducer | Relay | 70 | 4 |
| The rows of a window are hashed to 256 buckets as they are buffered, and each bucket is sorted just before it is read. A row's address follows from its predecessor's, so the array of addresses is gone | Sort | 126 to 146 | 72 to 76 |
| Frames for the same node are neither clustered nor bit-packed, and a gather checks an index once. Half of the rows were local | Partition | 38 to 59 | 32 |
| Partition bounds and `lag` have no branch on the data, and peers are found only for functions that read them | Window | 23 to 34 | 12 to 14 |
| The difference of two timestamps, and its conversion to an interval, are loops without a branch | Projection | 25 | 3 |
| A partitioned join splits into 64 parts once its build side has 512K rows. The parts stay in memory, and small images are built on the task's own thread. Before, it split into 16 files at an eighth of the memory | Whole query, for each sale | 456 | 225 |

## What gave nothing, or was wrong

- 14 radix bits instead of 11 for a bucket, no prefetching of its rows and no search for peers: 115 and 123 ns a sale without and with
  all three. The profile showed fewer samples in the insertion sort (12 to 8.5) and in the search for groups (6 to 3), so they stay.
- Zeros instead of NULLs as the padding of a join's rows, and an OR instead of a minimum and a maximum for local frames: within the noise.
  The handling of NULL flags left the top of the profile.
- A single run showed forwarding slower than partitioning again, at 264 against 206 ns a sale. The next showed 170 against 284. The
  relay's own time is the reliable figure.
- Peers on the loopback interface could skip the compression too. That would only improve measurements on one host, so it was not built.

## What stands in the way

The profile of `sessions` is flat: no method has over 7%. A row is copied about ten times between its scan and its window, and each copy
takes 4 to 9 ns. Removing some needs operators that pass buffers on instead of lending them. In the join, inserts into the index take a
sixth of the time, and each part's probe rows are staged once more although they could be read in place.

Against DuckDB 1.5 on the same cores, warm, the ten heavy queries have a geometric mean of 1.02 of its elapsed time; the target is 0.5.

| query | elapsed time over DuckDB's | why |
| --- | --- | --- |
| `sessions`, `running_total_by_channel`, `median_all` | 0.34, 0.36, 0.65 | |
| `sessions_with_nulls`, `deciles` | 0.86, 1.3 | One task sorts the NULL key, or all customers |
| `distinct_all`, `duplicate_ids` | 1.05, 1.2 | Hash tables of up to 24M groups, already merged in partitions that fit the cache |
| `join_by_id` | 1.03 | The last release took 0.08, with a cached image of the whole fact table. The planner now partitions that join |
| `one_sale`, `one_customer` | 3.5, 3.2 | Scans of 7 and 120 ms, without a shuffle |

The answers were equal, except that DuckDB cuts the median of a DECIMAL to its scale.
