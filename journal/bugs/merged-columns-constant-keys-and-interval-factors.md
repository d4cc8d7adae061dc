# Values beside the PostgreSQL fixes differed or were refused

An independent test of [those fixes](values-that-differed-from-postgresql.md) compared their neighbors with PostgreSQL 15.

| symptom | cause | fix |
| --- | --- | --- |
| `USING` of an integer and a `DECIMAL` printed `1.00`, or overflowed | The column took the scale of the other side | It becomes a `DECIMAL` of scale 0 |
| An `EXTRACT` behind `USING` or `generate_series` divided as an integer | `ExtractedFields` did not follow them | It does |
| `((SELECT -a AS a FROM t) ORDER BY a + 0)` sorted by the output | An added `SELECT *` hid the input | The inner parentheses are removed instead |
| `extract(...) / 15 * interval '15 min'` was refused | A factor had to be whole | Fractions carry into smaller fields |
| `grouping('x'::text)` was refused, and `-1::int` inside another item became NULL in a total | Only a literal in the select list was separated from equal constants | So are constant expressions, in each place that denotes the key |
| `to_date` accepted `2024--05` and a blank text | A separator matched any number of separators | It matches one, between spaces |

**Failed attempts.** Multiplying an interval by the `DECIMAL` quotient put `2 / 7 * interval '7 days'` 9 microseconds before midnight, so the
arithmetic of a fractional factor is `DOUBLE`. Converting all days to microseconds first differed from PostgreSQL for large factors.

**Cost.** Not measured.

**Tests.** `postgres/scopes-and-coercions.sql`, and `a + b * INTERVAL '1 day'` in `postgres/expressions.sql`, which no longer has an exception.
