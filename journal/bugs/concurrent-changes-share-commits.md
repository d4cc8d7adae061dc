# Concurrent changes waited for each other's commits

**Found** [under overload](busy-coordinator-starved-commits.md): concurrent changes took more than 15 s, or failed with a `BUSY` that blamed the quorum.

**Cause.** Each change made two commits of its own, one at a time. The leader also wrote and replicated every conflicting proposal, although it could not take effect.

**Fix.** The updates that arrive during a coordinator's commit share its next one, in the order of their arrival (`CommitBatcher`). Changes that begin together have the same generation,
which is still the first that lists them, as garbage collection requires. The leader answers a proposal that conflicts with its last one by a linearizable read after that one's commit.

With 350 ms for each `fsync` and 12 clients that append on four coordinators, 17 of 27 appends failed before and 0 of 33 after, in one run each on separate processes.
The median fell from 28 s to 23 s, and the maximum from 56 s to 38 s. Continuous commits of four coordinators, in 12 simulations of two minutes:

| write | commits before | failed | after | failed |
| --- | --- | --- | --- | --- |
| 0.3 s | 1,296 | 2 | 2,514 | 0 |
| 0.7 s | 504 | 260 | 1,075 | 35 |
| 1 s | 293 | 302 | 724 | 189 |

**Cost.** The updates of one commit fail, or are in doubt, together.

**Still open.** Different coordinators share no commit, so on slow disks their changes still exceed 15 s
(`CatalogProtocolTest.concurrentCommitsOfFourCoordinatorsSucceedIfWritesTakeASecond`).

**Tests.** `ConcurrentChangeTest` and `CatalogProtocolTest.conflictingProposalsCostNoWrites`.
