# `CREATE TABLE AS` rounded array elements and the columns of `USING`

Independent testing of the change (model-run) found two gaps in [the new types](derived-scales-became-column-types.md). An array element of 37 digits was
stored with 34. The `USING` column of `numeric(10,2)` and `numeric(10,4)` kept the first scale, which rounded later rows.

**Cause.** The check for lost digits skipped arrays. An inner or one-sided join represents the merged column by one of its sides.

**Fix.** Arrays are checked like scalars. As in PostgreSQL, a merged column keeps a scale or a length only if both sides have it.

**Cost.** If they differ, the qualified name of the preserved side loses its modifier too, so that column accepts more values than in PostgreSQL.

**Test.** `SqlWriteTest.aFailedStatementChangesNothingAndLeavesNoFiles`, and `column-types.sql` in `WriteDifferentialTest`.
