# One diverged node rolled back a running cluster

Found by an independent test of the operator's tools. One node returned from an earlier recovery, from a backup that had been
started as a test, or from an upgrade that had been undone. Every node adopted its catalog, and confirmed changes and their files
were lost.

## Cause

Groups were ordered by era, a random history id and epoch. Every `cluster start` and recovery raises the era, and every restart of a
voter the epoch, so the copy that had been started most often won. Two copies could even have equal ids.

## Fix

A group has a fingerprint of its id and its voters' processes, and lists its last 200 ancestors, each with the version at which
the history left it. `Branch` compares two histories:

- A node follows a history that leads through its own group and has every commit that it knows of. While its group works, it
  does so only on the word of a process that has seen a quorum there, because a copy of a running cluster has successors too.
- Otherwise it yields only if it loses no commit, if a majority of its voters have left, or if a recovery gave it up and its
  group does not work. It first marks its files as retained, and takes no deletion from a coordinator of another group.
- Two working histories with commits both stay. A coordinator that the other side outnumbers answers `BUSY`.

`StoredBranches` applies the same rules to the disks at `cluster start`.

## What failed

The extended simulation found two mistakes in the first version.

- A working group answers a copy's claim to succeed it by choosing a successor of its own. A coordinator did that at first, so
  nobody did when the sole coordinator was the restored node (3 of 40 seeds). Now the Raft leader does.
- A cluster without new commits yielded to any history with commits and other voters, so that old disks of an earlier group would
  still yield to a later voter. That let a changed backup win (1 of 150 seeds). Now only a voter that the coordinator has never
  met had this effect, which was [still wrong](added-voter-of-a-copy-replaced-catalog.md).

## Limits

If the original is stopped and has no commit after the copy, a changed copy is indistinguishable from its future, and wins. Take a
backup B of all disks, start it and commit a change, which gives the disks C. Four disks of B beside one of C are what an operator has
after putting one tested disk into the stopped original. They are also, byte for byte, what remains if C was the real cluster and four nodes
return with old disks, and then the change is confirmed and must survive. Paths and inode numbers do not separate the cases, because
a real cluster may itself have been restored or moved. `aStoppedUnchangedClusterDoesNotContinueFromOneDiskOfAChangedCopy` is expected to fail.

With two nodes, neither outnumbers the other, so a changed copy makes the cluster `BUSY` until the operator chooses.

## Cost

The catalog file has a new field, so earlier releases refuse it; the format number stays 4, because manifests are unchanged.
The effect on commit latency was not measured.

## Tests

`CatalogRecoveryTest`, `CatalogSimulationTest.recoveriesOfflineStartsAndRestoredCopiesLoseNoCommit` (400 seeds passed once) and
`ReplicationTest.aDiskOfAStartedBackupDoesNotRollBackAStoppedCluster`.
