# A restore broke a lookup table that hid an import

In independent testing of the operator's tools (model-run), every query of such a lookup table was ambiguous after a restore, and the next
`cluster start` was refused. A backup omitted the records of imports, so the hidden table counted as added by a command.

From cluster version 11 on, a backup marks its unchanged imports with `ImportEntry.RESTORED`. A lookup table hides such a table, but the new
cluster's data directory never replaces it. With an older backup, `table drop` removes the hidden table.

**Cost.** One more catalog entry for each imported table.

**Test.** `BackupOriginTest.aRestoredImportStaysHiddenByALookupTableAndNoSourceReplacesIt`.
