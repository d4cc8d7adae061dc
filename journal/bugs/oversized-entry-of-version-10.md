# An entry above 16 MB could not be moved, changed or restored

**Found by** independent testing of the catalog (model-run), as a lead that was then reproduced with a grant of 1,000 columns to 178 roles on release e4b84e15.

**Symptom.** After `cluster finalize` the entry stayed in the log. A backup exited with 0 and could not be restored, and `REVOKE` failed.

**Cause.** The new limit of an entry applied to every write of it.

**Fix.** Migrations and restores copy entries of any size, and a statement may write one that does not grow.

**Test.** `CatalogSizeTest.aVersion10EntryAboveTheLimitMovesToABlob`.
