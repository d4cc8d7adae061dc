# A coordinator with an older backup stalled a second upgrade

**Found by** an independent test of undone upgrades.

**Symptom.** A worker remained from an undone upgrade of format 3, and the coordinator had its backup from before that upgrade. The second upgrade
stayed `BUSY` until the coordinator restarted. No row was lost.

**Cause**, from the code. Adopting the worker's group overwrites the coordinator's format 3 catalog. After it leaves that group, it has a cluster id
without such a catalog, for which `ClusterFounder.tryFoundCluster` founds no group.

**Not changed; this is an analysis, not an attempt.** The condition could exclude coordinators without a group, but it also guards against a second catalog.

**Test.** `UndoneUpgradeTest.aCoordinatorWithAnOlderBackupMigratesAfterLeavingAnUndoneUpgrade`, which is expected to fail. It emulates the
older backup by removing the catalog of the started coordinator.
