# A chain of WITH queries was refused at one length

**Found by** independent testing of recent fixes (model-run). A view of six `WITH` queries that each join a lookup table and name the previous one twice needed
more than 1,000 fragments, although five and seven steps worked. A chain of self-joins was refused at nine steps only.

**Cause.** [The fallback that stores large queries](chained-with-queries-were-refused.md) caught only the limits of binding, and fragments are counted later. The view had been
readable until [its repeated queries got their snapshots](with-query-in-a-view-differed-between-references.md).

**Fix.** The binder calls the rest of planning inside the same fallback, for queries, `CREATE TABLE AS`, `UPDATE`, `DELETE` and `MERGE`.

**Check.** Views of 11 kinds of step, at each length from 5 to 10, gave DuckDB's rows.

**Cost.** Such a statement is planned twice. Statements that were accepted keep their plans.

**Test.** `ViewRepeatabilityTest.withQueriesWhoseCopiesExceedTheFragmentLimitAreStored`. The statement that `RefusalTest` refuses for its fragments now has no `WITH` query.
