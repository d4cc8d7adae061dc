# Two old disks of three blocked the catalog

**Found by** independent testing of durability (model-run).

**Symptom.** After a restart of all nodes and a write, two voters returned with earlier copies of their directories. Statements were `BUSY` for
good. The message named the only current node as diverged, and advised deleting a catalog.

**Cause.** The files have the same content as those of a cluster that meets one node of a changed copy.

**Fix.** A node now knows whether its files are copies, and then follows a voter that has kept its own; see [the design](../old-disks.md).
Where that cannot decide, the message says which catalog is newer, and names the older ones for deletion. The reproduction passes.

**Cost.** One more file, `tables/catalog.origin`, which is written when the voters change.

**Tests.** `CatalogRecoveryTest.aMajorityOfCopiedOldDisksCatchesUpWithAnOriginalOne` and `theAdviceForOldDisksKeepsTheNewerCatalog`.
`aMajorityOfRestoredFileSystemsCatchesUp` is expected to fail.
