# An avoided worker forced a query onto a broken link

**Found by** an independent test of the fix for expired backups. With one of three workers' links down, and all disks full for 14 or 20 s, a window failed with `WORKER_LOST` in 4 of 5 runs, and in none before that fix.

**Cause.** The retry avoided the third worker for its disk, so it needed the broken link. After 15 s that was final, even if the disk had space again.

**Fix.** For 8 s more, the stage readmits its faulty workers instead. All 6 runs then succeeded.

**Cost.** If the disk stays full, the query fails later: after 28 s in one run.

**Test.** `RetryPolicyTest.aBrokenLinkReadmitsFaultyWorkersBeforeItFailsAStage`.
