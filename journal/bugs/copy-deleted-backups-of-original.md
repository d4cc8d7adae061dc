# A copy's `--keep` deleted the backups of its original

Independent testing of the operator's tools (model-run) copied a stopped state directory and started both. The copy's `--keep 1` deleted the
only backup of the original, because `--keep` compared only the cluster id, which a copy keeps.

From cluster version 11 on, a backup records its position in the catalog's history and its coordinator's directory, and `--keep` deletes only
those that its own cluster continues. [verified-backups.md](../verified-backups.md) has the cases that cannot be told apart.

**Cost.** The earlier backups of a directory that has moved to another path on another file system stay, with a warning.

**Test.** `BackupOriginTest.aCopyKeepsTheBackupsOfItsOriginalButAMovedClusterDeletesItsOwn`.
