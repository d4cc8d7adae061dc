# A running worker does not restore deleted metadata

**Found** by an independent test of disk faults.

**Symptom.** Workers whose `tables/` was emptied restored their data files, but no manifests. After the coordinator's disk was lost
too, queries failed with `DATA_CORRUPT`.

**Cause.** `CopyProbe` looks only for data files, and reports take the blob ids from memory.

**Fix.** The disk probe withdraws the manifests whose files are gone, so that they are copied again. It rewrites a missing catalog
file from memory, and a missing index from the cache; without a cached index it withdraws the copy. Coordinators had the same fault,
and now run the same probe.

**Result.** An emptied worker had all of its files again after 11 s, and an emptied coordinator after 2 s.

**Cost.** One `stat` for each manifest blob every 2.5 s.

**Tests.** `DiskFailureTest.deletedManifestsAreRestoredWithTheCopies` and `runningNodesRestoreTheirDeletedMetadata`.
