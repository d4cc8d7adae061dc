# One stalled disk blocked queries and changes

**Found** by independent tests of clients' histories and of table changes.

**Symptom.** While one worker's reads were delayed, exports and image builds still ran after 70 s. While its file system was frozen,
appends, deletes and imports still waited after 90 s. Its `/health` was 200.

**Cause.** The worker kept sending heartbeats, and file operations have no timeout.

**Fix.** Reads of table files register with `DiskOperations`, as does the probe of [the disk monitor](failed-disk-stays-healthy.md). A
worker with a stalled read or sync leaves its coordinators, which ends whatever waits for it. A deadline on the coordinator's calls would
instead have failed large imports.

Against false alarms, time is counted in the monitor's ticks, which a pause or a lack of CPU delays too. While other calls complete, one
may take three times as long.

At first every sync got twice the time of a read, which delayed changes for 22 s. Now it gets that only after slow syncs that completed.
So that a large import shows progress, copies are synced every 16 MB, and each sync of a file counts. The probe's own syncs do not.

**Cost.** Each blocking read and each open updates a concurrent set; not measured. Nor were the added syncs.
Queries and changes wait 10 to 13 s for a stalled disk. A disk that suddenly completes no sync for over 10 s counts as failed until it does.

**Test.** `DiskFailureTest.replicasTakeTheWorkOfAStalledDiskAndItsWorkerReturns`, `DiskMonitorTest` and `StallDetectorTest`.
