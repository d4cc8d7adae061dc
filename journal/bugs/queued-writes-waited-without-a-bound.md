# Queued writes waited without a bound

**Found by** independent testing of admission (model-run). It was new in [the queue of writes](waiting-requests-held-threads.md).

**Symptom.** After the catalog had lost its quorum, 60 inserts into one table failed eight at a time, every 24 s, and 28 had no answer after 100 s. Before the queue, all failed within 24 s. And at four times their capacity, none of 286 inserts was `BUSY`; before it, 87 of 293 were.

**Cause.** Each write began to wait for the outage only at its turn. Admission counted only the eight running writes, and a backlog of fewer than 16 refuses none.

**Fix.** When a write fails with a retryable error, all queued writes of its table start, unless they are behind a reservation. The 60 inserts now fail within 37 s. Eighty writes that need lost files or a paused lookup store fail within 34 s. Each limit of `WriteQueue` also has a `Backlog`, which refused 281 of 450 in that overload.

**Rejected.** Passing the error on to the queued writes: they may need neither those files nor the store. A periodic check of their plans, as for queued queries: it fired no earlier than the first failure.

**Cost.** A queued write can wait for an outage twice as long as a running one, and has a thread meanwhile. Writes are still refused only once earlier ones have waited, so the last admitted one of that overload took 44 s at a limit of 12 s; before the queue, 48 s.

**Tests.** `WriteQueueTest`.
