# An aggregate failed for the rows that a view excludes

**Found by** independent testing of the change (model-run). Through a view with a join, `sum(CASE WHEN code = 'secret' THEN 9e37 END)`
overflowed exactly if an excluded row had that code, so a reader could search for hidden values. So did the cast of
`coalesce(day, DATE '5000000-01-01')`.

**Cause.** The query had no condition that can fail, so its barrier was removed. Eager aggregation then aggregated below the view's
join. It trusts `Scalars.canFail`, which disregards extreme values and the overflow of a sum.

**Fix.** The binder records the scans that a view's join restricts. In such a statement, only a leakproof aggregation moves below a
join, unless that is a lookup outside the view. Keeping the barrier for suspect aggregates was rejected: the binder sees an argument
before substitution and constant folding, which can make it movable.

**Cost.** Through such a view, a sum of doubles or of decimals above 18 digits is not aggregated before a join. That was not measured.

**Test.** `ViewAccessTest.noRewriteOfALargeQueryMakesItFailForAnExcludedRow`.
