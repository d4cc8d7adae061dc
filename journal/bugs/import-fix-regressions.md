# Regressions of the import fixes

**Found by** an independent test of [those fixes](imports-change-values.md), against the previous release.

| symptom | cause | fix |
| --- | --- | --- |
| `pandas.Timestamp.max` became infinite | DuckDB's infinity in nanoseconds is the same number | Only DuckDB's files have infinite nanosecond timestamps |
| A table of stored format 3 refused appends of its own UUID column | That format recorded UUIDs as plain bytes, which now conflicted | A column of plain bytes accepts UUIDs, and keeps its type |
| `day=6/batch` gave a NULL `day` in an emptied table | Partition columns were recognized by the names of the present files | In an empty table, any column counts |
| `day=6/a.parquet` and then `day=6` were stored twice | The file's name had its partition directory twice | It has it once |

**Cost.** None known. If the table's files store `day` themselves, `day=6/batch` gives no value to a file that lacks it: that cannot be told from an
unrelated `version=2/exports`.

**Tests.** Four cases of `ImportValuesTest`.
