# A reclaimed image page gave a wrong answer

**Found** by reading the design: [Broadcast](../broadcast.md#mapped-files-or-anonymous-memory) had recorded the gap.

**Symptom.** With a worker's `images/` on a loop device, one 4 KB block of each section was zeroed on the device, and the sections' pages
were evicted. The same join of 1.2M rows with 300,000 then gave a sum of 89,899,563,184 instead of 90,009,973,336, without an error. A
first attempt, which damaged one section and used only `MADV_PAGEOUT`, showed nothing.

**Cause.** A section was verified when it was loaded, and joins then read its file mapping. The kernel reads a reclaimed page back
without the process knowing.

**Fix.** A load copies the section into anonymous memory and verifies the copy. That covers query-scoped sections, which were already
charged as query memory, and shared ones up to the images' share of `worker.cache_limit`.

**Cost.** One copy and one more checksum pass for each load; not measured.

## Files that stay mapped

Sections beyond that share stay mapped, as do the files of large windows, partitioned joins and image builds. With two pages of each
mapped file zeroed under a running worker, a join lost 1,372 of 4M rows and a window gave wrong ranks. Both queries are now retried, and right.

| file | verification |
| --- | --- |
| A mapped section | Each reader loads its words or copies its strings, and then verifies their 256-byte blocks (`BlockChecksums`) |
| A section that is being written | Up to 16 MB, it is written in anonymous memory. A larger one is written twice, at different offsets, and the hashes must agree |
| The staged rows of a build or a partitioned join | A frame is copied before it is verified. Symbol tables had no checksum, and now stay in memory |
| A window's rows and states | Each 4 KB block is verified before and after its reads (`MappedBuffer`), and the output is a copy |
| A spill file | A frame must have the checksum that was written at its position. Any intact frame was accepted |
| A new segment | Its block checksums are computed from the file, so a wrong page could pass to every replica. They must now equal those of the written bytes |

Segments, derived chunks, metadata, saved images and the spool were already read into memory and verified there.

**Options that lost.** `mlock` and copies need the memory that is missing. The count of major faults names no page, and misses a page that
another thread has faulted in. A `userfaultfd` handler in Java would deadlock with a safepoint, which the faulting thread cannot reach.

**Limit.** A read and its verification are separate accesses within one batch. A fault is missed only if the kernel reclaims the page
between them, just after its use, and the disk returns the wrong bytes once and the right ones next.
[Verified copies of the blocks](misread-page-before-verification.md) have since closed this gap.

**Cost.** On three shared cores, a join of 4M rows with a mapped image of 2M took 1.8 s instead of 0.18 s, and a window over 4M rows
in files 2.2 to 3.8 s instead of 1.6 to 3.2 s. Sections above 16 MB are encoded twice. The checksums take 1.6% of a mapped section and
0.1% of a window's files, outside the memory limits.

**Tests.** `LoadedSectionTest`, `MappedSectionTest`, `MappedWindowTest`, `SpillFileTest.intactFrameAtAnotherPositionIsDataCorrupt` and
`SegmentWriterTest.fileThatIsReadBackWrongGetsNoChecksums`.
