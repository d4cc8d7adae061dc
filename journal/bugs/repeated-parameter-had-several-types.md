# A repeated parameter had several types, and one before a list was truncated

**Found by** an independent test of asyncpg against PostgreSQL 15.

| symptom | cause | fix |
| --- | --- | --- |
| `SELECT store_id * $1 ... WHERE id > $1` always failed as a stale statement | The columns were described with a type for each reference | A statement with a repeated inferred parameter is described again with the merged type |
| `day >= $1 AND day < $1 + 7` was `INVALID_SQL` | The second reference became an integer | It is a date if the first typed one is |
| `$1 IN (0, 9.99, price, $2)` was described as `int4`, so 9.99 became 9 | The rule that compares two strings of a list as text applied to any untyped member | It applies only without a typed constant, and not to a described parameter |

**Open.** The sum in `day BETWEEN $1 AND $1 + 7` is bound before any comparison, an unused `WITH` query is never bound, and a text value that is not
described is typed for each reference. These still need a cast; no fix was attempted.

**Cost.** One more planning for such a Describe; not measured.

**Tests.** In `SeriesDifferentialTest`: `aRepeatedParameterHasOneType` and `aParameterKeepsItsFraction`. `aRepeatedParameterIsADateInBothBoundsOfBetween` and
`aParameterOfAnUnusedWithQueryHasAType` are expected to fail.
