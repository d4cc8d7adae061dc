# A coordinator with an empty disk adopted the group of an undone upgrade

**Found by** an independent test of [the fix for undone upgrades](undone-upgrade-on-separate-machines.md).

**Symptom.** At the second upgrade from format 3, a worker remained from the first one and the coordinator's disk was empty. With three original
workers, the cluster stayed `BUSY`. With one, it returned to the first upgrade's catalog, and lost two confirmed changes.

**Cause.** Only a node's own catalog of format 3 showed that a group was undone, so the coordinator adopted it. It then offered the group
as one of its voters, and two of three voters convinced the original worker.

**Fix.** A voter without a log of its own does not count towards that majority. Such a coordinator leaves a group that has shown no quorum and
has no responsive majority, if most workers of a later catalog of format 3 still have one. It then migrates as usual.

**Option that lost.** Not adopting such a group at first would also delay every migrated cluster whose coordinator has lost its disk.

**Cost.** One more field in the offer of a group. In a migrated cluster, a coordinator without a log queries its workers four times a second
while a majority of the voters is absent at the start.

**Test.** `UndoneUpgradeTest.anEmptyCoordinatorIgnoresAnUndoneUpgrade`. It now judges the history on which the coordinator and the restored worker
agree, instead of the coordinator's first one, and fails without the fix. Both cluster sizes were repeated on separate processes.
