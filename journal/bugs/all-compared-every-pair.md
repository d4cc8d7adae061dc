# ALL compared every pair of rows

An independent test of the SQL layer suspected that `> ALL (subquery)` is quadratic. With plain columns it was not, but
`pos >= ALL (SELECT pos - 1 FROM sales)` over 300,000 rows gave no result in 40 s.

**Cause.** `ExistenceJoins` reduced a subquery to its extremes only for a bare column, and not for the test whether a comparison is unknown.

**Fix.** It also reduces expressions, and for that test keeps NULL as a group.

**Cost.** None measured. The query took 3.3 s as the first of a new cluster, and three variants under 0.6 s.

**Tests.** `PlanShapeTest.quantifiedComparisonReadsOnlyExtremes`, and `differential/subqueries.sql`.

## Errors without an outer row

An independent test of this fix found that `EXISTS (... ln(b.id) > a.id)` failed on `ln(0)` although no outer row reached it, because the
extremes are computed first.

**Failed attempt.** Leaving logarithms, variable divisors and similar operands in the join made them compare all pairs again, and an overflow
still failed. Guarding the extremes by a copy of the outer query was rejected: not every outer query is repeatable.

**Fix.** The error is deferred. `CATCH_ERROR` gives a row's error as text, the extremes skip such rows, and each group keeps one error.
`RETHROW_ERROR` raises it when an outer row reaches the group and the other rows have no match. The mask of a correlated subquery in a branch of
`CASE` moves around the comparison. A random comparison with PostgreSQL 15 showed that an equality must be exempt from that.

**Cost.** The operand is evaluated two or three times, and a batch with an error row by row: 300,000 rows that all fail took 0.5 s.
`n >= ALL (SELECT ln(n + 1) ...)` over 300,000 rows took 0.5 s. `ScalarFunction` has two more constants.

**Tests.** `PlanShapeTest.quantifiedComparisonReadsOnlyExtremes`; in `ExpectedValueTest`, `existenceTestIsNotEvaluatedWithoutOuterRows`,
`existenceTestDoesNotOverflowWithoutOuterRows`, `errorOfAnOperandIsRaisedOnlyForTheKeysOfOuterRows` and `outerOperandIsNotEvaluatedForAnEmptySubquery`.

## Two regressions of the deferred error

An independent test of that fix found both.

**Slow casts.** `EXISTS (... k = n AND v::int > n)` for 10 outer rows took 27 s instead of 0.08 s over 20 million rows, and 54 s with `TRY_CAST`.
The text of the other keys was no number, and the extremes caught one exception for each of those rows. An operand that can fail now stays in
a join with keys if the estimate is at most 16 outer rows per key. The two queries take 0.18 s and 0.13 s.
A random comparison showed that a subquery in a branch of `CASE` must be exempt if its outer operand can fail too.

**An error beside a match.** `x > ANY (SELECT d / y ...)` failed although every outer row had a match, and `y` had NULL as well as 0.
The second join, which tests for unknown, raised the error of its NULL group for every outer row. A row that is NULL without an error is
now a match of that join, and overrides the error.

**Cost.** With more outer rows per key, or without keys, each failing row still costs an exception. An operand that stays in the join can fail
beside a match, and so can the second join if no row is NULL. Both did before the error was deferred, and in PostgreSQL it depends on the order of rows.

**Tests.** `PlanShapeTest.fallibleOperandIsEvaluatedOnlyForTheKeysOfFewOuterRows` and
`ExpectedValueTest.quantifiedComparisonWithAMatchAndANullIgnoresTheErrorsOfOtherRows`.

## Operands of an equality

**Open.** The random comparison found that the operand of an equality, which is a join key, still fails for rows that no outer row reaches.
`errorOfAnEqualityOperandIsRaisedOnlyForTheKeysOfOuterRows` is expected to fail.

**Failed attempt.** If the join has another key that cannot fail, `ExistenceJoins` made such an equality a residual condition. Three failing
queries then answered, but the join compares all pairs of each remaining key: `b.k = a.k AND b.id + 1000 = a.id` over a million rows with 1,000 keys
took 3.7 s instead of 0.4 s. That grows with the square of the rows per key, so the change was dropped. Limiting it to few outer rows per key, or deferring
the error with `CATCH_ERROR` and a second join on the other keys, was not tried.
