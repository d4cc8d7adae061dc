# A restarted worker did not wait for a disconnected coordinator

**Found by** a reading of the code, and then reproduced with separate processes.

**Symptom.** A coordinator was paused and a table replaced. A worker kept the old files, but deleted them directly after its
restart.

**Cause.** Only the worker's memory recorded the coordinators that had recently disconnected.

**Fix.** In its first minute, a worker deletes files only if as many coordinators respond as `--coordinators` names.

**Cost.** While a coordinator is absent, a restart delays deletions by a minute.

**Tests.** `ReplicationTest.aRestartedWorkerKeepsReplacedFilesForADisconnectedCoordinator`.
