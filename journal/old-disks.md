# Old disks on most voters

## Problem

Two of three voters return with old disks, and all voters have restarted since those were saved. The third has the current catalog. The
catalog blocked for good, and the message named the third as diverged. With old disks on all voters of an earlier group, and no later node
running, the cluster serves old rows.

## Why the catalog's content cannot decide

Let D be the disks of voters A, B and C at some time. Start D, commit, and stop; call C's disk C'. Now start A and B with D, and C with C'.

1. If the run was the real cluster, A and B have old disks, and must adopt C'.
2. If the run was a test on a copy of D, C has a stray disk, and the test's changes, such as a `DROP TABLE`, must not replace the catalog.

Every byte that the nodes wrote is the same in both, since the two runs are the same run. No rule over those bytes does both.

## Options

| option | result |
| --- | --- |
| Always adopt a history that has all own commits | Right in 1, and lets one disk of a test replace the catalog in 2 |
| Always block | The previous behavior. Right in 2 |
| Compare only host names or addresses | They change when a container restarts, and a test may run on the same machines |
| Ask the file system which files are copies | Chosen |

The cases differ outside the files' content: in 1, C has run on the same files since before D; in 2, on files that were copied from D.
`catalog.origin` holds its own inode number and creation time, which a copy does not keep, and the first group that named a process on
these files. A node with copied files, whose group has had no quorum since its start, adopts the history of a voter of that group that has
all of the node's commits, and has had its files since that group or an earlier one. Every other combination behaves as before.

The first version stored no group, and assumed that A and B have original files in 2. But a started copy becomes an original, and the real
cluster may have been moved by copying, so [a test's disk replaced its catalog](bugs/test-copy-replaced-moved-cluster.md). Keeping all
commits is not enough for safety, since a later one can drop a table.

## What remains

- **Snapshots of whole file systems** keep inode numbers and creation times, so 1 and 2 are again identical. The catalog blocks, and the
  message now says which history is newer, and how to continue with it.
- **A test on the original disks,** after the cluster has moved to copies, left the files of 1. The marker now also has the host name
  and the path, and counts only there, so a change of either blocks the catalog. If the cluster, its copies and the test all run at the same
  paths and host names, nothing differs from 1, and the test's history continues. Always blocking would prevent that, and would also block 1.
- **All voters of an earlier group have old disks, and no later node runs.** The disks and the running processes are those of a restored
  backup of the whole cluster: the earlier catalog has no trace of a node that joined later. One must serve, and the other must not. The
  marker shows that the files are copies in both. Requiring `cluster recover` whenever all voters have copied files would turn the old
  rows into `BUSY`, but would stop every documented restoration, copy or move of a cluster until an operator acts, and would still miss
  snapshots. It was not built.
- **Half of the voters have the disks of a changed copy, and the others no later change.** These are also the disks of a cluster in which
  half of the nodes were moved to new disks by copying, and committed while the others were stopped.
- **A recovery whose coordinator stops** leaves the voters fenced. They cannot tell it from one that has announced the next epoch in a
  delayed message. If they resumed after a timeout, that epoch would lack their new commits, and would count as having abandoned them.

`CatalogRecoveryTest` has the snapshots and the earlier group as tests that are expected to fail.
