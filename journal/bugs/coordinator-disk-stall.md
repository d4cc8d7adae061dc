# A coordinator's stalled disk went unnoticed

**Found by** an independent test of disk faults.

**Symptom.** While a coordinator's file system was frozen, its table commands waited without a limit, and its `/health` was 200.

**Cause.** Only workers ran a `DiskMonitor`.

**Fix.** Coordinators run one too. During a stall, `/health` fails, new changes are `BUSY`, and `StallGuard` ends the running ones as in
doubt. It also fails the preparation and loading of other coordinators' changes, so that those do not wait. A disk that is full or
returns errors is no stall, because statements and `table drop` work without it.

**Result.** On a frozen ext4 image, a running `table add` failed after 12 s, and a later one at once. Both coordinators that were frozen in
turn accepted changes again after the thaw.

**Cost.** One sync every 2.5 s. Like a worker, a coordinator must be restarted after its `tables/` has moved to another device.

**Tests.** `DiskFailureTest.coordinatorWithAStalledDiskIsUnhealthy` and
`CommitSafetyTest.theChangesOfACoordinatorWithAStalledDiskFailUntilItRecovers`.
