# corr of a constant and NaN was NaN

An independent test found that `corr` of one row with a NaN argument was NaN, where PostgreSQL 15 returns NULL.

**Cause.** Only the product of both sums of squared deviations was compared with 0, and 0 times NaN is NaN.

**Fix.** Each sum is compared with 0. The cost is two comparisons for each group.

**Tests.** `ExpectedValueTest.statementReturnsTrue` and `postgres/queries.sql`.
