# The repair of racks filled a disk again and again

**Found by** an independent test of the storage fixes.

**Symptom.** The only worker of a second rack had room for 44 of 60 files. It stored and discarded 264 copies in 50 s.

**Cause.** The repair was one placement of all files, which ignored the available space.

**Fix.** Each repair takes at most half of a worker's available space and commits it. Files that fit on no neighbor stay in one
rack.

**Cost.** A nearly full rack takes several intervals.

**Tests.** `CommitSafetyTest.aSecondRackIsSentOnlyTheFilesThatItHasSpaceFor`.
