# A short absence of a replica made another worker's fault final

**Found by** an independent test of the core; the other cases by reading `RetryPolicy`.

**Symptom.** With one worker's disk full, a pause of 3 s of another failed 4 of 4 joins at once with `DISK_FULL`. So did its restart, and its warm-up.
A damaged copy that was found while the other holder restarted gave `DATA_CORRUPT` after 1.3 s.

**Cause.** A faulty worker ranked above a silent one, and equal to one that is warming up or drained, so it got their common files again. Its second failure
was final. So was a damaged file without a live holder.

**Fix.**
- `Membership` records until when a worker is absent: while it is suspected or cut off, and for 16 s after it is dropped.
- If a worker was absent during the attempt, the result's stage retries `DISK_FULL` for 13 s, and a faulty worker's failed lookups for 7 s. It does so for at most
  eight absences. The faulty worker still gets those attempts, because its fault may have ended.
- Within 45 s of an absence, a damaged file without a holder is an ordinary outage.
- While all connected workers are responsive, a faulty one gets the share `UNRESPONSIVE`, which is then unused. So the protocol is unchanged.

On real processes, joins now pass a pause of 8 s, a restart and a warm-up, and the damaged table is read after 6 s.
An export that failed with `LOOKUP_FAILED`, with one worker cut off from the store and another paused for 8.5 s, now completes.

**Cost.** None without a fault. If the replica does not return, `DISK_FULL` took 14.5 s instead of 0.1 s, with two attempts a second; a plan without added sorts starts that much later.
Any worker's absence counts, whatever files it holds. With all disks full and no absence, queries still failed after 2 to 2.5 s, and with the store
down and a worker paused, after 17 s.

**Tests.** `ClusterViewTest`, `MembershipTest.aDroppedWorkerCountsAsAbsent`, and the tests of `RetryPolicyTest` with `Absen` in their names.

## A slow subquery restarted the wait

An independent test of this fix got `DISK_FULL` after 53 to 81 s, because any gap of 2 s between attempts started a new wait. A new wait now needs progress too;
`RetryPolicyTest.aSlowSubqueryDoesNotRestartTheWaitForAReplica` shows it. The script still took 43 s on loaded cores, with 5 retries instead of
12 to 16. The wait stays, because without it a short pause fails queries that can run.

That test also saw `LOOKUP_FAILED` after up to 36 s on loaded cores, with the store down and a
worker killed, against up to 31 s before this fix. Both [were fixed later](slow-query-failed-late-beside-absent-worker.md).
