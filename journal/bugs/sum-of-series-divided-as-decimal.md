# The sum of a series or of `ntile` divided as a decimal

**Found by** an independent comparison with PostgreSQL 15. `sum(g) / 7` over `generate_series(1, 10)` was 7.857 instead of 7.

**Cause.** Both are `integer` there and `BIGINT` here, whose sum is a `DECIMAL`.

**Fix.** The types stay, because `g * g` would start to overflow as an `INTEGER`. `WidenedIntegers` tracks PostgreSQL's type as an origin, and the division
truncates where that is `bigint`. The first version also truncated for a column of `USING` whose other side is a `BIGINT`. Now both sides of such a
column count as `BIGINT`, also under their qualified names.

**Cost.** The quotient is a `DECIMAL(38,0)`, and takes a remainder and a subtraction more; not measured.

**Tests.** `SeriesDifferentialTest.aSumDividesByItsTypeInPostgres` and `aSumOfASeriesMayExceedBigint`.
