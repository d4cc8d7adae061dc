# GROUP BY ALL grouped by an uncorrelated subquery, and a WITH query loses its guard

**Found by** an independent test of SQL, against DuckDB and PostgreSQL 15.

## GROUP BY ALL

`SELECT (SELECT max(j) FROM u), count(*) FROM t GROUP BY ALL` had no row for an empty input, because every subquery became a key.

**Fix.** The keys are dropped if all are subqueries that read no input column. Planning time was not measured. `groupByAllGroupsOnlyByACorrelatedSubquery` shows it.

**Open.** A subquery with its own `WITH` still counts as correlated, as does one that reads the name of an outer column from a derived table or `USING`.
Resolving names in derived tables was tried and undone: correlated subqueries then failed with "not being grouped".
`groupByAllDoesNotGroupByAnUncorrelatedDerivedTable` is expected to fail.

## The guard of a WITH query (open)

A condition on `r` in `WITH u AS (SELECT 10 / k AS r FROM t WHERE k IN (SELECT ...))` can divide by a zero that `IN` excludes.

**Attempt.** `PredicatePushdown` kept conjuncts that can fail above a semi join. That fixed one of three statements, but neither the self-join nor the comparison
with the maximum. It was undone, since it also delays such filters in all other queries. `inSubqueryGuardsTheDivisionOfAWithQuery` is expected to fail.
