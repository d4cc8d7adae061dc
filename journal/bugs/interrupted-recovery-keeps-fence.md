# Voters stay fenced after an interrupted recovery

**Found** as a lead of an independent test of the catalog, and confirmed in the simulation.

**Symptom.** A coordinator died in the 2 s in which `cluster recover` collects the logs. The cluster stayed `BUSY` although a majority of
the voters returned, and the error did not name the recovery.

**Cause.** A fence has no timeout.

**Why a timeout alone is wrong.** A fenced voter cannot tell a dead coordinator from a paused or partitioned one. That one may start its era from the logs
that it has read, with voters that the old group does not have. After a timeout, the old group would confirm changes that this era lacks,
which is [the loss that the fence prevents](recovery-lost-confirmed-changes.md). An automatic second recovery could likewise create two
working histories.

**Wrong guess.** This entry once concluded that only the operator can know that the coordinator has stopped. That is true, but the voters
need not know it. They only need to agree on whether the recovery happens.

**Fix.** A recovery is a two-phase commit with cooperative termination (`RecoveryFence`). The coordinator no longer starts the new era by
itself: it proposes it to the voters whose logs it has read. A voter that has not accepted revokes its fence after 3 s of silence, and then
refuses. A voter that has accepted asks the others, and starts the era once all have accepted. The coordinator's own acceptance is implied
by its proposal, so its loss never blocks.

| other option | why not |
| --- | --- |
| Decide as soon as all have answered, instead of after 2 s | Shortens the window to a round trip, and leaves the fault |
| Revoke once half of the planned voters have promised not to join | A restart forgets that promise, and the paused coordinator is left in an era that no one joins |

A participant that restarts after it has accepted gives no answer, so that second fault still needs a repeat of the command. `BUSY` names it.
Beside a node of cluster version 11, the fences have no timeout.

**Tests.** `InterruptedRecoveryTest` kills and pauses the coordinator at ten moments around its decision.
`CatalogRecoveryTest.anInterruptedRecoveryEndsWithoutAnOperator` was the expected failure.
