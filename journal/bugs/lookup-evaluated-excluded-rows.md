# Lookup queries failed on rows and columns that they exclude

An independent test of lookups got "Division by zero" from queries whose outer filter excluded the zero.

**Cause.** The search for a matching key of `IN`, and the snapshot of a repeated `WITH` query, evaluated expressions without the enclosing filters.

**Fix.** The search is skipped if it has a variable divisor or a cast from text, which leaves the existence probe. The final projection
of a `WITH` query stays above its snapshot if it can fail. Expressions below its sort or aggregation are still evaluated for all rows.

**Cost.** Without the search, comparing NULL with a filtered lookup table is `UNSUPPORTED`. Speed was not measured.

**Test.** `RepeatedLookupTest.excludedRowsAndColumnsAreNotEvaluated`.

## Expressions below a sort or aggregation

These still failed, although an earlier release answered. PostgreSQL 15 fails too, because it materializes a `WITH` query with two references.

**Fix.** If a plan with a snapshot fails on a value, `PlanFallback.INLINED` plans the query again with each `WITH` query inlined. A timeout of
the store does not count, so an outage takes no longer. The first version still failed on an unparsable field of an unread column:
`LookupSnapshots` fetched the arguments of unused projections and aggregates. It now follows only the columns that consumers read.

**Rejected.** Never storing a query that can fail: almost any arithmetic can overflow, so most would store all their looked-up rows.

**Cost.** Such a query looks its keys up twice, also if the error is real: 4.8 s instead of 1.9 s until the error, for 600,000 keys.
The copies of one lookup still fetch the same columns, so that each row comes from one command.

**Test.** `RepeatedLookupTest.excludedColumnsBelowASortAreNotEvaluated`.
