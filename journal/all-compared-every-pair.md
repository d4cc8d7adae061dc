# ALL compared every pair of rows

An independent test of the SQL layer suspected that `> ALL (subquery)` is quadratic. With plain columns it was not, but
`pos >= ALL (SELECT pos - 1 FROM sales)` over 300,000 rows gave no result in 40 s.

**Cause.** `ExistenceJoins` reduced a subquery to its extremes only for a bare column, and not for the test whether a comparison is unknown.

**Fix.** It also reduces expressions, and for that test keeps NULL as a group. An expression stays in the join if it has a variable divisor or a
cast from text, or if it can fail and other conditions may exclude its rows. Those still compare all pairs.

**Cost.** None measured. The query took 3.3 s as the first of a new cluster, and three variants under 0.6 s.

**Tests.** `PlanShapeTest.quantifiedComparisonReadsOnlyExtremes`, and `differential/subqueries.sql`.
