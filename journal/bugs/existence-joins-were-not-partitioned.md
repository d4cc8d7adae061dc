# Large `IN` and `EXISTS` were not partitioned

**Found by** an independent test of SQL: beyond `broadcast.max_size`, they gave `MEMORY_LIMIT_EXCEEDED`, while the equivalent joins ran.

**Cause.** The fallback plan still reversed existence joins into an image of the outer table, and still used the null-aware join, whose
result depends on all build rows. Neither can be partitioned.

**Fix.** The fallback plan does not reverse. It binds `IN` as three `EXISTS`: for an equal value, for a NULL and for any row. Only the
first is large. This also covers `NOT IN`.

**Cost.** In that plan, the subquery is evaluated up to three times; not measured.

**Tests.** `PlanShapeTest.existenceJoinsArePartitionedAfterAnImageProvedTooLarge`, `LargeJoinTest.inSubqueryThatProvesTooLargeIsPartitioned`.
