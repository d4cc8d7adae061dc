# Further losses extended an outage

**Found by** a developer, from a lead of an independent test of the core: a query on paused workers failed only after 29.4 s.

**Cause.** The loss of each worker of the last attempt restarted the timeout, although the query had not been able to run since the first.
The wait for a turn in `CrashIsolation` did not check that timeout either, nor did a stage whose image builds failed without a wait.

**Fix.** A loss restarts the timeout only if an attempt has started since the previous failure, and both places check it. The timeout is 18 s instead of
19 s, because the lease's 10 s precede it and a waiting query checks it once a second.

Seconds from the first fault to the error of a running query, with one fault for each worker:

| faults | before | after |
| --- | --- | --- |
| Kills at 0, 1, 9, 17 and 25 s; two replicas | 40.9 | 20.1, with the timeout still at 19 s |
| Kills at 0, 9 and 17 s; one replica | 33.2, with all changes but the check for failed builds | 18.2 |
| Pauses at 0, 9, 18, 27 and 36 s; one replica | No error in 57 | 28.4 |

**Cost.** A query no longer outlasts an outage of more than 18 s in which further workers fail.

**Tests.** `RetryPolicyTest.theLossOfAnotherWorkerRestartsTheTimeoutOnlyAfterAnAttempt`, `CrashHistoryTest.anOutageEndsTheWaitForATurnOrAQuietPeriod`, `QueryScopeTest`.
