# `table list` missed the undecided change of another coordinator

**Found by** the [earlier fix](table-list-before-a-change-was-decided.md), which named the case; reproduced with a proxy that held the writer's messages for 2 s.

**Symptom.** A coordinator died during its commit. `table list` on the other one lacked the new table, which appeared once the messages arrived.

**Cause.** A coordinator decided only its own changes before it listed the tables.

**Fix.** While another coordinator has an open change, the command first commits an empty command, which decides what the logs have, and waits for the lease holders.
It then aborts the changes of those that have lost their leases. A change whose owner still runs may of course commit later.

**Cost.** During the writes of other coordinators, `table list` needs a quorum and one round trip through the log.

**Test.** `CommitSafetyTest.anotherCoordinatorDoesNotListTheTablesWhileAChangeIsUndecided`.
