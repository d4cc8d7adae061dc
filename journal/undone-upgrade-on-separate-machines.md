# A worker of an undone upgrade replaced the catalog on separate machines

**Found by** an independent test of the operator's tools. It upgraded from `4a2007b`, added a worker, went back, confirmed two changes, and upgraded
again with all nodes. The added worker's catalog replaced the newer ones. Only a local cluster, which renames such a file, was safe.

**Cause.** A node with stored format 3 adopted any group of its cluster, and the first coordinator did not migrate if any node had a group.

**Fix.** A group records the generation of format 3 that it continues. A node with that format ignores a group of an earlier generation, or one from
a worker that its catalog does not list, unless the group has a quorum, names this process, or comes from a majority of its voters. The coordinator
then migrates again. `cluster start` ignores a group of an earlier generation if most disks have format 3.

**Cost.** The group gains a field. An upgrade that an earlier release made has no generation, so only its added workers are recognized.

**Test.** `UndoneUpgradeTest`.
