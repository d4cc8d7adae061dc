# A parameter lost its offset beside an instant of a derived table

An independent test of values compared a JDBC timestamp with a derived column `to_timestamp(epoch)`, and got 6 rows for 11.

**Cause.** Instants were recognized only by the syntax of the compared expression.

**Fix.** While parameter types are inferred, the binder tracks instants through projections, grouping keys and set operations.
Results of aggregates and subqueries were not tracked until [one rule replaced this](instants-in-every-expression.md).

**Cost.** Not measured.

**Test.** `ParameterDifferentialTest.anOffsetAppliesBesideAnInstantOfADerivedTable`.
