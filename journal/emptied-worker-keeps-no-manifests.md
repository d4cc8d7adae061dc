# A running worker does not restore deleted metadata

**Found** by an independent test of disk faults.

**Symptom.** Workers whose `tables/` was emptied restored their data files, but no manifests. After the coordinator's disk was lost
too, queries failed with `DATA_CORRUPT`.

**Cause.** `CopyProbe` looks only for data files, and reports take the blob ids from memory.

**Fix.** None was tried; the bug is open. Restarting the emptied worker restores its manifests.

**Test.** `DiskFailureTest.deletedManifestsAreRestoredWithTheCopies`, expected to fail.
