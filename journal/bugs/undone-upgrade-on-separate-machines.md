# A worker of an undone upgrade replaced the catalog on separate machines

**Found by** an independent test of the operator's tools. It upgraded from `4a2007b`, added a worker, went back, confirmed two changes, and upgraded
again with all nodes. The added worker's catalog replaced the newer ones. Only a local cluster, which renames such a file, was safe.

**Cause.** A node with stored format 3 adopted any group of its cluster, and the first coordinator did not migrate if any node had a group.

**Fix.** A group records the generation of format 3 that it continues. A node with that format ignores a group of an earlier generation,
unless the group has a quorum, names this process, or comes from a majority of its voters. The coordinator
then migrates again. `cluster start` ignores a group of an earlier generation if most disks have format 3.

**Cost.** The group gains a field.

**Failed attempt.** The first fix also ignored any group from a worker that the catalog does not list. An independent test showed that old disks of two
original nodes then migrated again beside a current worker, and served old rows. Without a later generation, the two situations have the same disks,
so that rule was removed. An upgrade by an earlier release, which recorded no generation, is not recognized either. A coordinator with an empty disk
adopted the leftover group, which [was fixed later](empty-coordinator-adopted-undone-upgrade.md).

**Test.** `UndoneUpgradeTest`.
