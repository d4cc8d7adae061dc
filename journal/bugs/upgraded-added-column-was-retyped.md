# A column that the previous release had added was not declared

**Found by** independent testing of upgrades (model-run). After `ADD COLUMN code text` on `e4b84e15` and an upgrade, an append of `123` made
the column a `BIGINT`, and an `INSERT` of `'007'` stored 7.

**Cause.** That release recorded no declaration, so the empty column counted as inferred from NULLs.

**Fix.** `AddedColumns` declares each column without values that `ADD COLUMN` may have added. `finalize` and the restore of an earlier backup
store that, and until then each load applies it. The first idea, a column that no file has, misses every table with a later `INSERT` or
compaction, which write all columns. So the evidence is reversed: a column stays inferred only if the table is unmodified, or its first
source is still a file of its own that has the column. A column with values stays inferred, because widening changes no value.

**Cost.** In a compacted or replaced table of version 10, a column that really was inferred from NULLs keeps its type. Text then takes any
value, and another type refuses what does not fit.

**Test.** `Version10CatalogTest`, on the disks and a backup of `e4b84e15`.
