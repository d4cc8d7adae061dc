# Lookup caches took minutes to fill

**Found by** the tests on 300 machines (model-run).

**How it showed.** After a start, analysts waited over 60 s and most D3 timed out. Dashboards reached their warm times after 15 minutes.

**Cause.** Copies re-encoded each row and stalled for their slowest reader, while batch queries paused for them. Every key had to be missed somewhere, and then read through an owner or a second time by the root.
Small requests and pings saturated the owners.

**Fix.** Workers exchange packed entries in both directions of the tree, nothing waits for a copy, and a restarted worker scans a peer before it takes work. [The design](../refilling-lookup-caches.md) has the figures.
On 80 machines, large joins still waited until second 114. The last two changes followed that run, and were not measured there.

**Cost.** A filling cache keeps up to 8 MB of keys for its parent. Between workers of cluster versions 10 and 11, rows travel only down the tree.

**Test.** `CacheCopyTest`: `theLocalKeysOfAllWorkersReachEachOneWithoutASecondRead`, `aNewWorkerCopiesTheCacheOfAPeerBeforeItsFirstQuery`, `aRestartedParentSendsNoKeysToAFollowerThatHasThem` and
`aCopyTranslatesTheCodesOfACacheWithOtherColumnsAndDictionaries`.
