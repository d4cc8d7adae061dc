# A rounded quotient made a date one day early

An independent test of values multiplied a week by a derived column `quantity / 7.0`. The time was 9 microseconds short.

**Cause.** A `DECIMAL` quotient has 10 decimal places, and only arithmetic directly in the factor was recomputed as `DOUBLE`.

**Failed attempt.** Refusing other factors with 10 to 15 places missed a quotient that was cast to `DOUBLE`, and refused exact decimals.

**Fix.** `ValueOrigins` follows quotients and averages through every expression and relation. If one reaches a factor, the query is bound
again with 18 places for all its quotients. Extending only those of the factor would make equal quotients differ. Their products are
rounded, since 36 places would leave two integer digits. A number of months keeps the places of an exact factor, so that an exact
0.2857142857 times 7 months stays below 2 months, as in PostgreSQL.

**Cost.** Such a query is bound twice, and its quotients need 128 bits and must be below 10^20. Speed was not measured. Where PostgreSQL's
own `float8` error gives 50.99999999999999 months, the result here is still 51 months.

**Tests.** `ExpectedValueTest.castQuotientIsAnExactIntervalFactor`, and `quotientIsAnExactIntervalFactor`, which replaces the test of the refusal.

## Unrelated quotients overflowed

An independent test of this fix found that an unrelated `avg(ms) * sum(ms)` above 10^20 overflowed in such a query, which the
previous release answered.

**Fix.** `FactorQuotients` connects the quotients that meet in an operation, a subquery or a set operation. Only those that are connected
to a factor get 18 places. It costs one more pass over the tree of such a query.

**Tests.** `intervalFactorDoesNotOverflowOtherQuotients`, and `quotientEqualsThatOfAnIntervalFactor` for what must stay equal.

## A factor's own products overflowed

The products of a connected quotient still overflowed from 10^20. Giving all products 10 places was rejected: `w * n` would differ from
`w` for `n = 1`, a wrong answer instead of an error.

**Fix.** `FactorQuotients` also follows the direction of the values. A product whose result neither reaches a factor nor meets another quotient gives up
as many of the 8 added places as its integer digits need, and a further division of that kind gets none. Speed was not measured.

**Tests.** `intervalFactorDoesNotOverflowItsOwnProducts`, which was expected to fail. For the other products,
`intervalFactorDoesNotOverflowAProductThatIsComparedWithIt` is.
