# An idle transaction delayed a drain for 30 minutes

**Cause.** A transaction that has written holds a snapshot, because its staged files may be on any worker and a drain copies only committed ones. The drained worker waited for it until the session timed out.

**Fix.** When a drain asks for that snapshot, the transaction replays its operations, which copies their files from the drained workers as its commit would, and then releases those workers.

**Rejected.** Aborting the transaction: the session would need a failed state that survives until its `COMMIT`, and a drain promises to interrupt nothing.

**Cost.** The commit may copy such a file again. A running statement still delays the drain.

**Test.** `DrainedTransactionTest` drains all three workers that a transaction has written to, and then commits it.
