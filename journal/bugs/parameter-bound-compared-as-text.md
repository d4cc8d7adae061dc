# `$1 BETWEEN column AND $2` compared the parameters as text

**Found by** a test with asyncpg, which refused a number for `$2`. With a driver that sends untyped text, 9 was also not below 10.

**Cause.** Each of the two comparisons was typed by itself, and the second has only untyped operands.

**Fix.** If the tested value is an untyped parameter, an untyped bound gets the type of the other bound. In `$1 IN (1, $2)`, `$2` is described with the
type of the first typed member.

**Cost.** None known.

**Test.** `InferredTypeDifferentialTest.bothParametersOfBetweenHaveTheTypeOfItsColumn`.
