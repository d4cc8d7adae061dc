# The files of an unmounted disk were never copied

**Found** by an independent test of the disk monitor.

**Symptom.** After `umount -l` of its failed disk a worker stayed healthy and reported all its files. A later disk loss lost rows.

**Cause.** The probe accepted a missing `tables/`, the worker created it again below the mount point, and only a query noticed a missing copy.

**Fix.** A probe fails while `tables/` is on another device than at the start. Restoring the files there would not do, because the next
mount hides them. On the same device, `CopyProbe` withdraws the copies that stay missing for `storage.disk_timeout`.

**Cost.** One listing of `tables/` every 2.5 s; not measured. A replacement disk with another device number needs a restart of its worker.

**Test.** `DiskFailureTest.filesOfAnUnmountedDiskAreCopiedToOtherWorkers` and `deletedCopiesAreRestoredWithoutAQuery`.
