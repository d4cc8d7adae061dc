# Voters stay fenced after an interrupted recovery

**Found** as a lead of an independent test of the catalog, and confirmed in the simulation.

**Symptom.** A coordinator died in the 2 s in which `cluster recover` collects the logs. The cluster stayed `BUSY` although a majority of
the voters returned, and the error did not name the recovery.

**Cause.** A fence has no timeout.

**Why it stays.** A fenced voter cannot tell a dead coordinator from a paused or partitioned one. That one may start its era from the logs
that it has read, with voters that the old group does not have. After a timeout, the old group would confirm changes that this era lacks,
which is [the loss that the fence prevents](recovery-lost-confirmed-changes.md). An automatic second recovery could likewise create two
working histories. Only the operator can know that the coordinator has stopped.

**Change.** `BUSY` names the unfinished recovery and the two commands that end it: a restart of its coordinator, or `cluster recover` on another.

**Tests.** `CatalogRecoveryTest.anInterruptedRecoveryIsNamedAndEndsWithARestartOrARepeat`. `anInterruptedRecoveryEndsWithoutAnOperator` is
expected to fail.
