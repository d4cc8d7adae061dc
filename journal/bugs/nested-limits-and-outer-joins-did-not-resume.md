# Sorts over nested limits and limited outer joins did not resume

**Found by** an independent test of resumption. After a worker's loss, a partly read sort over two unordered limits, or over a limited left join from
`generate_series`, ended with `WORKER_LOST`. The planner turns that join into a right join, so the open bug of [full joins](series-and-full-joins-did-not-resume.md) was the same.

**Cause.** Only a limit whose producers were all scans took its rows in table order. A second limit got those rows in arrival order.

**Fix.**

- A limit that follows a pinned one is merged into it. With a filter between them the rows are sorted, if the first limit is at most ten times the second.
- A pinned limit takes the unmatched rows of a right or full join after the last split. With several such joins, it counts the unmatched rows of all but the last.
- `random()` has a seed over unmatched rows, and over a join to a subquery, which is then sorted.
- `RepeatableValues` follows an order through constants, sorted images and broadcast joins.

A table's image has no repeatable order: with a unique key, its row numbers depend on the versions that its builder has seen. The unmatched rows are therefore sorted,
but only below a sort or an aggregation, where the plan without added sorts is still available. A streamed result would [have no such fallback](added-sort-failed-streamed-results.md).
It gets the seed and the pinned limit without the proof, so it resumes if the numbers are unchanged, and otherwise fails with `WORKER_LOST`.

With one of two workers killed after 30,000 rows, 11 of 13 statements failed before, and none does now.

**Cost.** Milliseconds to read the whole result from a table of 1.2M rows, with all nodes on three cores of a loaded machine, as the median of five runs.
Only the added sort exceeds the noise.

| sort over | before | after |
| --- | --- | --- |
| Two limits | 690 | 739 |
| Two limits with a filter between them | 577 | 952 |
| A limited left join from a series | 696 | 792 |
| A limited full join | 321 | 322 |
| `random()` above a join to a subquery | 617 | 616 |

**Still open.** Two limits with a join between them, or a filter and a larger ratio: a sort would read all rows of the first, without a bound on the added time.

**Tests.** `ResultSequencesTest.aSortAboveNestedLimitsOrAnOuterJoinResumes` and `RecoveryTest.aPartlyDeliveredUnorderedResultResumes`. The former class has the expected failures.
