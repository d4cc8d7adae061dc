# Four layouts of source files gave NULL partition values, duplicate rows or missing rows

**Found by** an independent test of the operator's tools.

| symptom | cause | fix |
| --- | --- | --- |
| `day=2/output` gave a NULL `day` after a compaction. The previous release was right | Partition columns were recognized by the names of the present files, and a merged file keeps one name | The manifest records the partition columns of each file that is rewritten or deleted |
| `latest -> day=3` with `hour=1` below it gave a NULL `day` | A target's values counted only if the link's path had none | They count for each column that the path lacks |
| `latest -> monday -> /disk` stored each row twice | Only a path without links could hide another | A path is also left out if it resolves through another imported path |
| With `--on-workers`, two files that differed only in a struct column or in nanoseconds counted once | Copies were recognized by the converted bytes, which lack those | The id of each file includes the id of its source |

A test of these fixes found two more. A plain directory below the link, as in `latest/out/a.parquet`, still hid its value, so each link's own
target now counts. And an append that was confirmed under the earlier names was stored again when repeated, so a repeat now checks those names too.

Two independent links to one file outside the source [were fixed later](two-links-stored-rows-twice.md).

**Cost.** The manifest's header has one more field; it is empty when an earlier release wrote it.

**Tests.** Four cases of `ImportValuesTest`, and `ShardImportTest.filesThatDifferOnlyBeforeTheirConversionAreDistinct`.
