# Ten chained subqueries were refused

**Found by** the search for slow planning that followed [a nested `CASE`](nested-expressions-blocked-threads.md) (model-run).

**How it showed.** Ten `WITH` queries, each with three uses of the previous one's column, were `INVALID_SQL` for more than 50,000 operations. So were nested `nullif`, `BETWEEN`, `IN` and simple `CASE`.
Fifteen `FULL` or `RIGHT` joins needed more than 1,000 fragments.

**Cause.** The planner copied an expression for each use, and a broadcast outer join its left side.

**Fix.** [Each part is evaluated once](../shared-operands.md), and a long chain of outer joins is partitioned.

**Cost.** A new operation in cluster version 11. The fourth outer join of a chain shuffles its inputs, so its result is deferred.

**Tests.** `ReusedOperandsTest`. Two shapes that copy relations remain, as expected failures in `LargeStatementTest`.
