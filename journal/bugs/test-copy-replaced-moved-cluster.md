# One disk of a test replaced the catalog of a moved cluster

**Found by** independent testing of the change (model-run).

**Symptom.** A rehearsal on a copy of a stopped cluster dropped a table. The real directories were then moved by copying, and one worker was
started with the rehearsal's directory. The cluster adopted that catalog and deleted the table's files. Release e4b84e15 answers `BUSY`.

**Cause.** Nodes with copied files followed a voter with original files, and a copy marks its files as original once it has started.

**Fix.** The marker also has the first group that named a process on the files. A node follows only a voter whose files are at least as old as
the node's own group; see [the design](../old-disks.md).

**Cost.** Old disks block the catalog, with advice, if the current voter was moved or first upgraded after they were saved.

**Tests.** `CatalogRecoveryTest.aClusterThatWasMovedByCopyingRefusesOneDiskOfAChangedCopy` and
`CatalogFileTest.originalFilesKeepTheirFirstGroupAfterARestart`.
