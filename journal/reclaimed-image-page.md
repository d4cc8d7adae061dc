# A reclaimed image page gave a wrong answer

**Found** by reading the design: [Broadcast](broadcast.md#mapped-files-or-anonymous-memory) had recorded the gap.

**Symptom.** With a worker's `images/` on a loop device, one 4 KB block of each section was zeroed on the device, and the sections' pages
were evicted. The same join of 1.2M rows with 300,000 then gave a sum of 89,899,563,184 instead of 90,009,973,336, without an error. A
first attempt, which damaged one section and used only `MADV_PAGEOUT`, showed nothing.

**Cause.** A section was verified when it was loaded, and joins then read its file mapping. The kernel reads a reclaimed page back
without the process knowing.

**Fix.** A load copies the section into anonymous memory and verifies the copy. That covers query-scoped sections, which were already
charged as query memory, and shared ones up to the images' share of `worker.cache_limit`.

**Still open.** Sections beyond that share stay mapped, because copying them would end the worker for lack of memory. So do the files of
large window partitions and of image builds. `mlock` has the same problem, and a default limit of 8 MB. Verifying a section after each major
fault would read all of it for every batch under memory pressure. These alternatives were not implemented.

**Cost.** One copy and one more checksum pass for each load; not measured.

**Test.** `LoadedSectionTest`, in which the open case is expected to fail.
