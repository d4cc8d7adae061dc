# Two rewrites let a view's reader see excluded rows

**Found by** independent testing of the views (model-run), as leads that were then reproduced on a cluster with three users.

| symptom | cause | fix |
| --- | --- | --- |
| A join with a lookup table on `CASE WHEN code = 'secret' THEN 2^53 ... END` failed only if the view excluded such a row | The comparison of a `BIGINT` with a `DOUBLE` cannot fail, so the barrier was removed. The optimizer then added its check of the key | In a query with a lookup table, a cast from `BIGINT` to `DOUBLE` is not leakproof |
| `sum(amount * 9e25)` over a view of another user's view overflowed, and the message quoted an excluded amount | A materialized view answered the sum below the outer view's join. The inner view's barrier was taken for the only one | With nested barriers, only what cannot fail is aggregated before a join or a condition |

The first needs a view that itself filters by a lookup, since other joins precede lookups. The second needs an outer view whose owner may not read the tables.

**Cost.** Such queries lose a rewrite. Those of readers who may read the tables are unchanged.

**Tests.** `ViewAccessTest.aLookupByADoubleFailsForNoExcludedRow` and `noSumOfAMaterializedViewOverflowsForARowThatAnOuterViewExcludes`.
