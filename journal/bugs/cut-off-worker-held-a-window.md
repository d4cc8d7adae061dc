# A cut-off worker held the partition of a window

**Found** by an independent test of [the release after a silence](cut-off-worker-held-memory.md) (model-run). With a partly read window above the spool, a worker still held 96 MB long after it had lost its coordinator.

**Cause.** Such an attempt cannot be dropped, so it spills. A window's partition and a partitioned join's image cannot: they hold pointers, and later operators borrow their rows.

**Fix.** Once its operators have spilled what they can, the task stops, writes the large blocks of those two operators to a file, and returns their pages to the system (`SwappedMemory`). When the coordinator
answers again, it reads them back to the same addresses and verifies them. In one run with a paused coordinator, a worker held 1.1 MB after 5 s instead of 117 MB, and the query returned its 4.8M rows.

**Cost.** One write and one read of that memory for each silence of over 3 s. Without spare spill space, the memory stays.

**Tests.** `SilentCoordinatorTest` and `SwappedMemoryTest`.

**A lead that was no bug.** A sort whose joins follow its shuffle resumes by position, which would be wrong if a rebuilt image ordered the rows of one key differently. Such plans use only the images of tables, and
`StagedTable` orders those by split. An inner and a left join with three rows for each key matched DuckDB after each of three workers was killed and lost its images.
