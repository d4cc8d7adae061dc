# A substitute with the last copy was drained

**Found by** an independent test of the storage fixes.

**Symptom.** The drain succeeded if the substitute disconnected during it, or if the assigned workers had returned with empty
disks.

**Cause.** The worker's absence was evaluated once, and it counted as a possible substitute only while an assigned worker was
absent.

**Fix.** The absence is evaluated for each file in each attempt, and any file without a live copy may be on the absent worker.

**Cost.** No absent worker can be drained while a file has no live copy, until its table is replaced or dropped.

**Tests.** `CommitSafetyTest.aStoppedWorkerIsNotDrainedWhileAnAssignedWorkerHasLostTheOnlyCopy`. The disconnection during a drain
was checked only with separate processes.
