# One lost manifest prevented `cluster start`

**Found by** an independent test of the catalog fixes.

**Symptom.** The start failed for all tables, so `table drop` could not remove the damaged one.

**Cause.** The import required every manifest blob in order to copy it to the voters.

**Fix.** It logs the table, and skips the blob.

**Cost.** None known.

**Tests.** `LocalImportTest.aMissingManifestDoesNotPreventTheImportOfOtherTables`.
