# Groups with a floating-point column did not resume

**Found by** an independent test of the core. After a worker was killed, a partly read `DISTINCT`, `UNION` or grouped `max` with a `DOUBLE` column failed with `WORKER_LOST`.

**Cause.** `RepeatableValues` rejected every aggregation with a floating-point output, although keys have one representation of zero and NaN, and extremes use a total order.

**Fix.** It rejects only floating-point sums. An independent test of this fix found the `ANY_VALUE` of a scalar subquery, which now prefers 0.0 to -0.0. The three statements now resume on real processes, and so do limits of groups with both zeros, without a duplicate.

**Cost.** These results now have fingerprints, like [other aggregations](resumption-depended-on-row-order.md).

**Still open.** The same test found an aggregation that `NOT IN (SELECT k FROM dim ORDER BY name LIMIT 10)` filters. Ties in `name` could change its rows, and the plan does not show that there are none.

**Test.** `ResultSequencesTest.floatingPointKeysAndExtremesResume`.
