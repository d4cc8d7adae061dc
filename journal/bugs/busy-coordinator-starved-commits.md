# A busy coordinator starved the commits of others

**Found by** a developer, in the catalog's simulation, while looking for the reason that concurrent changes take over 15 s [under overload](../soak.md#on-four-cores).
It was not reproduced on separate processes.

**Cause.** A commit is a compare-and-set. The writer of a state learns of it first, so with a queue of changes its next proposal precedes the others each time. They
failed after 12 s, with a `BUSY` that blamed the quorum.

**Fix.** After two consecutive conflicts, a coordinator has priority: the leader ignores other proposals, which their clients repeat (`ProposalArbiter`). No message changed.

Commits of each coordinator in a simulated minute of continuous commits:

| coordinators, time of a write | before | failed | after | failed | longest commit after |
| --- | --- | --- | --- | --- | --- |
| 2, 5 ms | 3,582 and 57 | 0 | 1,750 and 1,662 | 0 | 0.2 s |
| 2, 50 ms | 428 and 5 | 4 | 219 and 210 | 0 | 1.0 s |
| 3, 200 ms | 37, 49 and 0 | 5 | 30, 29 and 28 | 0 | 5.5 s |

**Cost.** Up to 8% fewer commits in these runs. A coordinator that dies with priority delays the others by 1 s, or by four writes if that is longer.

**Left open**, and [addressed later](concurrent-changes-share-commits.md). A change makes two commits, and the cluster makes one at a time: 16 concurrent changes make 32. With writes of 0.2 s, that is 14 s. Changes could share
a commit, but each update is written for a generation of its own, and that was not tried.

**Tests.** `CatalogProtocolTest.coordinatorsThatCommitContinuouslyDoNotStarveEachOther`.
