# A storage_limit starved its user's concurrent commits

**Found by** independent testing of backups and racks (model-run).

**Symptom.** 64 sessions of one user inserted into a table each for 25 s. With a limit far above their size, the slowest commit took 25.8 s,
and without one 4.4 s.

**Cause.** Such commits [share a fence](concurrent-commits-exceeded-storage-limit.md), so the log accepts one in each round. All others were repeated at once, in no order.

**Fix.** On each coordinator, the attempts that share a limit wait in a fair queue, after their manifests are stored.

**Cost.** They still enter the log one after another. On a shared machine, the same run then had 578 commits with the limit and 1,539 without, of which the
slowest took 4.6 s and 2.2 s. The queues of different coordinators still compete.

**Test.** `SharedLimitTest`.
