# A chain of about ten WITH queries was refused

**Found by** independent testing of large statements (model-run).

**Symptom.** If each query named the previous one twice, or had a correlation without an equality, the statement exceeded 2,000 query blocks or operators.

**Cause.** Each reference binds a copy, and such a correlation copies its outer rows, so the plan doubles with each step.

**Fix.** A statement with a `WITH` query that is refused as invalid is bound once more. Then each uncorrelated `WITH` query of over 32 operators is bound once, into a
snapshot, and each reference reads it under new columns. Statements that were accepted keep their plans. The retry that inlines
all `WITH` queries after a failure has the same fallback; a first version without it reported the size limit instead of a division by zero.

**Options that lost.** Storing every repeated query needs a first pass to find them, which is the pass that fails, and misses the correlations, which name
their input once. Storing from a fixed size on would move the rows of working queries into memory.

**Check.** With the snapshots forced for every query that is not recursive, the differential tests against DuckDB and PostgreSQL pass. A cluster answered chains of
12 and 14 steps over 3M rows in 5 s each, and one of 60 steps, as DuckDB does.

**Cost.** An invalid statement with a `WITH` query is bound twice. A stored result is held in memory and is computed whole, so an outer `LIMIT` does not end a recursion in it.
A chain that doubles its rows 40 times now fails with `MEMORY_LIMIT_EXCEEDED` after 77 s, and not at once. A correlated `WITH` query still counts each copy.

**Tests.** The two chains of `LargeStatementTest`, and `ExpectedValueTest.aLongChainOfWithQueriesIsAnswered`. The chain that `RefusalTest` refuses is now a correlated one.
