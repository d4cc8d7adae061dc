# asyncpg could not compute with EXTRACT and a parameter

**Found by** an independent test of the clients. `SELECT $1 - extract(year FROM born)` always failed as a stale statement.

**Cause.** The parameter is inferred as `numeric`, but the columns came from the same pass, in which it was an untyped NULL. The column was
described as `bigint`, and executed as `numeric`.

**Fix.** A statement with an inferred `numeric` parameter is described again with that type.

**`date_part($1, time)`** was described as `bigint`, and failed in the same way for `second`, `milliseconds` and `epoch`. In a statement that is
described without values, it is now `numeric` for every field. Other statements keep `BIGINT`. Release 4458f3c did describe it for a `DATE`
argument, as `bigint`, and returned the right values.

**Regression**, found by an independent test of these fixes. With `statement_cache_size=0`, asyncpg sends Parse and Describe, and then Parse, Bind and
Execute. The second statement was not described, and a NULL got no inferred type, so the 8 bytes of a `bigint` were read as a `numeric` zero, for
`date_part($1, day)` and for `coalesce($1, extract(...))` with `None`. `coalesce($1, smallint)` failed in the driver.
Now Bind describes such a statement first, as Describe would, and checks the result's columns against that. It does so if a parameter without a declared
type is binary, or if the results are binary and the session has described a statement. Clients that describe only portals, such as psycopg, are unchanged:
one type for all clients would make `day + date_part(?, day)` an error. The cost is up to one more planning pass for each such execution; not measured.
`SessionLimitsTest.aRepeatedParseReturnsTheDescribedTypes` shows it.

**Cost.** Describing such a statement plans it twice; not measured.

**Tests.** `ParameterDifferentialTest.aColumnIsDescribedWithTheInferredParameterType`. For `date_part`, `InferredTypeDifferentialTest.aFieldParameterDoesNotChangeTheDescribedType`
and `aDescribedStatementHasOneTypeForAllFields`.
