# A column could have the name of a row id

Independent testing of the change (model-run) added a column named U+001F `row_index`. It returned row numbers instead of NULL, and joined writes
failed with `INTERNAL_ERROR`.

**Cause.** A scan recognizes the [row ids](../row-ids.md) by their names, which nothing reserved.

**Fix.** A commit that creates a table or changes its rows or columns refuses both names.

**Cost.** A table that already has such a column takes no write until the column is renamed.

**Test.** `SqlWriteTest.aFailedStatementChangesNothingAndLeavesNoFiles`.
