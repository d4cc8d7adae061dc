# A stalled worker with a last copy blocked joins of other tables

**Found** by an independent test of the disk monitor and the heap limits.

**Symptom.** A worker with a frozen file system stayed joined for a table with one replica. Joins of replicated tables had no result after 50 s.

**Cause.** Only changes and repairs avoided such a worker. Its tasks blocked when they created an image's file.

**Fix.** A worker that reports a failed disk is `SUSPECT`, so it gets only work that no other can do. While its syncs stall, it refuses
to create an image's file. A spill of a query that must run there can still block.

**Cost.** The refusal also applies if `images/` is on another disk than `tables/`.

**Test.** `WorkerSessionTest.aWorkerWithAFailedDiskIsAvoidedButNotLost` and `DiskProbeTest.imageWriteIsRefusedWhileASyncIsStalled`.
