# A random sample inside a correlated subquery was refused or drawn again

An independent test of the fix for `random()` in correlated subqueries found this regression. `EXISTS` over a derived table with
`ORDER BY random() LIMIT 100` was `UNSUPPORTED`, and a `WITH` query that filters by `random()` had other rows for each outer row.

**Cause.** Every call of `random()` in a correlated subquery read a seed of the outer row, which made its uncorrelated parts correlated.

**Fix.** A `WITH` query, derived table or operand of a set operation that reads no outer column is bound without that seed. PostgreSQL does
the same for a `WITH` query; whether it draws a derived table again depends on its plan.

**Cost.** Not measured.

**Tests.** The random samples in `postgres/scopes-and-coercions.sql`.
