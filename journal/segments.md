# The stored form

## Problem

At 60 TB the caches hold 6% of the table. A scan that missed the cache decoded Parquet at 130 to 180 ns a row and probed the
dimension for every row, so the mix needed 9 to 19 times the CPU of 300 workers. Two faults had the same root: the footer's
`null_count` was trusted although some writers get it wrong, and a worker decompressed 100 MB pages on its heap.

## Roofline

One core of `share` has 500,000 rows a day. Bits are those of the stored form, with joined columns; a 64-byte line holds 512.

| query | rows a second | bits a row | bytes a second | lines a second |
| --- | --- | --- | --- | --- |
| D1 | 40M | 3 region + 1 match + 7 category + 16 cost + 4 quantity + 19 amount = 50 | 250 MB | 3.9M |
| D2 | 40M | 7 category + 34 product + 19 amount = 60 | 300 MB | 4.7M |
| D3 | 70M | 10 store + 36 customer + 19 amount = 65; about 10 when clustered | 570 MB | 8.9M |
| D4 | 10M | 10 store + 119 = 129; about 15 when clustered | 160 MB | 2.5M |
| A1 | 27M | 16 cost + 14 brand + 2 channel + 4 quantity + 19 amount = 55 | 190 MB | 2.9M |
| A2 | 7.7M | 36 customer + 19 amount = 55, and one random line in the lookup cache | 53 MB | 7.8M |
| A3 | 9M | 10 subcategory + 109 = 119 | 130 MB | 2.1M |

That is 1.65 GB/s if every block is touched: about 0.15 cores from memory, 0.3 from the page cache with checksums, and far
more than one disk delivers. So on real machines the clustering key and the cache's hit rate matter more than cycles.

## Parquet with a selective reader, or own segments

A selective reader skips pages without surviving rows and decodes only survivors, but it must decompress each page that has one.
At 2.5% (D2) and even 0.25% (A3) of the rows, every page of 7,936 rows has one. Decompression alone is therefore its lower bound.
Best of 60 passes over one generated Snappy file, in ns a row, on a shared host:

| column | Parquet bytes | segment bytes | decompress only | decompress and decode |
| --- | --- | --- | --- | --- |
| `sale_id` | 4.0 | 1.5 | 14.2 | 16.6 |
| `sale_time` | 6.6 | 2.1 | 8.8 | 11.4 |
| `store_id` | 1.3 | 1.3 | 0.3 | 4.0 |
| `product_id` | 6.3 | 4.3 | 9.0 | 11.5 |
| `customer_id` | 6.2 | 4.5 | 7.8 | 12.4 |
| `amount` | 4.7 | 2.4 | 8.5 | 9.9 |

D2 would pay 17.5 ns and D3 16.6 ns for each row of their range before any decoding: 1.9 cores for those two alone. The reader
that skips pages was not built, since this bound rules it out. The one that skips chunks exists, for stored format 3.

Segments replace the Parquet copy instead of being derived from it. Both together would take 1.6 times the Parquet bytes before any
join index, and a cold replica would be slow until it had converted. The cost is an import that decodes every value.

## Kernels

`ChunkBenchmark`, ns for each row of the chunk, AVX-512 (AVX2 in brackets):

| | filter | decode 2.5% | 12.5% | 50% | all |
| --- | --- | --- | --- | --- | --- |
| 10 bits | 0.05 (0.15) | 0.08 (0.10) | 0.09 (0.26) | 0.12 (0.30) | 0.15 (0.27) |
| 35 bits | 0.11 (0.32) | 0.08 (0.09) | 0.22 (0.23) | 0.23 (0.50) | 0.16 (0.34) |

Wrong guess: that gathering the selected rows one by one would cost 0.5 ns each. It cost 1.6, and was 39% of A1 with the
listing of the rows. Unpacking whole registers and compressing them by the mask wins from one row in 16.

## Steps on `share`

One worker with 4 GB, files in the page cache. The first two rows are from an overloaded host.

