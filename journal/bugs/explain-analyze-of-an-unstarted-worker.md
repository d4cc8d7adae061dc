# EXPLAIN ANALYZE of a LIMIT failed beside a worker with slow links

**Found** by an independent test of network faults.

**Symptom.** With a dispatch tree and one worker cut off from the others, `EXPLAIN ANALYZE ... LIMIT 1` failed with `WORKER_LOST`.

**Cause.** Other workers reached the limit before the relayed start arrived. The worker answered the direct release of the unknown
attempt with a missing report, which the fix for incomplete statistics had introduced. Each rerun did the same.

**Fix.** A worker reports no usage of its own for an unknown attempt. The report of its subtree still counts as missing.

**Cost.** A worker remembers 10,000 releases for 25 s. A direct release that repeats a forgotten one also reports no usage.

**Test.** `ReleaseReportTest.explainAnalyzeSucceedsIfItsLimitIsReachedBeforeAWorkerStarts`.
