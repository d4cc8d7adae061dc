# A write ran twice with one `Idempotency-Key`, and a committed one was reported as cancelled

**Found by** independent testing of the core and of the clients (model-run). A client lost the response while the commit was in
doubt, repeated its request, and the row existed twice. A fetch of a deleted write answered `CANCELLED`, which promises no effect.

**Cause.** The key was forgotten at any failure, deletion or expiry. Only the status of a query that was still running knew that its
commit had begun.

**Fix.** `ExecutionHandle.prepareAbort` decides the error of every closed query, also of a finished or expired one, so a write that
may have committed always ends with `COMMIT_UNKNOWN`. Its status, its fetches and Flight's cancellation all follow from that, and so
does the key, whose fingerprint is then kept.

**Cost.** Up to 16 MB of heap for the fingerprints, which cover at least the last 750,000 such writes.

**Test.** `QueryLifecycleTest.aWriteThatMayHaveCommittedIsNeitherRepeatedNorReportedAsWithoutEffect`.
