# A scalar subquery could not read a query two levels out

**Found by** a comparison with PostgreSQL. `SELECT (SELECT (SELECT id)) FROM t` failed with an error about `LIMIT`.

**Cause.** The inner subquery does not read its direct parent, so it got the `LIMIT 2` of an uncorrelated one, which the next level could not decorrelate.

**Fix.** Only a subquery without any outer column gets that limit. Other plans are unchanged.

**Test.** `ParameterDifferentialTest.aScalarSubqueryReadsAQueryTwoLevelsOut`.
