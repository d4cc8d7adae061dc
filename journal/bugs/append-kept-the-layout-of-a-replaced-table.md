# An append kept the layout of a replaced table

**Found by** an independent test of the operator's tools. While an append converted its files, `table replace --replicas 2` with a partition column was confirmed. The append was then
confirmed with one copy and a NULL partition value. The loss of one disk in the next 15 s destroyed those rows.

**Cause.** The append imported for the version at its start, and committed to whichever table had the name. A delete had the same mistake: it kept its rewritten files
across a replacement with the same files.

**Fix.** Both compare the `TableLayout` before they commit. If it differs, the append starts again and the delete rewrites again. Compaction and file moves already compare whole entries.
The original case now passes, with and without the loss of a disk.

**Cost.** An append also converts its files again if a concurrent one adds a column, or gives an empty table its first rows. That was not timed.

**Test.** `ConcurrentReplacementTest`; both cases fail without the fix.
