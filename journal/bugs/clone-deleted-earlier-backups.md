# A clone's `backup --keep` deleted the backups of its original

**Found by** a review of [the fix for copies](copy-deleted-earlier-backups.md) (model-run); reproduced on separate processes, with an overlay mount of a state directory and another host name.

**Symptom.** The clone's `--keep 1` deleted the only backup of its original.

**Cause.** A coordinator recognized a copy only by the inode number and the creation time of a file, which a clone preserves.

**Fix.** It also compares the host name, the path and the device, and leaves the backups that another history continues. [The design](../verified-backups.md#clones-of-whole-file-systems) shows why one case stays open.

**Cost.** After a disk has moved to a host of another name, and after an abandoned history, the backups that were kept then stay until an operator deletes them. A backup has up to 200 more positions.

**Tests.** `BackupOriginTest.aCloneOfWholeFileSystemsKeepsTheBackupsOfItsOriginal` and `aCloneAtTheSamePathKeepsTheBackupsThatALaterOneOfItsOriginalContinues`.
