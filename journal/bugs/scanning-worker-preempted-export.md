# A worker that only scanned preempted a partly read export

**Found** by an independent test of the core.

**Symptom.** Without any fault, an export with a join above a `LIMIT` over lookups failed with `WORKER_LOST` once an older sort reached
`execution.spill_limit`, in three of three runs.

**Cause.** Each node decides whether an attempt may start again, and learned of delivered rows only from its own tasks. Here a single task sent the result,
so the other workers preempted the attempt for its spilled frames. A root task that only forwards frames had the same mistake.

**Fix.** The root task marks an unrepeatable result at its first spooled frame. Unless the attempt ends within 10 ms, the coordinator then sends
`control.mark_delivering` to each of its workers. In one run, the export completed without a restart.

**Cost.** A new message, once for each worker of such an attempt. A worker can still preempt the attempt until the message arrives.

**Test.** `DeliveringAttemptTest`.
