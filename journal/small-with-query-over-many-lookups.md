# Two references to a small WITH query exceeded the memory limit

An independent test of [repeated evaluation](repeated-evaluation.md) referred twice to a `WITH` query that aggregates 2 million looked-up
rows into 4. It failed with `MEMORY_LIMIT_EXCEEDED`, although the previous release answered it.

**Cause.** `LookupSnapshots` broadcast every looked-up row, before the filter and the aggregation.

**Fix.** If those rows are estimated above 4 MB, the query is bound again with `WithSnapshots`, which stores the result of each repeated
`WITH` query that aggregates or limits its lookups. The plan with the smaller estimated snapshots runs.

**Rejected.** Always storing the result: a reference's filter would no longer reach the scan, so a point query would look up every key.

**Cost.** Such a query is optimized two or three times; not measured. Other repeated lookups still store their looked-up rows.

**Test.** `RepeatedLookupTest.aSmallWithQueryOverManyKeysIsEvaluatedOnce`.
