# A deleted `images/` failed joins until a restart

**Found** by an independent test of derived data.

**Symptom.** After `rm -r images` on running workers, each join that needed a new section failed with `DISK_FULL`.

**Cause.** Only a starting node created the directory. The same held for `spill/` and `spool/`.

**Fix.** Each of the three is created again, for its owner only, before a file is written to it.

**Cost.** One `stat` for each section, spool segment and check of spill space; not measured.

**Test.** `ImageDiskTest.deletedDirectoriesAreCreatedAgain` and `FrameQueueTest.deletedSpillDirectoryIsCreatedAgain`.
`SortOperatorTest` used a missing directory as its failing disk, and now uses one without a parent.
