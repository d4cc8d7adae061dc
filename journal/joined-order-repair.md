# Restoring the order of `cluster_join`

Problem: a file is sorted by the dimension as it was when the file was written. With 12M products, a filter on one subcategory read 1% of
the blocks at first, 9% after 1.5% of the products had moved, and 40% after 10%. Those blocks do have matching rows, so no better summary
can skip them. Only `ALTER TABLE` restored the order, for the whole table at once.

| option | verdict |
| --- | --- |
| Repeat `ALTER TABLE` in the background | Not built. A new layout id makes every file count as the tail until it is rewritten |
| Count the changed dimension rows, and store the count with each file | Not built. It changes the manifest, and cannot tell which files have the changed keys |
| Read the first 8 blocks of one file of each partition, and count the runs of equal values | Chosen. It stores nothing, and needs no comparison of values: a sorted sample has one run for each value |

A file is sorted again by itself, so it keeps its workers, its range and its unit. The threshold is a tenth of the blocks, which by the
figures above 1 to 2% of moved products reach: about once a day under `live`. Rewriting 60 TB that often would also copy it into
every backup, so the repair works a fiftieth of the time, and each change of the dimension starts again from the last partition. At an
estimated 1.5 s for each file, 300 workers then sort 4 files a second, which keeps about the last 140 days in order. Older days decay.
None of this was measured at scale.
