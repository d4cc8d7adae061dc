# One file that could not be opened removed its worker

**Found** by an independent test of the disk monitor.

**Symptom.** With one copy at mode 000, its worker counted as lost indefinitely, and changes of other tables lacked a worker.

**Cause.** The new disk monitor took any read that kept failing for a failure of the disk, and nothing replaced such a copy.

**Fix.** While the sync and a read of another file succeed, the disk works. `CopyProbe` withdraws the copy after `storage.disk_timeout`,
and a replica replaces it.

**Cost.** One more read in such a probe; not measured.

**Test.** `DiskFailureTest.copyThatCannotBeOpenedIsReplacedAndItsWorkerIsHealthy`.
