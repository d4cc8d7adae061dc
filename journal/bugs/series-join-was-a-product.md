# A join to a long series compared every pair of rows

**Found by** a developer's test of joins to a series. A join of 2M sales to `generate_series(1, 100000)` on its value had not ended after 20 s.

**Cause.** A series of more than 1,000 rows is a product of constant relations, one for each digit of the row's index. `JoinGraph` took that
product apart, so the equality read three inputs and was no join key.

**Fix.** A product of constants with computed columns stays one input. The join takes under a second, and 60 joins to series of five lengths
gave DuckDB's answers.

**Cost.** A cross join may build the whole series: with 100M rows and `LIMIT 2`, it took 7 to 9 s instead of 0.1 s.

**Test.** `PlanShapeTest.aSeriesIsJoinedOnItsValue`.
