# One damaged root disabled `restore --list` and `--keep`

Independent testing of the operator's tools (model-run) truncated one `backups/NAME`. No backup was listed, and none was ever deleted, because
the listing threw at the first unreadable root.

Both now name it and go on with the others. `--keep` still deletes no shared file until it is repaired or deleted: the error may be that of one
read, or the root may be of a later release.

**Cost.** None.

**Test.** `BackupTest.anUnreadableRootHidesNoOtherBackupAndKeepsTheFiles`.
