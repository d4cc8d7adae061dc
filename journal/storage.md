# Storage: Parquet, the column cache and replicas

All figures are from one thread on a shared 32-core AMD EPYC virtual machine at a load average of 20 to 60, so they vary
by a factor of two between runs. The data is the last 20.1M rows of `sales` in `host` (Snappy, 45,662 rows per row
group), scanned through the real operator with batches of 4,096 rows. No alternative below was built unless it has a
number.

## Reading Parquet

**Problem.** trino-parquet's reader verifies no page CRC, rejects LZ4_RAW, returns heap blocks that would need a second
copy, and works on whole row groups, whatever their size.

**Choice.** Use only its value decoders, with our own page loop. The import reads every byte anyway, for the block
checksums, so it also walks the page headers. That verifies the CRCs, cuts large row groups into splits and gives each
copy an index of byte ranges, so a scan parses no footer. Opening the 6.5 GB `sales` table this way took 2.6 s from the
page cache on all cores, and sampling it 0.65 s more.

Uncached cost for each value, minimum and median of 5 scans:

| column | first version | bounds found while decoding |
| --- | --- | --- |
| `sale_date` (constant dictionary) | 7.7, 8.6 ns | 3.1, 4.3 ns |
| `store_id` (dictionary) | 7.5, 8.5 ns | 3.8, 7.5 ns |
| `amount` | 22.0, 26.0 ns | 13.4, 16.5 ns |
| `customer_id` (10% NULL) | 41.8, 47.4 ns | 24.3, 28.8 ns |

The first version found each chunk's minimum and maximum in a pass over the off-heap values. C2 did not inline the
accessors there, and the pass took 30% of the profile. It now runs on the heap array that the decoder has just filled
(0.7%); the same commit stopped allocating an array for each run of rows (4.5%). Snappy is half of what remains.

**What went wrong.**

- The decoder that trino-parquet supplies for absent definition levels returns 0, not the row count. Every REQUIRED
  column read as NULL. The generator writes OPTIONAL columns, so only the comparison with DuckDB on other files showed it.
- DuckDB writes INT32 deltas of 33 bits, which the int decoder rejects. The long decoder reads them.
- The first decoder yielded every 4,096 rows and kept its decompressed page on the heap meanwhile. With 3,000 tasks and
  360 KB pages that is 1.1 GB, above a worker's heap (calculated, not observed). A step is now a whole page, in a buffer
  of the thread. The price is that one large page overruns the time slice.

Nine files from pyarrow 24 also matched DuckDB row for row: delta and byte-stream-split encodings of every type, INT96,
3 KB version 2 pages with CRCs, row groups of 7 and of 300,000 rows, REQUIRED columns and no rows.

## Scanning cached columns

Integers and dictionary codes are stored as offsets of 0, 1, 2 or 4 bytes from a base, or as they are. The ten columns
take 763 MB, 40 bytes a row. Range tests run on that form with the Vector API and produce a bit mask of the split.

| scan, minimum and median | 4 splits | 42 splits (7 days) | 440 splits |
| --- | --- | --- | --- |
| `store_id = 7`, for each row | 0.05, 0.08 ns | 0.06, 0.12 ns | 0.22, 0.42 ns |
| Widen `store_id`, for each value | 0.09, 0.10 ns | 0.10, 0.20 ns | 0.41, 0.50 ns |

The targets of 0.2 and 0.4 ns hold while the data is in the processor's caches, and are missed from DRAM, where the
profile is all in the loads (5 to 9 GB/s on this machine). A filter that keeps half of the rows and emits two columns
costs 3.6 to 4.4 ns for each input row, in the mask-to-index loop and the gathers; SIMD compression is untried.

Concurrent loads of a chunk are coalesced, but no task owns one: whichever task needs the chunk decodes its next page.
With an owner, a dashboard would wait for an export that is blocked by its client. A chunk's key includes its
dictionary, so evicting a dictionary needs no reference counts: its chunks are no longer found, and age out.

## Pruning

Bounds of every type are replaced by their ranks, so one loop over ints serves all types and exact strings. A date range
and an equality over the 4,380 splits of `sales` take 10 µs, after 30 to 50 ms once for the two columns' first use. The
manifest is 1.8 MB, 400 bytes a split. Every node stored it, which would be about 170 MB each at 1,000 workers of 20M rows;
[table-metadata.md](table-metadata.md) replaces that format, and the assumption about the clock below.

## Distinct counts

The first-order jackknife on 8 splits got the unique and the small columns right (200M, 730, 1,000, 40) but gave 446,000
for the skewed `sales.product_id`, which draws from 12M keys. The estimate is now the larger of it and the
guaranteed-error estimator.

## Replicas

One idempotent round covers catch-up, repair, restoration and deletion: a worker reports all that it holds, and each
coordinator answers with what to copy and what it no longer needs. Placement changes are not stored, since they follow
from the manifest and the live workers. A test found that a surplus copy could be deleted under a query that had just
been assigned to it; such a copy is now hidden from new queries first.

A writer that lost its disk during a change that had reached only a minority recovered the previous catalog, and had the
change's files deleted as garbage. The minority's return then revived a catalog whose files were gone, and the files of the
confirmed version were deleted in turn. Its next change could also reuse the lost generation number. A generation that the
majority grants before each change would close both, at the cost of another durable round. Instead, a restarted writer keeps
unreferenced files until every worker has reported or it has confirmed a change, and a generation is at least the time in
milliseconds. That assumes that the writer's clock does not go back across its restart, and leaves one gap: a lost change
that only a worker has which that same change added.

A review found that the clock also let a catalog win that descends from no other. A writer and one worker with empty disks look
like a new cluster, and after one `table add` the returning workers adopted its catalog and deleted every table. Such nodes
cannot know of the absent ones, so a catalog now has the random id of its cluster, and catalogs with different ids never
replace each other. `cluster start` also deleted a table whose source was gone; it now keeps it.

Partitions showed that a coordinator other than the writer could answer from a replaced version. Asking a majority before each
query would close that, for a round trip on every dashboard. Instead a change waits for each coordinator or its lease, one that
missed a change plans its queries again, and one with a minority runs none. Exactly half must suffice, or two machines could not
survive the loss of one. That case remains open, as does the moment between the two ends' expiry of a lease.
