# A REAL column of only NULLs refused appends

**Found by** independent testing of recent fixes (model-run), before any release. After two Parquet files whose `FLOAT` column had only NULLs, a `DECIMAL` 19.99
left the column a REAL and declared it. A later 1234567.89 was refused.

**Cause.** [An earlier fix](upgraded-real-column-rounded.md) kept the type of such a column in every modified table, because an upgrade might have left one from `ADD COLUMN` inferred.

**Fix.** The first values replace the type, as for every other type. The upgrade declares a REAL that no file has, in a table that has lost no rows, which only
`ADD COLUMN` can have added. Without that, a CSV `5` would make it a `BIGINT`, which rounds a later `INSERT` of 0.5.

**Cost.** A REAL from `ADD COLUMN` of `e4b84e15` that has no values, in a table that was written to since, takes the type of the first loaded values. That release did so
for Parquet files, but not for CSV. One that the upgrade declares rounds a `DOUBLE`, like any declared REAL.

**Tests.** `ColumnTypeResolverTest.aRealColumnOfNullsFromSeveralLoadsTakesTheTypeOfItsFirstValues` and `Version10CatalogTest.aRealColumnThatNoFileHasIsDeclared`.
