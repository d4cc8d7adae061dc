# An equi-join ran as a cross join

**Found by** an independent test of SQL. A join of 500,000 and 100,000 rows on `s.customer_id = coalesce(m.new_id, r.customer_id)` exceeded its timeout of 20 s.
So did a join on a looked-up column with an inequality beside it.

**Cause.** The largest table starts the chain of joins, unless that chain cannot reach the others. Any condition counted as reaching a table, even one that needs a third
table or is no equality, and inner joins of stored tables skipped the check.

**Fix.** `JoinOrderer` prefers a start from which every join has a key. The two statements now take 0.3 and 0.1 s.

**Cost.** The largest table is then built into an image or partitioned. It still probes if the tables without a key are estimated at up to 100 rows.

**A regression.** An independent test of this fix found that a selectively filtered fact table counted as such a small table, so a range join broadcast all of it.
Another start must now give the largest table a key. `PlanShapeTest.aFilteredTableProbesASmallerOneWithoutAKey` shows it.
A second test found that the key of a dimension that is filtered to one row sufficed. It no longer does.

**Test.** `PlanShapeTest.everyJoinHasAKey`; its three new cases fail without the fix.
