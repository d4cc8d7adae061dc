# Bytes of frames and of cached columns

Problem: 300 one-core workers did not sustain the analysts. Their traffic costs 10 to 20 ns of the worker's own core for each
byte sent or received, so a byte of a row is worth as much as aggregating the row. Their column cache also held less than the
columns that the mix reads.

The machine was shared (load average 30 to 130), and one build's CPU time varied by 30%. Byte counts are exact.

## One worker of 1,000

The real operators and frames on the generator's rows, without sockets or scans: 31 producers and one of their relays. Times
are the median of three processes that ran beside the other version, each the best of its repetitions.

| step | KB before | after | frames before | after | ms before | after |
| --- | --- | --- | --- | --- | --- | --- |
| A2, partial aggregation | 6,003 | 2,547 | 329 | 62 | 41 | 42 |
| A2, relay | 1,948 | 1,170 | 99 | 32 | 36 | 25 |
| A1, partial aggregation | 236 | 137 | 5 | 1 | 9.3 | 8.1 |
| A1, inner node of the gather tree | 244 | 162 | 5 | 1 | 29 | 15 |
| D2, partial aggregation | 15.1 | 12.3 | 1 | 1 | 0.06 | 0.06 |
| D2, relay | 288 | 177 | 16 | 16 | 2.3 | 2.1 |

## Each change

| change | gain by itself | price |
| --- | --- | --- |
| Widths in bits, and Rice codes for skewed values such as counts | A2: 9.1 to 7.1 bytes a row | About 1 ns for each value to encode, and as much to decode |
| A hash partition's frame is larger, and ordered by its key's high bits, which Elias-Fano codes store in two | A2: 7.1 to 5.7 bytes a row; 217 to 62 frames | 10 to 30 ns a row. One counting sort suffices, because the low bits need no order |
| A partial aggregation grows to 512K groups at a hit rate of 20%, not 30% | A2: 659,000 to 450,000 rows | 20 MB more for the task |
| A relay grows that far whatever its hit rate | A2: 220,000 to 201,000 rows, together with the previous change. Its first stream has no hits, so larger frames had made it flush early | The same |
| Group keys stay dictionary codes, their frames are larger, and a decoder interns up to 16K entries | A1: 178 to 147 KB; its inner node 48 to 21 ms | |
| Strings of digits take four bits for each | E1: 19.0 to 13.5 bytes a row. A1: 147 to 137 KB | Under 2 ns a row |

A row of E1 went from 24.3 to 13.5 bytes, for 8 ns more to encode and 5 ns more to decode. On one host, E1's and E2's worker
CPU and elapsed time stayed within the noise of three alternating runs, so there is one format and no switch.

Six workers of one core and 4 GiB, in a grid of 2 by 3, for each worker and query. The versions ran once, one after the other,
and before digits were packed:

| query | KB sent, before | after | CPU ms, before | after |
| --- | --- | --- | --- | --- |
| A1 | 415 | 268 | 35 | 29 |
| A2 | 11,418 | 5,131 | 214 | 175 |
| A3 | 307 | 279 | 10.5 | 8.7 |
| D2 | 61 | 48 | 5.3 | 3.8 |
| D3, whose work hardly changed | 2.5 | 2.2 | 5.4 | 3.7 |

D3 shows that the CPU columns prove nothing.

## The column cache

All columns of the nine queries, joined ones included, took 52 bytes a row by their widths, or 1,090 MB for 20M rows, in a
cache of 860 MB. Widths of 5 to 7 bytes save 6, for the two sparse keys, and a common step saves 4, for the timestamp. That
leaves 909 MB, measured. In the same cache, misses of stored chunks in a warm mix fell from 2.1% to 0.9%. The eviction policy
is unchanged. Three-byte widths would save 2 bytes more but lose the SIMD filters, and null bitmaps would save 1.

## Wrong guesses, and what was not built

- A2's `LIMIT 100000` seemed to need a threshold shared among the reducers. But each of 1,000 has only about 1,700 groups
  that pass the filter (calculated), and the merge stops reading at the limit.
- Looking profiles up at the relays would remove most of the second hop, a third of the bytes, but ask the store for each key 32 times.
- Product names are about half of an A3 row. Compressing them would pay only on links as costly as these, and would save a worker
  under 1% of its core (calculated).
- A1's inner nodes and A3's few reducers each receive 3 to 5 MB for one query (calculated), because the layout counts rows, not bytes.
