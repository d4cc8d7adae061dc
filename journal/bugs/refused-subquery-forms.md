# Subqueries in PARTITION BY, and those that read a column of USING, were refused

An independent test with random queries found that both were `INVALID_SQL`, although PostgreSQL 15 runs them.

| cause | fix |
| --- | --- |
| In `PARTITION BY`, Calcite's grammar accepts a subquery only as the argument of a function | `Desugarer` wraps it in `coalesce` |
| `MergedColumns` replaced names only outside of subqueries, so Calcite saw both sides of the join | A subquery resolves each name in the nearest scope that has it, with the merged columns of that scope |

**Cost.** Not measured.

**Tests.** `postgres/scopes-and-coercions.sql`.
