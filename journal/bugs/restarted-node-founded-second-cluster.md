# `cluster restart-node` founded a second cluster

**Found by** an independent test of the catalog fixes.

**Symptom.** A coordinator and a worker of a stopped local cluster lost their directories. Once restarted, they answered that the
table did not exist.

**Cause.** The launcher sets `coordinator.minimum_workers` to the number of running workers, which disabled the wait before a
founding.

**Fix.** The launcher sets the new `storage.founding` to off, because `cluster start` always writes the catalog. Raising the
minimum instead would have delayed the health of a restarted coordinator by 15 s.

**Cost.** A local cluster that has lost every directory needs `cluster start`.

**Tests.** `NodeIdentityTest.noClusterIsFoundedIfFoundingIsOff`; `ClusterRefusalIT`.
