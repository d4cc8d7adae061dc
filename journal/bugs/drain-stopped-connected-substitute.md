# A drain stopped a connected substitute with a file's last copy

**Found by** an independent test of the operator's tools.

**Symptom.** Both assigned workers of a table lost their disks in turn, and returned empty. While they copied from their substitute, its
drain succeeded at once. Without its directory, 13 to 19 of 30 files were lost.

**Cause.** A drain copied only the files whose assignment changed, and all assigned workers of these were connected.

**Fix.** A drain also has the assigned workers copy each file that the drained worker holds and they lack. One that cannot is replaced, or
the drain is refused.

**Cost.** Such a drain waits for those copies.

**Test.** `CommitSafetyTest.aSubstituteIsDrainedOnlyWhenTheAssignedWorkersHaveTheirCopies`.
