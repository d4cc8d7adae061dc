# Broadcast images

All figures are from one 32-core AMD EPYC virtual machine that other builds and benchmarks shared, at load averages of 14
to 90. Times vary by 2x between runs; byte counts are exact. `BroadcastBenchmark DATASET SCRATCH` (under `src/test`)
gives the figures for `host`. "Synthetic" figures come from a throwaway loop over `KeyProbe` with 12M sparse keys, uniform
or Zipf(1), best of 15 runs.

## Results against the targets

| benchmark | target | measured |
| --- | --- | --- |
| Bytes received, D1's columns | 0.1x of 3 GB | 189.6 MB, 0.063x |
| Bytes received, all product columns | 0.7x | 1,209 MB, 0.40x (the sum of sections from separate builds) |
| Bytes sent by the builder to 32 workers | 2 copies | exactly 2 (`ImageStoreTest`, a small image) |
| Opening an image | checksum speed | no work for each row; verifying 190 MB takes 72 to 208 ms in a cold JVM, and 202 MB takes 5 to 19 ms in a warm one |
| 600 concurrent joins, 16 threads | 1 build, 1 copy | 600 acquisitions: 1 build; 16 threads on each of 4 workers: 1 load each (tests) |
| Uniform probes | 35M/s | `host`: medians of 33 to 50M/s in three runs, best 87M/s; synthetic: 37 to 81M/s |
| Skewed probes | 70M/s | **missed on `host`**: medians of 32 to 45M/s, best 63M/s; synthetic Zipf(1): 46 to 94M/s |
| First D1 after a cold start | 2 s | **missed**: 8.5 s, once, with 3 workers on 14 busy cores |

The skew of `host` is flatter than Zipf(1), so that most of its probes miss the cache. A C loop of independent random loads
took 11 to 17 ns a load on this machine, which bounds a lookup that misses at 60 to 90M/s.

The cold D1 spent 2.8 s before the first row reached the builder, 2.2 s scanning and staging, 1.5 s encoding, 1.5 s in
transfer and 0.4 s on the query. The JVMs were cold, and fresh memory is slow here: fetching 202 MB took 56 to 180 ms in
the benchmark's third build, after earlier staging files had been freed, and 190 MB took 0.8 to 2.9 s in its first.
Warming the workers' JIT compiler at startup is untried. A worker limited to 4 GiB was not measured.

Whole joins on `host`, one thread, in M probes/s (medians of the last three runs of the benchmark):

| shape | rate |
| --- | --- |
| `category` and `unit_cost` as payload | 17 to 18 |
| `category = x` with `product_name`, first run, before the key filter exists | 7 to 19 |
| The same with the key filter | 90 to 116 |
| `unit_cost > x` with `brand` | 14 to 27 |
| `sku` and `category` as payload | 15 to 21 |

Each payload column costs about one more overlapped miss. Payload in slot order would not remove it, and one section for
several columns would, at the price of sending columns that a query does not read.

## The failures that the design avoids (calculated)

For 300 workers with 16 tasks each, 600 open queries, 100 MB/s for each node and a 3 GB table:

| design | bytes from the source | time to distribute | memory for each worker | index builds |
| --- | --- | --- | --- | --- |
| Raw rows, a copy for each task | 4,800 x 3 GB for each query | 40 h | 48 GB for each query | 4,800 for each query |
| Raw rows of D1's columns (30 bytes a row), a copy for each task | 4,800 x 360 MB for each query | 4.8 h | 5.8 GB for each query | 4,800 for each query |
| Image, flat | 300 x 190 MB, once | 570 s | 190 MB for all queries | 1 |
| Image, tree, each relay waits for the whole image | 2 x 190 MB, once | 8 levels x 3.8 s = 30 s | the same | 1 |
| Image, pipelined tree (the default) | 2 x 190 MB, once | 3.8 s + 8 x 20 ms | the same | 1 |

One index build took 0.4 to 0.9 s of CPU (synthetic), which a task that rehashes pays before its first probe.

## Index

A slot of a key and a row takes 12 bytes: five in a cache line, 219 MB at a load of 0.7. A fingerprint and a row take
less, but need the key column and a second miss. Neither was built. `BucketTable` stores only the hash bits that the bucket
does not imply, so 7 entries fit in a line and are exact for any 64-bit key: 153.6 MB. The key column does not travel,
because a join takes it from the probe side. Other keys use the same table on their hash, and compare the key columns.

