# A leftover directory undid a restore

**Found by** an independent test of the operator's tools.

**Symptom.** A local cluster was restored from a backup with two workers, and started with three. The directory of the third had
remained, and a table that had been dropped after the backup was missing again.

**Cause.** `cluster start` also read the catalogs of reused directories that `cluster.json` does not list, and took the newest.

**Fix.** It renames them to `catalog.old`, as `cluster add-worker` does. If no listed node has a catalog, they are still read.

**Cost.** The renaming also precedes a start that then fails.

**Test.** `OfflineCatalogTest.aDirectoryThatThePreviousClusterLacksDoesNotUndoARestore`.
