# The cost of a cached lookup

## Problem

A hit among 20M cached profiles was measured at 77 ns a row in whole queries on an overloaded host, against a roofline of 15 and a target of 20.

## Where the time goes

A profile of one worker with 20M customers, live profiles and two string columns. **The host was shared** (load average 60 on 32 hardware threads), and
the same build varied from 21 to 40 ns with its neighbors. Figures are the join operator's CPU for each row, after the change below.

| part | 20M rows a query | 55,000 rows a query |
| --- | --- | --- |
| Bucket address, cache miss and comparison | 15.7 ns | 19.2 ns |
| Selecting the found rows, decoding, and gathering the input's column | 4.1 ns | 6.6 ns |
| Copying the batches that wait for the barrier | 0.1 ns | 2.1 ns |
| Finding the rows that changed before the barrier | none sampled | 4.2 ns |
| All, with smaller parts | 23.4 ns | 42.8 ns |

## Options

A loop over a table of 256 MB with the skew of the sales, on the same host: the best and the mean of ten alternating passes.

| probe | ns a key |
| --- | --- |
| Only touching the bucket: the roofline | 5.4, 6.9 |
| **Touching 128 buckets, then searching them (kept)** | 8.1, 10.7 |
| The same with 32 | 10.7, 12.9 |
| No prefetch | 13.0, 13.8 |
| Touching 16 keys ahead, within the search | 9.1, 10.9 |
| The same with 64 | 12.5, 14.4 |
| A minimum over the lanes in place of a mask, 32 ahead | 9.5, 12.6 |
| Dense key numbers: one load from an array of 80 MB | 7.5, 8.7 |

Dense numbers were expected to win clearly, as in the join index. They save 1 to 2 ns and the hash's 1.5, because the cache miss remains. For that, each split
would store and read 4 bytes a row, under a numbering of a table that is never scanned. They were not built.

The output was changed instead. Each column gathered the entries again and decoded them one at a time, which was 17% of the operator. The found entries are now
compacted once and decoded in vectors, which is 12%.

