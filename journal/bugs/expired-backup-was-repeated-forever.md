# With one full disk, a long interactive query was retried forever

**Found by** a check of [another fix](slow-query-failed-late-beside-absent-worker.md) with a join that takes about 40 s. While one worker's disk was full, it restarted every 17 s.

**Cause.** A backup replaced the faulty worker, and failed with `WORKER_LOST` when the other workers discarded their retained outputs after 15 s. The stage saw only
that failure, so its next attempt used the faulty worker again. An attempt of over 15 s starts a new outage, so no limit applied.

**Fix.** After a failed or rescheduled attempt, the stage avoids the workers that its backups replaced for a full disk, failed lookups or a lost copy.
On real processes, the join had no result after 100 s and six retries, and now completes after 41 s and one. With a lost store link instead, it failed
with `LOOKUP_FAILED` after 27 s, because the backup had used its only retry, and now completes after 39 s.

**Cost.** None was measured. The work of the first 17 s is still lost.

**Test.** `AttemptRaceTest.theAttemptAfterAnExpiredBackupAvoidsTheFaultyWorker`.
