# A fault that had ended made a later one fail an export

**Found by** an independent test of the core.

**Symptom.** An export met a full disk on one worker. 35 s after that disk was freed, another worker lost its link to the lookup store, and the
export failed with `LOOKUP_FAILED`. An export that had once met a damaged copy failed at once with `DATA_CORRUPT` when two workers restarted.

**Cause.** `RetryPolicy` kept each fault for the whole stage. The recovered and the faulty worker were avoided alike, so the files that both
hold still went to the faulty one. Any later file without a live holder was attributed to the old damage.

**Fix.** A failed lookup readmits the workers of all earlier faults. So does a second failure of an avoided worker, or the failure of an attempt that had
to use a worker with a broken link. Those two are limited to four times, within the first 10 s of a burst of failures, and to once if the
attempts take longer than that. Damage is forgotten after a worker's loss, or 10 s without a failure.

Progress does not renew the limit: `hasProgressed` is also true for rows that the next attempt replaces, so the retries would be unbounded.
A worker that is warming up still ranks with a faulty one, because a rank between them would change the protocol.

**Cost.** None with one fault. A stage that fills both replicas' disks takes up to 11 attempts instead of 3, or 5 if they are slow. With
full disks on all three workers, queries failed with `DISK_FULL` within 1 s.

**Tests.** The tests of `RetryPolicyTest` that end in `ReadmitsTheWorkersOfEarlierFaults`, `anEarlierDamagedCopyDoesNotFailAStageInALaterOutage`
and `fullDisksOnBothReplicasEndTheStage`.
