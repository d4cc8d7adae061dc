# A table of stored format 3 or 4 skipped or repeated a file

**Found by** a model-run review of the documented exceptions.

**Symptom.** `--new-files-only` skipped a file that had arrived before the upgrade and was never appended. A touched file was loaded
again if its 64 sampled rows had been deleted.

**Cause.** Overlapping bounds made an old file ambiguous without any search for its rows, and its age was its modification time.

**Fix.** A file is skipped only if the table has one of its sampled rows. If it only resembles the table, every append refuses it.
Its age is also that of its inode, which `touch` does not change.

**Cost.** Each append searches the overlapping data files once for each old file of its source; not measured.

**What remains.** A copy that is made after the upgrade counts as new if all its sampled rows were deleted. Those formats recorded
neither files nor deletes, so only a join of all its rows with the table would tell, in every later append to a table without a time
column. That [was built later](copy-of-mostly-deleted-file-loaded-again.md). A file that was never appended, but shares a sampled row with the table, is still skipped.

**Tests.** `EarlierLoadsTest`.
