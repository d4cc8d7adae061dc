# An import that uses the last inodes disables changes

**Found** by an independent test of disk faults.

**Symptom.** After an import had used all inodes of two of three voters, every change failed for lack of a quorum, including `table drop`.

**Cause.** `DiskReserve` reserves only bytes. A catalog write needs a new file, so the abort that would free inodes cannot commit.

**Fix.** None; the bug is open. Java does not report free inodes, so a reserve needs placeholder files that concurrent copies cannot
take when they are released. That was not tried.

**Test.** `DiskReserveTest.copiesLeaveAnInodeForTheCatalog`, expected to fail. It is skipped where private mounts are not permitted.
