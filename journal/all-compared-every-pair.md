# ALL compared every pair of rows

An independent test of the SQL layer suspected that `> ALL (subquery)` is quadratic. With plain columns it was not, but
`pos >= ALL (SELECT pos - 1 FROM sales)` over 300,000 rows gave no result in 40 s.

**Cause.** `ExistenceJoins` reduced a subquery to its extremes only for a bare column, and not for the test whether a comparison is unknown.

**Fix.** It also reduces expressions, and for that test keeps NULL as a group. An expression stays in the join if it has a variable divisor or a
cast from text, or if it can fail and other conditions may exclude its rows. Those still compare all pairs.

**Cost.** None measured. The query took 3.3 s as the first of a new cluster, and three variants under 0.6 s.

**Tests.** `PlanShapeTest.quantifiedComparisonReadsOnlyExtremes`, and `differential/subqueries.sql`.

## Errors without an outer row

An independent test of this fix found that `EXISTS (... ln(b.id) > a.id)` failed on `ln(0)` although no outer row reached it, because the
extremes are computed first. Logarithms, roots, powers, similar functions and narrowing integer casts now stay in the join, and so compare all pairs again.

**Open.** Other errors, such as an overflow or a constant divisor of 0, still occur without an outer row. Excluding arithmetic would restore
the quadratic query above. Guarding the extremes by a copy of the outer query was not attempted.

**Tests.** `ExpectedValueTest.existenceTestIsNotEvaluatedWithoutOuterRows`; `existenceTestDoesNotOverflowWithoutOuterRows` is expected to fail.
