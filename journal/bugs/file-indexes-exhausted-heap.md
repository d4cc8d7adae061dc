# File indexes exhausted the heap

An independent stress test stored 16 tables of 500 text columns and 500 row groups on three workers, and killed one. The repair
ended a survivor with `OutOfMemoryError`, and two workers ended again after each restart.

## Cause

`FileStore` kept the `FileIndex` of every file on the heap, at about 300 bytes for each column of each split. Three other structures
grew with the same product: the zone maps of filtered columns, the indexes of all files of a running import, and the manifest's
sample of 8,192 splits, whatever the number of columns.

## Fix

- `MetadataCache` bounds the indexes to an eighth of the heap, and the zone maps to a sixteenth. An index that cannot be read again
  withdraws its copy, as a damaged block does.
- An import keeps its indexes encoded, those of converted files on disk, and reads them through the same cache. It stores a file
  with over 16,384 chunks as several. Parquet footers are decoded within a shared limit, and a larger one is refused.
- The sample shrinks above 24 columns.
- Attempts started on a network thread, which must not wait for the disk. After a worker's first eviction they start on another one.

Soft references alone were rejected without a trial: they would fill the heap until a full collection, which every query waits for.

## Cost

No format changed. A scan of files whose indexes exceed the cache decodes them for each query, and once more for each newly
filtered column. For 500 columns and 8,000 splits on one worker, on three cores of a shared machine, a scan took 5.5 to 7.8 s, and 36 s
with five newly filtered columns. Row estimates of wide tables are coarser. Manifests still grow with files times columns,
and those of earlier releases keep their large sample until the table is replaced.

`WideTableTest.importsAndScansTableWhoseIndexesExceedHeap` shows the bug in a process with a small heap.
