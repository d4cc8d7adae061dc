# A parameter with many decimal places overflows `coalesce`

**Found by** an independent test of the clients. With asyncpg, `coalesce(column, $1)` of a `DECIMAL(38,18)` is `ARITHMETIC_ERROR` from 10^18 for the
`float` 0.1, and from 10^6 for 1e-12. This stays open; `$1::decimal(38,18)` avoids it.

**Cause.** asyncpg sends all binary digits, of which `LongNumerics` keeps 20. The common type keeps every decimal place, and gives up integer digits.

**Failed attempt.** `LongNumerics` rounded to the scale of a 38-digit operand with 18 or more places, if the result converted to the same `double`. That removed
20 of 40 errors in a comparison with PostgreSQL 15, but changed 12 correct results, such as `column >= coalesce($1, column)` for 0.001, whose
binary value is above 0.001. It was undone.

**Test.** `SeriesDifferentialTest.aLongNumericDefaultDoesNotOverflowItsColumn` is expected to fail.
