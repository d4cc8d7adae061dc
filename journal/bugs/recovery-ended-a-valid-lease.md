# A recovery ended a valid lease

**Found by** a review of [lease renewal without a leader](slow-disks-expired-leases.md), and then reproduced on separate processes. Two voters were killed
and the other three could not reach each other, so two coordinators that did not vote kept their leases without a leader. One ran `cluster recover`.
The other was cut off 4.6 s into the command, and still listed a table after its drop had been confirmed.

**Cause.** The recovery removed the lease of every coordinator that did not respond. While only a leader renewed leases, its 5 s without a quorum and its
2 s of collection lasted about as long as a lease. Now the voters extend leases until they are fenced.

**Fix.** The new group keeps the timed leases, which then end like those of any lost coordinator. Only the unlimited lease of an absent sole coordinator is removed.

**Cost.** If a coordinator is absent, the first change after a recovery waits for its lease: 7.6 s instead of 0.2 s. The cut-off coordinator then answered `BUSY`.

**Test.** `CatalogRecoveryTest.aRecoveryHonorsALeaseThatTheVotersExtendedWithoutALeader`.
