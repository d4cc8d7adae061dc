# Changes did no work while a lost coordinator's lease expired

**Found by** the [fault audit with seed 71](worker-cut-off-from-peers.md#runs). The leader was cut off during the cold start, and two appends took 18.9 and 21.8 s.

**Cause.** On starved CPUs, the lease ended 13 to 15 s after the fault began. Three steps waited for that before their work:

- A conflicting commit waited for the confirmation of the version that it had lost to, and only then committed again. The log shows this for the first append.
- A change kept its table's lock until its confirmation. The second append waited for that lock.
- A change stored no file before its begin was confirmed, and cold copies took 1 to 4 s. That would explain the 15.4 s of an earlier run, whose logs were not examined.

**Fix.** Those steps wait for the other coordinators for at most 1 s. The change awaits the confirmation of its begin before it stores a manifest, and that
of its last commit before any response, also a refusal. Nothing changes while another coordinator has an unlimited lease.

**Why it is safe.** A worker deletes a file only if all of its coordinators agree, including those that were connected in the last minute. The change's own
coordinator is one of them and knows of the change. A coordinator that does not know of it has a lease for at most 7 s more. The argument fails only for a worker
that is restarted within those 7 s with a `--coordinators` that omits the change's coordinator, while the outdated one reaches it.

**Cost.** No format or message changed. Speed without faults was not measured.

**Tests.** `LostCoordinatorTest.aChangeStoresItsFilesWhileTheLeaseOfALostCoordinatorExpires` fails without the fix. `aRefusalWaitsForTheLeaseOfALostCoordinator` and
`CommitSafetyTest.aCommitWaitsForTheLeaseOfALostCoordinator` guard the remaining waits. No test times the first two steps.
