# Images borrow from the column cache

**Problem.** A worker of 4 GB gives images 610 MB. A3 reads 730 MB of `product`, and A1 another 85 MB. The section that loads last is read from its file, with
a checksum for each access: 23% of a warm A3's profile. Had the kernel dropped those pages, each would be a disk read on the only execution thread. Meanwhile the
column cache had 960 MB, for views that need a fraction of it.

| option | verdict |
| --- | --- |
| A larger fixed share for images | Plain tables with small dimensions would lose their cache |
| One LRU for both | An image's section is hundreds of megabytes and takes seconds to load, so it would need its own rules anyway |
| **Sections in use may take half of the column cache** | Chosen. A chunk that is not cached costs one read of the page cache; an image that is not resident costs one for each row |

Idle sections are still unloaded down to their own share, which ends the loan. The column cache learns of it within 200 ms, while the copy is being filled.

A3 over 113M sales on one core, six subcategories after 32 other queries, one run each; CPU seconds of the worker:

| before | 0.59 | 0.60 | 0.48 | 0.68 | 0.40 | 0.45 |
| --- | --- | --- | --- | --- | --- | --- |
| after | 0.38 | 0.41 | 0.28 | 0.75 | 0.28 | 0.31 |

The cost to a workload that needs both caches in full was not measured.
