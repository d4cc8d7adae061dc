# A few small appends a second starved other writes

**Found by** independent testing of stored data (model-run).

**Symptom.** Beside four single-row inserts a second, these did not end: a view's creation, a one-row `DELETE` from a table with a view, a large
`INSERT`, an `UPDATE` of a large dimension, and the `COMMIT` of 300 inserts. A creation beside inserts into its dimension also filled the disks.
Appends through another coordinator failed every auto-commit `UPDATE` and `MERGE` with `WRITE_CONFLICT`.

**Cause.** A commit is a compare-and-set, and only a lock of one process ordered the competitors. So an attempt that took longer than the interval
of the appends never won. Each retry also lost its work: a view's unit included the small files that compaction and maintenance change, images were
built for each attempt, and an `UPDATE` read its whole table again.

**Fix.** [A write that has lost reserves its tables in the log, and a retry keeps its work](../table-reservations.md).

**Cost.** The commits that would invalidate a retry wait for it; the design entry has the times. No format or message changed.

**Tests.** `TableReservationsTest`, `ReservationQueueTest` and `WriteStarvationTest`.
