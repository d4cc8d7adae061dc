# Unordered results did not resume

Independent tests of the core and of SQL killed one worker during partly read exports. Windows, partitioned joins, several forms of
`LIMIT`, a union of 64 branches and joins to subqueries failed with `WORKER_LOST`, although their rows are deterministic.

| statement | cause | fix |
| --- | --- | --- |
| A partitioned window or join | The rows of all tasks were one sequence, in arrival order | Each task sorts its output by all columns, and the consumer merges them |
| An expression above `LIMIT`; a union of limits | Only a limit at the very end of the plan applied across attempts | Each limit has its own `RowLedger` |
| `LIMIT` with a subquery | Every spooled row had to recur, but other splits satisfied the limit | That check applies only if the images' content hashes have changed |
| Over 64 fragments | Source ids were ambiguous | Later fragments have negative ids. Earlier ids are unchanged, for rolling upgrades |
| A full or one-to-many join to a subquery | The rebuilt image had another row order | The subquery is sorted |

A sequence for each hash partition would need no sort. I rejected it, because the number of partitions follows the live workers, a
shuffle of two hops hashes twice, and a join's rows have no order within a partition either.

The cost is one more sort for those windows, joins and subqueries, a later first page, and a merge on the coordinator.
A window export took [2.5 times as long](../cost-of-the-fixes.md); the joins and subqueries were not measured.
Results estimated at up to 10,000 or over 100 million rows were not sorted, and steps above an unordered limit still failed.
[Fingerprints and pinned limits](resumption-depended-on-row-order.md) have since replaced most of these sorts.

`RecoveryTest.aPartlyDeliveredUnorderedResultResumes` shows the fix, and `SpoolTargetTest` that a changed subquery still fails a limit.
