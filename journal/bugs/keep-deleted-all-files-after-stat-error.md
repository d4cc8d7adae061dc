# One failed `stat` made `--keep` delete the files of every backup

Independent testing of the operator's tools (model-run) injected one `EIO`. `backup --keep 7` exited with 0 and left `blobs/` and `files/` empty.

`DirectoryStore` used `Files.isDirectory` and `Files.isRegularFile`, which return false after any error. So `backups/` looked empty, and no
object looked referenced.

Only a missing file is absent now; any other error fails the request. The deletion also stops unless its listing has the backup that it
follows, which covers every store.

**Cost.** None measured. A directory that cannot be examined is now an error in loads and exports too.

**Test.** `DirectoryStoreTest.aFailedStatIsNotAnAbsence`.
