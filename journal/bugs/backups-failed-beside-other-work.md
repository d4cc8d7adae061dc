# Backups failed beside writes and beside each other

In independent testing of the operator's tools (model-run), 7 of 9 backups of 1,500 tables failed beside two inserts a second, and 2 of 9 beside
other backups. The documents also allowed a backup to fail beside `--keep`, and `--keep` to delete a backup during its restore.

| cause | fix |
| --- | --- |
| A snapshot pinned data files, but not manifests, which were collected seconds after the next commit | `TablePins.pinWithBlobs` keeps them on the coordinator |
| A listing of a directory threw when another upload renamed its partial file | It skips a file that is gone |
| The partial file of another first backup made the location "not empty" | An upload counts after its commit |
| A reader refused an object that another backup had just written again | Objects are read in any version, and verified by their checksums |
| A backup that met a deletion's lock failed, and a restore took no lock | Both take it, and wait |

**Cost.** After a coordinator's crash during a deletion, a backup or a restore waits up to 10 minutes, and says so. A restore without write
access still has no lock.

**Tests.** `BackupTest.waitsForADeletionAndKeepsTheManifestsOfItsVersion` and `DirectoryStoreTest`.
