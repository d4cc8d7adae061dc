# ON resolved names to the tables before a comma

**Found by** an independent comparison of queries with PostgreSQL. In `FROM r, a JOIN b ON ...`, a name bound to `r` instead of the outer query, or
was refused as ambiguous.

**Cause.** Calcite parses that as `(r, a) JOIN b`, which was corrected only for joins whose rows depend on it.

**Fix.** It is corrected for every join, unless its condition names such a table, which PostgreSQL refuses and which keeps working. An unqualified
column of such a table is now refused too.

An independent test of the fix found that a subquery in such a condition kept a lookup table from getting its keys, so that join is not moved either.
That kept the old scope for it.

**Second fix.** Names and plan are now separate. Every such join is moved for name resolution, and marked with `Operation.AFTER_COMMA`, by which
`RelationBinder` builds the earlier plan. If the query is then invalid, it is validated again with the old scope, so a condition that needs a table before the
comma keeps working. That costs such a query, and an invalid one, a second parse (not measured).
`ExpectedValueTest.onWithASubqueryDoesNotSeeTheTablesBeforeAComma`, which was expected to fail, and `onPrefersAnOuterColumnToATableBeforeAComma` show it.

**Test.** `postgres/scopes-and-coercions.sql`, under "ON does not see the tables before a comma".
