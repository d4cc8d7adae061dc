# A copy's `backup --keep` deleted the backups from before the copy

**Found by** independent testing of the backups (model-run); reproduced with a copy of a state directory at its original's path.

**Symptom.** The copy deleted the only backup of its original.

**Cause.** A backup counted as another's only if the same coordinator had written it from another path and inode.

**Fix.** A coordinator knows when its directory was copied, and leaves all earlier backups; see [the design](../verified-backups.md#whose-backup-it-is).

**Cost.** After a move by copying, the backups that were kept then stay until an operator deletes them.

**Test.** `BackupOriginTest.aCopyAtThePathOfItsOriginalDeletesOnlyItsOwnBackups`.
