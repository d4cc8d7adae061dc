# asyncpg could not compute with EXTRACT and a parameter

**Found by** an independent test of the clients. `SELECT $1 - extract(year FROM born)` always failed as a stale statement.

**Cause.** The parameter is inferred as `numeric`, but the columns came from the same pass, in which it was an untyped NULL. The column was
described as `bigint`, and executed as `numeric`.

**Fix.** A statement with an inferred `numeric` parameter is described again with that type.

**`date_part($1, time)`** was described as `bigint`, and failed in the same way for `second`, `milliseconds` and `epoch`. In a statement that is
described without values, it is now `numeric` for every field. No released version could describe it, and other statements keep `BIGINT`.

**Cost.** Describing such a statement plans it twice; not measured.

**Tests.** `ParameterDifferentialTest.aColumnIsDescribedWithTheInferredParameterType`. For `date_part`, `InferredTypeDifferentialTest.aFieldParameterDoesNotChangeTheDescribedType`
and `aDescribedStatementHasOneTypeForAllFields`.