| change | effect |
| --- | --- |
| Segments, stored join indexes and joined columns | 3 cores were saturated; lookups and their traffic were over a third |
| Compaction instead of gathers; 16 reads before a full cache admits a chunk | S3 730 to 338 ms. Admission at the second read had spent 5% in `malloc` and `madvise` |
| With the packed lookup cache, on an idle machine | Core ratio 1.91 |
| Files stay open between chunks | Removes `open` and `close` for most chunks; they were 8% of D1 |
| All changes | Core ratios of 1.28 and 1.51 without cached aggregates, and 1.23 and 1.78 with them (120 s each). The largest single costs are the lookup cache's random access (13%) and `preadv2` (7%) |

## Decisions

- **Joined columns on disk, not only a bitmap over row numbers.** A bitmap needs the 24-bit index and a random access for each row;
  a stored `category` is 7 bits and a vector comparison. They take 10 bytes a row for the whole workload, join indexes included.
- **`preadv2` with `RWF_NOWAIT`, not `mmap`.** A mapped file would block execution threads on page faults, and could not verify
  what the kernel reads again after an eviction.
- **No task waits for another's load.** Two tasks may read or derive one chunk twice, which is cheaper than a priority inversion.
- **A fast form is created when its absence has cost as much as creating it.** One table of recent costs decides this for the cache,
  for derived chunks and for aggregates. Its first version had one slot for each key: two colliding keys erased each other forever.
- **Not built:** membership filters (S4 already costs 0.9 ns a row), shared scans, and deriving chunks in the background for splits
  that a worker holds but does not usually scan. A hedge's first use of such a split pays the probes.

## The details at `a0f03ee6`

| values | encoding |
| --- | --- |
| Integers, decimals, dates, timestamps | Bit-packed offsets from the block's minimum, divided by their common step |
| Floating-point numbers with up to 6 decimal places | Scaled to integers, without loss. Others keep their bits |
| Strings, up to 16,384 distinct in a chunk | A sorted dictionary and bit-packed indexes |
| Other strings | LZ4 for each block, which is decompressed when one of its rows is read |

A coordinator has the statistics of each file and of a sample of
the splits. It [prunes by them first](../docs/storage.md#pruning), so a worker reads only the indexes of the remaining files, and
it estimates the rows of a scan from them. The sample has about 8,192 splits, and fewer above 24 columns, down to 32.

Within a split, comparisons of integers, string equalities and NULL tests run first, on the packed values, and skip blocks by
their bounds. Every later condition and the output read only the blocks that still have rows. There are no membership filters: a
lookup by an unclustered column reads that whole column.

A task reads what the kernel has in memory itself. Any other read goes to an I/O thread, while the task prepares up to 8 splits
ahead, or 2 in a batch query. Every read verifies its checksums.

A node caches the indexes of its files, at 200 to 400 bytes for each chunk, in an eighth of its Java heap, and the bounds of
filtered columns in a sixteenth. Beyond that, a scan reads and decodes the whole index of each of its files again, and once more
for each newly filtered column.

The column cache, 53% of `worker.cache_limit`, holds chunks in their stored form. A chunk enters it at its second read, or at its
16th if the cache is full, so one large scan evicts nothing. Concurrent queries share cached chunks and the kernel's pages, but
not a scan.

An integer key keeps its row number when the dimension changes, so only the rows without a live match are probed again; other keys
all are. A joined column is computed again if its dimension column has changed. Long strings are not stored; they are read by row
number, and a recurring filter on them becomes a bitmap.

If a key has several rows and the join also compares columns, as with `sale_date >= valid_from AND sale_date < valid_to`, the
worker stores each fact row's one match. A batch in which a row has several is probed as usual.

A search with `=` or `IN` in a column of many distinct strings, such as UUIDs, likewise stores a 24-bit *fingerprint* of each row.
Later searches read those, and only the blocks of strings in which one matches.
