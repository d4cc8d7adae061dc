# A text column did not match the parameter that it was written with

**Found by** independent testing of the [declared types of parameters](../declared-parameter-types.md) (model-run), which had caused these.

| symptom | cause | fix |
| --- | --- | --- |
| After `INSERT INTO events VALUES ($1)` with a `jsonb` or a `time`, `body = $1` found no row | The write stored normalized text, and the comparison bound the text as it was sent | A parameter that is cast or assigned to text keeps its text |
| JSON with `NaN` or deep nesting was refused even for a text column | It was parsed before the statement proved to need text | The error is raised when the value is evaluated |
| `'x' \|\| $1` and `ORDER BY` of a `jsonb` parameter were `UNSUPPORTED` | That error ends the search for valid types | A literal that is not JSON is invalid beside a `JSONB`, and a constant needs no order |
| NULL for an inferred `text[]` failed as a stale statement | The NULL had no type, so its column became text | It keeps the described type |

**Rejected.** Normalizing the text in comparisons too: it would miss the rows of loads and of earlier releases.

**Cost.** `$1::text` of a `jsonb` is not normalized, as in the previous release and unlike in PostgreSQL. A parameter that reaches a
text column through a subquery, an array or an expression is still normalized.

**Tests.** `DeclaredTypeDifferentialTest.aTextColumnMatchesTheParameterThatItWasWrittenWith` and
`SessionLimitsTest.aNullArrayOfTextKeepsItsDescribedType`. `aTextColumnMatchesAParameterThatItTookFromASubquery` is expected to fail.
