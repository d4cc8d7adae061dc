# A release waited for the preparations of a cold worker

**Found by** a review of the fault checkers (model-run). `bench faults` on three saturated cores reported 22 queries without a release
after 5 s, all spooled within 6 s after a restarted worker had joined.

**Cause.** A worker confirmed a release only after it had prepared the attempt and cancelled its tasks. Preparations run in order on the
execution threads. Thread dumps of a restarted worker showed its one thread loading classes, and its first preparations took 3 to 4 s. Backups completed the
queries meanwhile. Such an attempt held no query memory, so its confirmation alone was late. But the worker then prepared every
released attempt, ahead of the cancellations of tasks that did hold memory.

**Fix.** The release or the creation of the tasks claims an attempt, whichever is first. An attempt without tasks is confirmed at once,
and its queued preparation is skipped.

**Cost.** One atomic operation for each attempt. An attempt whose tasks are being created is still confirmed only after that.

**Test.** `StalledStartTest.aQueryIsReleasedBeforeAStalledWorkerHasPreparedIt`. Without the fix, the release ends with the call's timeout of 30 s.
