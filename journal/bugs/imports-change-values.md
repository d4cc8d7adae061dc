# Imports dropped, invented or changed values

**Found by** independent tests of imports.

| symptom | cause | fix |
| --- | --- | --- |
| `day=2/hour=3` lost `hour`; `version=2/exports` set a stored column | The directories above the source were selected by the table's columns | `PartitionPaths` takes those at its end, and earlier ones only for partition columns |
| `latest -> day=3` gave NULL, or each row twice | Only the link's own path was read | The target gives the values, and counts once |
| A link into a Delta Lake table was imported | Only the source's ancestors were checked | Those of each link are too |
| A file of NULLs widened a column, or conflicted as TIME | Types were widened before such files were excluded | They are excluded first; an unsupported column is decoded to see whether it has values |
| A 19-digit partition value was VARCHAR | The pattern allowed 18 digits | It is parsed |
| `k=%E8` and `k=%E9` merged | Invalid UTF-8 was replaced | It is refused |
| A partition column of DECIMAL(38,18) was `INTERNAL_ERROR` | Constant chunks had no 128-bit form | The value is repeated for each row |
| fastparquet's dictionary pages were refused | Their last group has no padding | The reader pads it |
| An empty column name broke `SELECT *` | The planner reads it as a star | The import names it by its index |
| Plain bytes turned a UUID column into VARBINARY | Any two binary types merged | They conflict |
| `_tmp_day=2.parquet` was imported | The exception for partition directories also covered files | It covers only directories |
| The NaT of pandas was a time in 1677 | fastparquet writes it as the smallest value | That value is NULL |
| Durations in different units merged | The unit is only in the Arrow schema | The manifest records it, and another is a conflict |

Converting durations to one unit was rejected, because stored tables and their queries have the writer's unit.

**Cost.** Not measured: columns whose types differ are read once more, and dictionary indexes are copied. A source that ends in
`column=value` now always adds that column. A table of the previous release has no recorded duration unit, and keeps an
empty column name, until it is replaced. That release cannot read a manifest that records a unit.

**Tests.** `ImportValuesTest`, `SourceTableTest.differingSchemasMergeWithoutChangingAValue` and `RowChangeTest`.
