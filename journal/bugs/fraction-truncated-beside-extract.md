# asyncpg truncated a fraction beside EXTRACT

**Found by** an independent test of the clients. With 9.5, `$1 IN (SELECT extract(hour FROM ts) ...)` was true for a row at 09:00.

**Cause.** An extracted field is a `BIGINT` here and a `numeric` in PostgreSQL. Only plain comparisons and arithmetic inferred `numeric` for a
parameter beside it. Elsewhere it was a `bigint`, to which asyncpg truncates a `float`.

**Fix.** `numeric` is also inferred in `CASE`, `if`, `ifnull`, rows, `IN`, `ANY` and `ALL` with a subquery, set operations, `VALUES`, the default of `lag`
and `lead`, and `generate_series`.

**Cost.** Such a result column is a `Decimal` in asyncpg, as with PostgreSQL.

**Test.** `InferredTypeDifferentialTest.aParameterBesideAnExtractedFieldKeepsItsFraction`.
