# Each waiting write held a thread

**Found by** independent testing of the limits (model-run).

**Symptom.** 800 connections that each inserted one row grew the coordinator from 54 to 922 threads.

**Cause.** A write is blocking code, and each admitted one started at once, only to wait for the table's earlier commits. Other requests blocked too: PostgreSQL's `Describe`, `Bind` and long texts, and Flight's unary calls, for the planner; a Flight update until its commit; and the monitor's endpoints for workers and peers.

**Fix.**

- `WriteQueue` lets a write wait without a thread. One limit alone would let the writes to one reserved table block all others, so 8 to 16 run for each table and class, within a fair limit of 64 to 128. A transaction that has a reservation bypasses it, because the running writes may wait for its commit.
- The PostgreSQL session plans in steps, and Flight's calls return futures. That replaces Arrow's handlers of `GetFlightInfo`, `PollFlightInfo` and `GetSchema`.
- The monitor's endpoints share 32 threads.

The same 800 inserts now reach 135 threads, and take 30 s as before.

**Rejected.** A limit for each user and statement shape: independent testing of the writes (model-run) took all permits with nine batch sizes for one reserved table. Writes as futures throughout: every step of a load, a rewrite and a view's maintenance blocks. A bounded pool for sessions and calls: slow statements would hold it, and defeat the planner's separate threads for fast ones.

**Cost.** An application's ninth long write to a table waits for one of the eight. `lock_timeout` ends that wait only while one of them waits for a reservation. A table command still has a thread while it runs.

**Tests.** `WriteContentionTest.waitingWritesHoldNoThreads` and `requestsWaitForThePlannerAndForUpdatesWithoutThreads`, and `WriteQueueTest`.
