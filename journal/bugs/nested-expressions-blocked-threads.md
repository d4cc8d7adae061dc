# A nested `CASE` blocked the planner, and a long format the workers

**Found by** independent testing of limits (model-run).

**How it showed.** `GROUP BY` a `CASE` of 50 levels never finished planning, and ignored cancellation. A few of them stopped every user's planning. `to_char` with a format of two million digits kept
the execution threads for minutes after its statement had timed out.

**Cause.** `Estimator` estimated each argument of `CASE` and `COALESCE` twice, which is 2^depth calls. `NumberFormat` removed trailing zeros one `substring` at a time, after building a `BigDecimal` with all of them.

**Fix.** Each argument is estimated once. The zeros are appended and removed in one pass, and the functions of arrays, JSON and formats check for cancellation at every row.

To find more of the kind, 43 scalar forms, 6 logical ones and 21 forms of subquery were nested 40 deep, each in two to eight clauses. None took a second to plan.
Ten are refused at once by a documented limit, because the planner copies an operand: `nullif`, `BETWEEN`, `IN`, `ANY`, a simple `CASE`, a row comparison, `width_bucket`, 40 `FULL JOIN`s, and two chains of subqueries
that each use the previous one's column several times. The chains are the likeliest in practice: ten steps with three uses each pass the limit of 50,000 operations.

**Tests.** `LargeStatementTest.nestedGroupKeysAreNotEstimatedExponentiallyOften` and `StringFunctionTest.longNumberFormatEndsAndCanBeCancelled`.
