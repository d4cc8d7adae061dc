# Idle sessions kept dropped views on the heap

**Symptom.** A transaction that had written, and then stayed idle, kept every definition of the catalog versions that it had read. Others
could drop those views and create as many again, so that the coordinator held twice the catalog's limit and ran out of heap.

**Causes.** A staged write keeps its version of the catalog, through its draft, its open change and the state against which it checks
identities. None of that was charged. A heap path in the new test showed a second cause: a session kept the reservations of its last
write, and through them that statement's tables, even after the commit. So every pooled connection that had once written kept a version.

**Options.**

| option | outcome |
| --- | --- |
| Keep only digests of the planned state | Each kind of operation captures tables in its own way, and the next kind would bring the leak back |
| Compare each transaction's version with the current one | Exact, but linear in the catalog for every open transaction and check |
| **Count the dropped bytes once for each commit, and charge each transaction the difference** | Chosen. Constant time, and zero under appends |

The charge is an upper bound: transactions that share a version each pay for it. Above its share, an idle transaction is rolled back, and its
operations are replaced by ones that throw, so that neither `COMMIT` nor a savepoint can succeed without them.

**Tests.** `TransactionHeapTest.anIdleTransactionFreesTheDroppedViewsAboveItsShareAndFails` replaces the expected failure, which demanded
that nothing is retained at all. A transaction within its share now keeps what it is charged for.
