# Sixteen slow statements deferred trivial ones

**Found by** independent testing of admission (model-run). It was new in [deferred admission](../deferred-admission.md).

**Symptom.** Beside 16 slow interactive statements, the same user's `SELECT 1`, its query of `system.queries` and `pg_cancel_backend` each waited for 10 s and were `BUSY`. `e4b84e15` answered in 0.1 s.

**Cause.** Without a completion, the backlog's rate is 0, so it admitted only 16 queries. No cheap query could then complete and correct that rate. The exemption for small demand did not apply, because all ad hoc statements of a user are one application. Nor did it apply among 16 users with one query each.

**Fix.** The minimum is 64 for a statement that the backlog does not contain: a new shape, or the only query of its application.

**Cost.** A burst of slow statements that all differ is admitted up to 64 instead of 16. Beyond that, a new cheap statement is still deferred.

**Test.** `OverloadTest.slowStatementsDeferNoUnrelatedOneUpToALimit`.
