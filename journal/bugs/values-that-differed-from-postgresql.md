# Values that differed from PostgreSQL

An independent test of the SQL layer compared queries with PostgreSQL 15.

| symptom | cause | fix |
| --- | --- | --- |
| `100. * count(x) / count(*)` gave 97 for 97.5 | A scale of 0 meant an integer | A literal with a point is a decimal |
| `corr` without pairs was NaN | NaN passed the test for a positive divisor | NULL for a count of 0 |
| `corr` was 1.8% off for a mean of 10^15 | Rounded products cancelled | The rounding errors of the products are summed too |
| `to_timestamp` read 14:30 as 14:03:00 | The regular expression backtracked into a field | It cannot fail, so it never backtracks; fields after the end of the text have their defaults |
| `'2026-331'` was March 31 | Each separator was optional | Both separators or none; three digits are the day of the year |
| `random()` in an outer join's condition or a correlated subquery was shared by many rows | One value for each left or inner row | A hash of one random value from each side |
| An alias of `random()` in `HAVING` was another call | Each clause drew its own column | A call reuses its column if the input has it |
| An alias hid an outer column in `HAVING` and `ORDER BY` | Aliases were resolved first | They are only for a whole key |
| A `USING` column had the type of its left side | Names are resolved before types | The binder reports the common type, and the query is parsed again with a cast |
| `trim(CASE ... IS DISTINCT FROM ...)` swapped its arguments | Any `FROM` counted | Not after `DISTINCT` |
| `a IS DISTINCT FROM b = c` | Calcite's precedence | Reassociated |
| `<> ALL (ARRAY[(subquery)])` | It became `NOT IN (subquery)` | The element stays scalar |
| `'5'::interval day` was 5 seconds | The unit became an alias | The type has a last field |
| A `DATE` before `AT TIME ZONE` converted in the wrong direction | Only the syntax decided | A date or a string literal is an instant |
| `RANGE 'infinity' PRECEDING` was empty at an infinite key | Infinity minus infinity | The bound uses the key's sign |
| `extract(month ...) / 2` truncated | The field is a `BIGINT` | `ExtractedFields` follows such values through expressions and relations to a division |
| `DISTINCT` over `INTERSECT` was `INTERNAL_ERROR` | Calcite compiled opaque calls to infer predicates | That inference is off |
| `FROM ((...) UNION (...) ORDER BY 1)` was a syntax error | Calcite's grammar | The first operand becomes a derived table |
| `string_agg` ignored the `ORDER BY` of a derived table | An aggregation dropped the order of its input | It is the default order |

**Rejected.** A `DECIMAL` type for `EXTRACT` would have made it a string in JSON. Wrapping every `USING` column in a function would have
kept it from matching `GROUP BY a.k` even where both types are equal. Finding a literal's text by its position failed for `(7.)`, because
parentheses extend the position. The first form of the derived table for Calcite's grammar also applied to `((SELECT k ...) ORDER BY v)` as a
scalar subquery, where it hid `v`.

**Cost.** A correlated subquery with `random()` is evaluated for each outer row instead of each distinct value. A query whose `USING`
columns need a cast is bound twice. Not measured. A query that relied on a truncating division of `EXTRACT` needs a cast.

**Tests.** The last sections of `postgres/queries.sql`, which `PostgresDifferentialTest` runs, and
`ExpectedValueTest.randomHasOneValueForEachRowThatCallsIt`.
