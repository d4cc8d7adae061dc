# A full disk on the coordinator prevented a resumption

**Found** when [resumption by fingerprints](resumption-depended-on-row-order.md) was designed. To reproduce it, another program filled the coordinator's disk, and one of
three workers was killed after 600,000 rows of an aggregation with 2M groups. The query failed with `WORKER_LOST` at 980,000 rows.

**Cause.** One block that the disk refused discarded all fingerprints of the result, also if the disk was full only for a moment.
The table in which a new attempt matches them needed the disk too.

**Fix.** Refused blocks and that table stay on the heap, up to an eighth of it for all results together. Each later block tries the disk again.
The same query returns its 2M distinct rows.

**Cost.** That heap, while the disk is full or stalled. At 24 bytes for each row, the largest heap of 2 GB holds about 11M rows.

**Still open.** Larger results lose their fingerprints with a full disk. To drop n delivered rows that recur in any order, a coordinator needs space that grows
with n. Without any, it could only stop the query until the disk has room, or sort every result by all columns, which [failed streamed results](added-sort-failed-streamed-results.md).

Fingerprints still do not count towards `execution.spill_limit`. Each of these designs replaces an excess of disk space with a failed or stuck query:

| at the limit | consequence |
| --- | --- |
| Discard the fingerprints | A worker's loss, or a preemption by another query, fails a result that resumes today |
| Fail the query | A result that the workers can sort or aggregate fails, because the coordinator has the rows of all of them |
| Let spills wait | A suspended result keeps its fingerprints until it expires. If its own root task spills, it waits for itself |

**Two failed attempts.** Both were prototypes, run with heaps of 96 MB and an aggregation with 1.2M groups, and both were dropped.

| attempt | case | without it | with it |
| --- | --- | --- | --- |
| Account the log and its table to `SpillSpace`, up to half of the limit, and use the heap beyond | `execution.spill_limit=16MB` on the coordinator, and a worker killed after 880,000 rows | All rows | `WORKER_LOST` at row 980,000 |
| Pause the result before its fingerprints fit neither on the disk nor in the heap | The coordinator's disk stays full, and no worker is lost | All rows | No page after row 420,000 |

**Tests.** `FingerprintLogTest.theHeapTakesWhatTheDiskRefusesUntilTheLogIsClosed`. That class also has both expected failures.
