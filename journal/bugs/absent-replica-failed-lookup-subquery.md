# A short absence of a replica failed a subquery with lookups

**Found by** an independent test of retries. With one worker cut off from the lookup store, a pause of 3 to 8 s of another failed subqueries with `LOOKUP_FAILED`.

**Cause.** A subquery's `RetryPolicy` knew of no absence, and the result's stage does not know which worker failed. So neither [waited for the replica](absent-replica-made-fault-final.md).

**Fix.** The subquery's policy gets the absences from `Membership`. It still passes `DISK_FULL` on at once, because the result's stage waits for that.
On real processes, 0 of 20 queries failed, against 16 of 24 in the report.

**Cost.** None without a fault. With the store down and a worker killed or paused, subqueries failed within 19 s instead of 17 s.

**Test.** `BuildRunnerTest`.
