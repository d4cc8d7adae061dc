# An append stored NULL for an earlier partition directory

**Found by** independent testing of everyday use (model-run). `day=2026-01-03/batch` got a NULL day in a table with
`partition_by = 'day'` and one inserted row. So did `sale_date=2026-01-03/batch` after `day` had been renamed to `sale_date`.

**Cause.** An earlier directory counted only if a loaded file had had one of that name, and a rename did not update those names.

**Fix.** The column of `partition_by` counts too, and a rename adds the new name. The old name stays, so a directory with it is refused
as a change of columns instead of being ignored. Counting every column was rejected: `version=2/exports/orders` would give a value to
an ordinary column that a file lacks.

**Cost.** None measured. A rename by an earlier release left no record, so its new name counts only after an append that ends in it.

**Tests.** `S3LoadTest.anEarlierDirectoryGivesTheValueOfADeclaredPartitionColumn` and `theLoadHistoryFollowsARenamedPartitionColumn`.
