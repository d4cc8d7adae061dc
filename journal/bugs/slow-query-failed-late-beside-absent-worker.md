# A slow query failed late beside an absent worker

**Found by** an independent test of [the wait for a replica](absent-replica-made-fault-final.md). A sort with a slow subquery got `DISK_FULL` after 40 s while a link
between two workers was down. With the store down and a worker killed, `LOOKUP_FAILED` took 35.5 s.

**Cause.** The wait began only at an avoided worker's second failure, and granted a retry however long it would take, even with a negative timeout.

**Fix.** `Membership` records when a worker last left or returned. A retry on the same workers must be expected to end within the wait's timeout after the stage's
first fault, or within 16 s of the start of the absence. The estimate is the time of the previous retry, with its subqueries. A slower stage waits
until then without attempts, and retries only if a worker returns. A running attempt is never aborted, because its worker's fault may have ended.

**Two further bugs.** A review found that `separateAbsencesHaveSeparateTimeoutsUpToALimit` had been given progress to keep it passing. Without progress, as in a
long aggregation, a second pause got no wait. So did an attempt that outlasted the wait although its replica had returned. Both now start a new wait.

| time from submission, on three shared cores | before | after |
| --- | --- | --- |
| Full disks, no absence | 23 s | 24 s; 28 s beside a build |
| Full disks, a link down | 40 s | 25 and 27 s, or 14 and 19 s after the first failure; 33 and 36 s beside a build |
| Store down, a worker killed | 35.5 s | 18.5 s |
| Store down, a worker paused for 3 s | 32 s | 32 s |

**What remains.** A worker that returns gets one attempt, because nothing else shows whether it has disk space or reaches the store. That is the last row, whose first failure
needs the 11 s of `lookup.timeout`. The attempts that first try each other worker are not limited in time either, nor does a fallback plan share the timeout.
`aSlowStageFailsWithinThirtySecondsIfItsReturnedReplicaIsFaultyToo` is expected to fail: a query that can run has the same history until that attempt ends.

**Cost.** If the replica stays absent, a slow stage no longer notices that the fault of the other worker has ended during the wait.

**Tests.** Those of `RetryPolicyTest` that begin with `aSlowStage`, `anAttemptThatOutlasts` and `separateAbsences`, and
`MembershipTest.anAbsenceLastsFromTheLossOfAWorkerUntilItJoinsAgain`.
