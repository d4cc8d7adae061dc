# Declared parameter types were lost

**Found by** independent testing of the clients (model-run). With psycopg's `Jsonb`, `jsonb_build_object('meta', %s)` stored a string
instead of an object. A `time` of 10:00 was less than `'9:00'`, a text `007` in `VALUES ($1::int, $1)` was stored as `7`, and a join of
`VALUES ($1)` with a `uuid` column was refused. While fixing it: a NULL array was stored as `{NULL}`, and an empty one was `text[]`.

**Cause.** Only the decoded value reached the planner, which gave every string the type of its first context. A NULL array was
represented by one NULL element, which is equivalent only in `ANY` and `ALL`.

**Fix.** A statement carries the [declared types](../declared-parameter-types.md), and a NULL array is NULL.

**Cost.** A JSON parameter is parsed once for each use, and must be within the limits of that type.

**Test.** `DeclaredTypeDifferentialTest`.
