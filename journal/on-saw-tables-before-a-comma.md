# ON resolved names to the tables before a comma

**Found by** an independent comparison of queries with PostgreSQL. In `FROM r, a JOIN b ON ...`, a name bound to `r` instead of the outer query, or
was refused as ambiguous.

**Cause.** Calcite parses that as `(r, a) JOIN b`, which was corrected only for joins whose rows depend on it.

**Fix.** It is corrected for every join, unless its condition names such a table, which PostgreSQL refuses and which keeps working. An unqualified
column of such a table is now refused too.

An independent test of the fix found that a subquery in such a condition kept a lookup table from getting its keys, so that join is not moved either.
It keeps the old scope, and `ExpectedValueTest.onWithASubqueryDoesNotSeeTheTablesBeforeAComma` is expected to fail.

**Test.** `postgres/scopes-and-coercions.sql`, under "ON does not see the tables before a comma".