| step | ns for each lookup (synthetic) |
| --- | --- |
| Hash, prefetch, then one branch-free compare loop | cached table 8 to 14; 12M keys: uniform 33, Zipf 28 |
| Passes without loads, which C2 vectorizes, between passes that only load | cached table 4 to 7; uniform 21, Zipf 16 |
| Blocks of 1,024 instead of 256 | uniform 13 instead of 18, Zipf 12 instead of 19; 4,096 gained nothing |

The first guess, that a loop without branches overlaps its misses, was wrong: the length of the loop decides. On random
rows, a loop that only loads took 14 to 17 ns a row, and one that also checked bounds, masked and added took 29 to 33.
`Unsafe` was no faster than `MemorySegment`. C with a prefetch instruction took 6 to 11 ns, which Java cannot emit. Loading
the buckets of later attempts ahead of the inserts cut the index build from 730 to 880 ms to 360 to 630 ms.

## Mapped files or anonymous memory

On ext4 with Linux 7.3, a file gets huge pages when it is written through a mapping with `MADV_HUGEPAGE` (all of 256 MB;
216 MB without the advice) or by 2 MB `write` calls, and none by 1 MB calls. Under load, one section of 346 MB got only
10 MB of them. Random loads from 154 MB, in C:

| memory | ns for each load |
| --- | --- |
| Anonymous, 4 KB pages | 16.0 to 18.5 |
| Anonymous, huge pages | 14.7 to 16.8 |
| File, 4 KB pages | 15.7 to 17.0 |
| File, huge pages | 15.0 to 16.4 |

Anonymous memory gains nothing, so sections are built, received and probed in one writable mapping. The price is that a
change to the file shows in the mapping. The first version compared the file's size and modification time at each
acquisition and at the end of each operator. That was too late: rows were streamed before the check, a `LIMIT` skipped it,
and a truncation would have killed the process with SIGBUS. The file is now unlinked as soon as it is open, so nothing else
can change it. Against a failing disk, a chunk is verified again before it is sent, and a file whenever it is loaded. A page
that the kernel reclaims and reads back wrong while its section stays loaded goes unnoticed.

## Columns

| section | MB | encoding |
| --- | --- | --- |
| `product_id` (not sent) | 60.0 | 5-byte differences |
| `unit_cost` | 24.0 | 2-byte differences |
| `category`; `subcategory`; `brand` | 12.0; 24.0; 24.1 | dictionary codes |
| `sku` | 192.0 | one length, so no offsets |
| `product_name` | 357.5 | offsets and bytes |
| `description` | 421.8 | symbol table, from about 1.8 GB |

Without compression, all columns would be about 0.88x of the raw rows. [Compressing chunks on the wire](broadcast-distribution.md)
leaves the mapping as large, so long strings are compressed in the image, each on its own. The generated text
has a small vocabulary; real text will compress less. Building `description` took 12 s.

The builder stages its input and encodes it in table order, so that any builder produces the same bytes at any time. That
is what lets columns be added later, and lets workers keep their copies after a rebuild. Staging first wrote plain vectors,
353 MB for D1's columns. Frames of `BatchEncoder` replaced them, because they are narrower and are one format less; the
times did not settle it (3.4, 2.5 and 4.6 s before; 2.1, 3.3 and 6.4 s after, at a load of 55 to 90).

## Build filters

Evaluating a filter for each match costs a miss in the index and one in the column; a pass over the image is wasted on a
filter that never recurs. `SelectionCache` counts evaluations across queries, and makes the pass in the background once
they reach a quarter of the row count. A selective filter leaves only a Bloom filter (480 KB for 1 of 40 categories), since
a row bitmap for each of 440 categories and subcategories would take 660 MB. Splitting its probe into passes, with a table
of bit patterns, took it from 8 to between 3 and 6 ns (synthetic). With duplicate keys, the pass filters the groups, so
that a cross join with a selective filter does not enumerate rejected rows.

## Distribution

[Distributing images](broadcast-distribution.md) has the first design, which the tables above describe, and its replacement.

## Cache limits

A strict limit would verify and map an oversized image again for each query. A section is therefore kept for
`broadcast.retention` after its last use. Bytes beyond the limit are page cache that the kernel can reclaim.
`zaffre_cache_bytes` first counted mapped files up to the limit, which hid the excess; they now have their own metric.

## All product columns on 4 GiB workers

On three machines with one core and 4 GiB each, 20M sales were joined with every column of the 12M products, and the result
matched DuckDB. There was one build and one load on each worker, and each other worker received 1,209 MB. The first run took
77 s, the build included, and the second 8.3 s.
