# asyncpg could not compute with EXTRACT and a parameter

**Found by** an independent test of the clients. `SELECT $1 - extract(year FROM born)` always failed as a stale statement.

**Cause.** The parameter is inferred as `numeric`, but the columns came from the same pass, in which it was an untyped NULL. The column was
described as `bigint`, and executed as `numeric`.

**Fix.** A statement with an inferred `numeric` parameter is described again with that type.

**Open.** `date_part($1, time)` is described as `bigint`, and fails in the same way for `second`, `milliseconds` and `epoch`, unless it is cast.
Only a fractional type for every field would avoid that. It would change the documented type for programs that bind `year`, so it was not built.

**Cost.** Describing such a statement plans it twice; not measured.

**Tests.** `ParameterDifferentialTest.aColumnIsDescribedWithTheInferredParameterType`. `aFieldParameterDoesNotChangeTheDescribedType` is expected to fail.
