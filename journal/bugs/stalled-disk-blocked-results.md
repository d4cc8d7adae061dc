# A coordinator's stalled disk blocked results

**Found by** an independent test of disk faults.

**Symptom.** With the coordinator's file system frozen and `spool.memory_limit=32MB`, an export whose client had paused for 15 s stopped near
row 324,000 of 1,200,000. A page above the spool's memory never got `PAGE_TOO_LARGE`.

**Cause.** The spool and the spill files ignored the `DiskMonitor`. The root task waited for an optional spill of frames that were still in memory,
and the spool expected a pending write or deletion to free space. Blocked calls could also take every I/O thread, which the reads of other queries and
the spool's timer needed.

**Fix.** The spool treats a stalled disk like a full one, and its timer has its own thread. Writes and deletions of spill files run on threads that
can be abandoned. During a stall, no optional spill starts, and a running one fails, which leaves its frames in memory. A required write fails with
`DISK_FULL` only after 30 s, so a query still outlasts a short stall.

**Result.** On a frozen ext4 image, the export returns all rows, and the client of the large page continues with a smaller one.

**Cost.** One more thread handoff for each spill write; its time was not measured. A read from a stalled disk still waits, because the kernel
would write to its buffer after an abandonment.

**Tests.** `SpoolTest.aPageThatNeedsAStalledDiskIsRefusedAndSmallerOnesContinue` and
`FrameQueueTest.framesStayReadableIfTheDiskStallsDuringTheirWrite`.
