# Changes did no work while a lost coordinator's lease expired

**Found by** the [fault audit with seed 71](worker-cut-off-from-peers.md#runs). The leader was cut off during the cold start, and two appends took 18.9 and 21.8 s.

**Cause.** On starved CPUs, the lease ended 13 to 15 s after the fault began. Three steps waited for that before their work:

- A conflicting commit waited for the confirmation of the version that it had lost to, and only then committed again. The log shows this for the first append.
- A change kept its table's lock until its confirmation. The second append waited for that lock.
- A change stored no file before its begin was confirmed, and cold copies took 1 to 4 s. That would explain the 15.4 s of an earlier run, whose logs were not examined.

**Fix.** The first two steps wait for the other coordinators for at most 1 s. The change awaits the confirmation of its last commit before any response, also a refusal.
Nothing changes while another coordinator has an unlimited lease.

**Undone.** `01f23e9f` also let a change store files before its begin was confirmed. A worker that was restarted during the lease, with a `--coordinators` that omits the change's
coordinator, could then have deleted them at the request of the outdated one. That follows from the code and was not reproduced. `7a17e8b7` restores the wait; no release lacked it.
A check of the files after the confirmation was considered, but not written: it would have to exclude deletions in progress, in every kind of change.

**Cost.** No format or message changed. Speed without faults was not measured. A change that begins just after a coordinator is lost waits for the lease and then copies.
In the audit's cold start, changes on the remaining coordinators took up to 11.0 s on twelve cores, and 17.2 and 18.1 s on six, which misses the limit of 15 s.
The run on six cores with `01f23e9f` had no violation there.

**Tests.** `LostCoordinatorTest.aChangeStoresNoFileWhileAnOutdatedCoordinatorHasALease` fails with `01f23e9f`. `aRefusalWaitsForTheLeaseOfALostCoordinator` and
`CommitSafetyTest.aCommitWaitsForTheLeaseOfALostCoordinator` guard the other waits. No test times the first two steps.
