# A restarted worker joined late, and took work while it was cold

**Found by** the test on 300 machines (model-run).

**How it showed.** With a restart of one rack every 12 s, 423 queries failed with `DATA_UNAVAILABLE`, and scans on restarted workers took up to 20 s.

**Cause.** A worker restored its images before it joined, for 12 s on one core. Its synthetic queries then competed with the real ones that it could not avoid. Its slow start counted from the join, and ended before the warm-up.

**Fix.** It joins after at most 1.5 s of that, as `WARMING_UP`. The synthetic queries pause for real ones, and the slow start follows the warm-up. See [cold start](../cold-start.md#a-restart-of-a-one-core-worker).
The restart on separate machines was not repeated with the fix.

**Cost.** A worker that real queries keep busy becomes ready without the synthetic ones. Replicas do a part of a restarted worker's share for 30 s longer.

**Test.** `SlowRestoreTest`, `WarmUpTimerTest` and `WorkerSessionTest.theSlowStartOfALateWorkerFollowsItsWarmUp`.
