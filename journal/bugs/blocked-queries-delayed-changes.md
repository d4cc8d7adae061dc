# Blocked queries delayed table changes

**Found by** the [soak on four cores](../soak.md#on-four-cores): five changes took 15 to 22 s during outages of the lookup store.

**Reproduction.** Two workers with `worker.memory_limit=200MB` and `lookup.timeout=30s` got 20 lookup queries a second while the simulator was paused.
`table replace` of a dimension in use took 25.8 s, and ended when the first queries failed. With the default timeout and `node.memory=2GB`, it took 8.3 s.
The soak's history was not kept, so that its five changes had this cause is inferred.

**Cause.** A change waits for the images of its version. Their build was batch work, which a worker rejects from 75% of its memory on, and queries
that wait for the store hold that much. The build tried again for up to 5 minutes. The run permits were not the cause: the build is a user
of its own, and thread dumps never showed it waiting for one.

**Fix.** Within its fair share, such a build has the memory thresholds of interactive queries. If workers still reject it for 5 s, plus 1 s for each 100,000
rows, the version is published without its images. The same replacement takes 2.1 s, with its image.

**Cost.** A build may use memory that was reserved for interactive queries; they keep a tenth of the limit. After a timeout, the first queries wait for the build.

**Rejected.** One deadline for the whole preparation: a large dimension needs 40 s, during which queries do not wait.

**Test.** `BlockedQueriesTest`.
