# Each view copied all columns of its tables

**Found by** independent testing of upgrades (model-run), before any release. With 6,000 one-column views of a table of 1,000 columns,
`cluster finalize` exceeded the catalog's limit although `--dry-run` passed, and a backup of version 10 could not be restored.

**Cause.** A view's binding had every column of each source, over 180 KB here. The dry run did not measure its update.

**Fix.** Plain views [share one entry for each distinct list](../view-binding.md#one-list-for-all-views-of-a-table). A materialized view keeps
only the columns that it needs. The dry run checks the limits. With 8,000 such views, `finalize` and the restore now succeed.

**Cost.** A new kind of entry in cluster version 11. A view goes to a blob from 128 characters instead of 256, because it would
count up to 4 KB in the log. A drop or a replacement of a view visits all views once more. The creation of a
materialized view binds its query twice as often.

**Test.** `ViewMigrationTest.theViewsOfAWideTableShareOneListOfItsColumns`, `ViewDefinitionTest.aBindingHasOnlyTheColumnsThatItsQueryNeeds`.
